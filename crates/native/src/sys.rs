//! The system calls that `rustix` lacks or leaves unsafe. All of the crate's `unsafe` is here.
#![allow(unsafe_code, reason = "there is no other way to make these calls")]

use std::{
    ffi::CStr,
    io,
    mem::zeroed,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd},
        unix::process::CommandExt,
    },
    process::Command,
    ptr::null_mut,
};

use libc::{c_long, syscall};
use rustix::{
    process::Pid,
    thread::{
        CapabilitiesSecureBits, CapabilitySet, CapabilitySets, LinkNameSpaceType, UnshareFlags,
        move_into_link_name_space, set_capabilities, set_capabilities_secure_bits, unshare_unsafe,
    },
};

/// As the last argument of `renameat2` or `ptrace`, which have no use for it, this keeps the filter from
/// passing the call to process 1. It grants nothing.
pub(crate) const DIRECT_CALL: u32 = 0x6b69_6c6e;
const CLONE_INTO_CGROUP: u64 = 1 << 33;
const SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP: u64 = 1;

fn check(result: impl Into<c_long>) -> io::Result<c_long> {
    Some(result.into()).filter(|&it| it >= 0).ok_or_else(io::Error::last_os_error)
}

/// Forks process 1 of a new PID namespace into a cgroup. The parent gets its pidfd, and the child
/// gets `None`. Only the helper calls this, and it never starts a thread.
pub(crate) fn fork_init(cgroup: BorrowedFd) -> io::Result<Option<OwnedFd>> {
    let mut pidfd: RawFd = -1;
    // SAFETY: The arguments are integers, for which zero is the default.
    let mut args: libc::clone_args = unsafe { zeroed() };
    args.flags = (libc::CLONE_NEWPID | libc::CLONE_PIDFD) as u64 | CLONE_INTO_CGROUP;
    args.pidfd = &raw mut pidfd as u64;
    args.exit_signal = libc::SIGCHLD as u64;
    args.cgroup = cgroup.as_raw_fd() as u64;
    // SAFETY: The child shares no memory, and no other thread can have held a lock in its copy.
    let pid = check(unsafe { syscall(libc::SYS_clone3, &raw const args, size_of_val(&args)) })?;
    // SAFETY: In the parent, the kernel has just opened this descriptor.
    Ok((pid != 0).then(|| unsafe { OwnedFd::from_raw_fd(pidfd) }))
}

/// Forks a process that only waits to be killed, in a new user namespace. The caller has no other thread.
pub(crate) fn fork_into_user_namespace() -> io::Result<Pid> {
    let flags = c_long::from(libc::CLONE_NEWUSER | libc::SIGCHLD);
    // SAFETY: The child shares no memory, and makes only one call, which takes no pointer.
    unsafe {
        let pid = check(syscall(libc::SYS_clone, flags, 0usize, 0usize, 0usize, 0usize))?;
        loop {
            match Pid::from_raw(pid as i32) {
                Some(pid) => return Ok(pid),
                None => libc::pause(),
            };
        }
    }
}

/// Has a program start in a user namespace, where it has no capability even as user 0.
pub(crate) fn start_in(command: &mut Command, namespace: OwnedFd) {
    let enter = move || {
        move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::User))?;
        let bits = CapabilitiesSecureBits::NO_ROOT | CapabilitiesSecureBits::NO_ROOT_LOCKED;
        set_capabilities_secure_bits(bits)?;
        let none = CapabilitySet::empty();
        Ok(set_capabilities(
            None,
            CapabilitySets { effective: none, permitted: none, inheritable: none },
        )?)
    };
    // SAFETY: The closure only makes system calls, and allocates nothing.
    unsafe { command.pre_exec(enter) };
}

/// Moves this process to new namespaces.
pub(crate) fn unshare(namespaces: UnshareFlags) -> io::Result<()> {
    // SAFETY: Only `FILES` is unsafe, since other threads would then see other descriptors.
    Ok(unsafe { unshare_unsafe(namespaces - UnshareFlags::FILES) }?)
}

/// Undoes what the helper inherited: open descriptors, and ignored or blocked signals. It must be
/// called before anything in the process owns a descriptor above 2.
pub(crate) fn disinherit() -> io::Result<()> {
    // SAFETY: Nothing owns those descriptors, and the default action needs no handler.
    unsafe {
        check(syscall(libc::SYS_close_range, 3, u32::MAX, 0))?;
        for signal in 1..=libc::SIGRTMAX() {
            libc::signal(signal, libc::SIG_DFL);
        }
        check(libc::sigprocmask(libc::SIG_SETMASK, &zeroed(), null_mut())).map(drop)
    }
}

/// Lets go of the helper's standard input and standard error, which lead to its owner. Its standard
/// output leads nowhere.
pub(crate) fn close_streams() -> io::Result<()> {
    // SAFETY: Both numbers stay open.
    unsafe { check(libc::dup2(1, 0)).and(check(libc::dup2(1, 2))).map(drop) }
}

/// Has a program stop before its first instruction, until [`release`] is called.
pub(crate) fn hold_at_start(command: &mut Command) {
    // SAFETY: The closure makes one system call, which takes no pointer.
    unsafe { command.pre_exec(|| ptrace(libc::PTRACE_TRACEME as _, None, 0)) };
}

/// # Safety
/// `data` must be valid for `request`, if that takes it for a pointer.
unsafe fn ptrace(request: c_long, thread: Option<Pid>, data: usize) -> io::Result<()> {
    let (thread, direct) = (c_long::from(Pid::as_raw(thread)), c_long::from(DIRECT_CALL));
    // SAFETY: The caller has vouched for the only pointer.
    check(unsafe { syscall(libc::SYS_ptrace, request, thread, 0usize, data, 0usize, direct) })
        .map(drop)
}

/// Lets a held program go on, with this signal unless it is zero. It may have been killed already.
pub(crate) fn release(pid: Pid, signal: i32) {
    // SAFETY: This request takes no pointer.
    _ = unsafe { ptrace(libc::PTRACE_DETACH as _, Some(pid), signal as usize) };
}

/// Traces a process, and the threads and processes that it starts.
pub(crate) fn seize(pid: Pid) -> io::Result<()> {
    let options = libc::PTRACE_O_TRACEFORK | libc::PTRACE_O_TRACEVFORK | libc::PTRACE_O_TRACECLONE;
    // SAFETY: This request takes no pointer.
    unsafe { ptrace(libc::PTRACE_SEIZE as _, Some(pid), options as usize) }
}

/// Like [`release`], but the thread stays traced.
pub(crate) fn resume(thread: Pid, signal: i32) {
    // SAFETY: This request takes no pointer.
    _ = unsafe { ptrace(libc::PTRACE_CONT as _, Some(thread), signal as usize) };
}

/// Has a traced thread wait for `SIGCONT`.
pub(crate) fn leave_stopped(thread: Pid) {
    // SAFETY: This request takes no pointer.
    _ = unsafe { ptrace(libc::PTRACE_LISTEN as _, Some(thread), 0) };
}

/// If a signal has interrupted a traced thread's call, and its number and second argument `fit`, has that
/// call made again after any handler.
#[cfg(target_arch = "x86_64")]
pub(crate) fn restart_call_if(thread: Pid, fit: fn(c_long, u64) -> bool) {
    const ERESTARTSYS: i64 = 512;
    const ERESTARTNOINTR: i64 = 513;
    // SAFETY: The structure is all integers, and is the one that these requests write and read.
    unsafe {
        let mut registers: libc::user_regs_struct = zeroed();
        if ptrace(libc::PTRACE_GETREGS as _, Some(thread), &raw mut registers as usize).is_ok()
            && registers.rax as i64 == -ERESTARTSYS
            && fit(registers.orig_rax as c_long, registers.rsi)
        {
            registers.rax = -ERESTARTNOINTR as u64;
            _ = ptrace(libc::PTRACE_SETREGS as _, Some(thread), &raw const registers as usize);
        }
    }
}

/// Blocks `SIGCHLD`, and gives a descriptor that is readable while one is pending.
pub(crate) fn child_signals() -> io::Result<OwnedFd> {
    // SAFETY: A set of zeros is empty, and the kernel has just opened the descriptor.
    unsafe {
        let mut set = zeroed();
        libc::sigaddset(&mut set, libc::SIGCHLD);
        check(libc::sigprocmask(libc::SIG_BLOCK, &set, null_mut()))?;
        let fd = check(libc::signalfd(-1, &set, libc::SFD_CLOEXEC | libc::SFD_NONBLOCK))?;
        Ok(OwnedFd::from_raw_fd(fd as RawFd))
    }
}

/// Gives a pipe only one buffer, so that it polls as writable only while it is empty.
pub(crate) fn shrink_pipe(pipe: BorrowedFd) -> io::Result<()> {
    // SAFETY: This takes no pointer.
    check(unsafe { libc::fcntl(pipe.as_raw_fd(), libc::F_SETPIPE_SZ, 1) }).map(drop)
}

/// Kills every other process of this PID namespace. It does nothing except in process 1.
pub(crate) fn kill_all_others() {
    if rustix::process::getpid().is_init() {
        // SAFETY: This takes no pointer.
        unsafe { libc::kill(-1, libc::SIGKILL) };
    }
}

/// Has programs that this process starts loaded at the same addresses each time.
pub(crate) fn fix_addresses() -> io::Result<()> {
    // SAFETY: This takes no pointer, and affects only later programs.
    check(unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as _) }).map(drop)
}

/// Makes a mount, and all those under it, read-only.
pub(crate) fn make_read_only(path: &CStr) -> io::Result<()> {
    let attr: [u64; 4] = [libc::MOUNT_ATTR_RDONLY, 0, 0, 0];
    let (at, flags, size) = (libc::AT_FDCWD, libc::AT_RECURSIVE, size_of_val(&attr));
    // SAFETY: Both pointers are valid, and `attr` has the layout of `struct mount_attr`.
    check(unsafe { syscall(libc::SYS_mount_setattr, at, path.as_ptr(), flags, &attr, size) })
        .map(drop)
}

/// Renames, without the filter passing the call to this very process.
pub(crate) fn rename(
    (from_folder, from): (BorrowedFd, &CStr),
    (to_folder, to): (BorrowedFd, &CStr),
    flags: u32,
) -> rustix::io::Result<()> {
    let (from_folder, to_folder) = (from_folder.as_raw_fd(), to_folder.as_raw_fd());
    let (call, from, to) = (libc::SYS_renameat2, from.as_ptr(), to.as_ptr());
    // SAFETY: Both strings are valid.
    let result = unsafe { syscall(call, from_folder, from, to_folder, to, flags, DIRECT_CALL) };
    let errno = |error| rustix::io::Errno::from_io_error(&error).unwrap_or(rustix::io::Errno::IO);
    check(result).map(drop).map_err(errno)
}

/// Reads another process's memory, up to the first page that it cannot. Gives how much that was.
pub(crate) fn read_memory(pid: u32, address: u64, into: &mut [u8]) -> io::Result<usize> {
    let local = libc::iovec { iov_base: into.as_mut_ptr().cast(), iov_len: into.len() };
    let remote = libc::iovec { iov_base: address as *mut _, iov_len: into.len() };
    // SAFETY: The kernel writes only to `into`, and checks the other process's address.
    Ok(check(unsafe { libc::process_vm_readv(pid as _, &local, 1, &remote, 1, 0) } as c_long)? as _)
}

/// Writes to the memory of another process, which must not be this one.
pub(crate) fn write_memory(pid: u32, address: u64, bytes: &[u8]) -> io::Result<usize> {
    assert_ne!(pid, std::process::id());
    let local = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
    let remote = libc::iovec { iov_base: address as *mut _, iov_len: bytes.len() };
    // SAFETY: The kernel only reads `bytes`, and checks the other process's address.
    Ok(check(unsafe { libc::process_vm_writev(pid as _, &local, 1, &remote, 1, 0) } as c_long)?
        as _)
}

/// Receives the system calls that a seccomp filter passes on.
pub(crate) struct Listener(OwnedFd);

impl Listener {
    /// Filters this process and all that it starts.
    pub(crate) fn install(filter: &[libc::sock_filter]) -> io::Result<Self> {
        let program =
            libc::sock_fprog { len: filter.len() as _, filter: filter.as_ptr().cast_mut() };
        // Older kernels would otherwise slow the command down, to protect it from itself.
        let flags = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW
            | libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
            | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
        // SAFETY: The kernel copies the program, and has just opened the descriptor.
        unsafe {
            let mode = libc::SECCOMP_SET_MODE_FILTER;
            let fd = check(syscall(libc::SYS_seccomp, mode, flags, &program))? as RawFd;
            // This only makes answers quicker, so it may fail.
            libc::ioctl(
                fd,
                libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS,
                SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP,
            );
            Ok(Self(OwnedFd::from_raw_fd(fd)))
        }
    }

    /// Takes the next call. Once none is waiting, this gives `ENOENT` for each that was interrupted.
    pub(crate) fn receive(&self) -> io::Result<libc::seccomp_notif> {
        // SAFETY: The structure is all integers, and is the one that this request writes.
        unsafe {
            let mut call: libc::seccomp_notif = zeroed();
            check(libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call))?;
            Ok(call)
        }
    }

    /// Like [`Self::receive`], but does not wait. The kernel has no flag for that, so a timer interrupts it.
    pub(crate) fn receive_now(&self) -> io::Result<libc::seccomp_notif> {
        extern "C" fn do_nothing(_: i32) {}
        let period = libc::timeval { tv_sec: 0, tv_usec: 100 };
        let timer = libc::itimerval { it_interval: period, it_value: period };
        // SAFETY: Zeros are an empty mask and a stopped timer, and the handler does nothing.
        unsafe {
            let action =
                libc::sigaction { sa_sigaction: do_nothing as *const () as usize, ..zeroed() };
            check(libc::sigaction(libc::SIGALRM, &action, null_mut()))?;
            check(syscall(libc::SYS_setitimer, libc::ITIMER_REAL, &timer, 0usize))?;
            let received = self.receive();
            syscall(libc::SYS_setitimer, libc::ITIMER_REAL, &zeroed::<libc::itimerval>(), 0usize);
            libc::signal(libc::SIGALRM, libc::SIG_DFL);
            received
        }
    }

    /// Answers a call. This does nothing if its caller has been killed.
    pub(crate) fn answer(&self, mut answer: libc::seccomp_notif_resp) {
        // SAFETY: The structure is the one that this request reads.
        unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &mut answer) };
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
