//! The system calls that process 1 answers in the kernel's place.
//!
//! Three describe the machine. Their true answers would have to be part of every result's key, and
//! machines of different sizes could then share nothing. None of this is part of the boundary, so it
//! does not matter that a caller can change its arguments meanwhile.

use std::{
    collections::HashSet,
    ffi::CStr,
    fs, io,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
};

use kiln_command::{Identity, MAX_SOCKETS, NETWORK_MARKER};
use rustix::io::Errno;

use super::rename;
use crate::{
    MAX_PATH_BYTES,
    platform::KERNEL_RELEASE,
    protocol::{Need, Report, Setup, send},
    sys::{self, Listener},
    view::PROCESSES,
};

pub(super) const HOST_NAME: &str = "kiln";
/// `libc` does not name these for Arm.
pub(super) const SYS_RENAMEAT: libc::c_long = if cfg!(target_arch = "x86_64") { 264 } else { 38 };
pub(super) const SYS_STATFS: libc::c_long = if cfg!(target_arch = "x86_64") { 137 } else { 43 };
pub(super) const SYS_FSTATFS: libc::c_long = SYS_STATFS + 1;

pub(super) enum Answer {
    Return(rustix::io::Result<i64>),
    /// The kernel makes the call after all.
    Proceed,
}

/// Tells the owner of what may spoil the run: see `spoiled.rs`.
pub(super) struct Notices<'a> {
    owner: &'a OwnedFd,
    mapped: HashSet<PathBuf>,
    socket_count: u64,
    /// Where in the vDSO the kernel is asked for a generator's key.
    key_offset: Option<u64>,
}

impl<'a> Notices<'a> {
    pub(super) fn new(owner: &'a OwnedFd) -> Self {
        Self { owner, mapped: HashSet::new(), socket_count: 0, key_offset: None }
    }

    pub(super) fn tell(&self, report: fn(String) -> Report, path: &Path) -> Result<(), Report> {
        let path = PathBuf::from_iter(path.iter().skip(1)).to_string_lossy().into();
        self.send(report(path))
    }

    fn send(&self, report: Report) -> Result<(), Report> {
        send(self.owner, &(report, None::<u64>), &[]).map_err(|it| Report::Failed(it.to_string()))
    }

    /// Gives the last word of a run that is to be repeated. Nobody sees its exit code.
    pub(super) fn give_up_for(&self, need: Need) -> Report {
        self.send(Report::Needs(need)).err().unwrap_or(Report::Exited(1))
    }

    /// With a key, the vDSO would make all random bytes unseen. Without one, it passes on each request.
    fn answer_draw(&mut self, call: &libc::seccomp_notif) -> Result<Answer, Report> {
        let offset = offset_in_vdso(call.pid, call.data.instruction_pointer);
        if offset.is_some_and(|it| it == *self.key_offset.get_or_insert(it)) {
            return Ok(Answer::Return(Err(Errno::NOSYS)));
        }
        self.send(Report::Drew).map(|()| Answer::Proceed)
    }

    /// The lookup tells the view, so that a caller can have the work done where there is a network.
    fn tell_of_socket(&mut self, setup: &Setup) -> Result<(), Report> {
        _ = fs::symlink_metadata(NETWORK_MARKER);
        self.socket_count += 1;
        let limit =
            setup.env.iter().find(|it| it.0 == MAX_SOCKETS).and_then(|it| it.1.parse().ok());
        if limit == Some(self.socket_count) { Err(Report::Exited(1)) } else { Ok(()) }
    }

    fn tell_of_mapping(&mut self, pid: u32, fd: i32) -> Result<(), Report> {
        let link = path_of(pid, fd).unwrap_or_default();
        let path =
            link.to_str().and_then(|it| it.strip_suffix(" (deleted)")).map_or(&*link, Path::new);
        if self.mapped.insert(path.into()) { self.tell(Report::Mapped, path) } else { Ok(()) }
    }
}

/// An error ends the command.
pub(super) fn answer(
    call: libc::seccomp_notif,
    listener: &Listener,
    setup: &Setup,
    notices: &mut Notices,
) -> Result<(), Report> {
    let [a, b, c, d, e, _] = call.data.args;
    let give = |address, bytes: &[u8], result| {
        let is_written =
            sys::write_memory(call.pid, address, bytes).is_ok_and(|it| it == bytes.len());
        Answer::Return(if is_written { Ok(result) } else { Err(Errno::FAULT) })
    };
    let rename = |from, to, flags| rename::answer(call.pid, from, to, flags, notices);
    let identity = || Identity::in_variables(&setup.env);
    let answer = match call.data.nr.into() {
        libc::SYS_uname => give(a, &uname(), 0),
        libc::SYS_sysinfo => give(a, &sysinfo(setup.memory_bytes), 0),
        libc::SYS_sched_getaffinity => {
            match affinity(identity().map_or(setup.cores, |it| it.cores)) {
                mask if mask.len() <= b as u32 as usize => give(c, &mask, mask.len() as i64),
                _ => Answer::Return(Err(Errno::INVAL)),
            }
        }
        // The kernel would answer `FIONREAD` by itself. If the file is withheld, this tells the view.
        libc::SYS_ioctl => {
            _ = fs::metadata(format!("/proc/{PROCESSES}/{}/fd/{}", call.pid, a as i32));
            Answer::Proceed
        }
        libc::SYS_socket => {
            notices.tell_of_socket(setup)?;
            Answer::Return(Err(Errno::AFNOSUPPORT))
        }
        SYS_STATFS if path_at(call.pid, a).is_some_and(is_proc) => give(b, &statfs_of_proc(), 0),
        SYS_FSTATFS if path_of(call.pid, a as i32).is_ok_and(is_proc) => {
            give(b, &statfs_of_proc(), 0)
        }
        SYS_STATFS | SYS_FSTATFS => Answer::Proceed,
        libc::SYS_getrandom => notices.answer_draw(&call)?,
        libc::SYS_ptrace => return Err(notices.give_up_for(Need::OwnTracer)),
        libc::SYS_mmap => notices.tell_of_mapping(call.pid, e as i32).map(|()| Answer::Proceed)?,
        libc::SYS_renameat2 => rename((a as i32, b), (c as i32, d), e as u32)?,
        SYS_RENAMEAT => rename((a as i32, b), (c as i32, d), 0)?,
        // All that is left is `rename`, which not every architecture has.
        _ => rename((libc::AT_FDCWD, a), (libc::AT_FDCWD, b), 0)?,
    };
    let (val, error, flags) = match answer {
        Answer::Return(Ok(value)) => (value, 0, 0),
        Answer::Return(Err(errno)) => (0, -errno.raw_os_error(), 0),
        Answer::Proceed => (0, 0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
    };
    listener.answer(libc::seccomp_notif_resp { id: call.id, val, error, flags });
    Ok(())
}

fn path_of(pid: u32, fd: i32) -> io::Result<PathBuf> {
    fs::read_link(format!("/proc/{PROCESSES}/{pid}/fd/{fd}"))
}

fn path_at(pid: u32, address: u64) -> Option<PathBuf> {
    let mut bytes = [0; MAX_PATH_BYTES + 1];
    let len = sys::read_memory(pid, address, &mut bytes).ok()?;
    let path = CStr::from_bytes_until_nul(&bytes[..len]).ok()?.to_str().ok()?;
    Some(fs::read_link(format!("/proc/{PROCESSES}/{pid}/cwd")).ok()?.join(path))
}

fn is_proc(path: PathBuf) -> bool {
    path == Path::new("/proc")
}

/// A `struct statfs`. Some programs take `/proc` for unmounted unless it has this type.
fn statfs_of_proc() -> Vec<u8> {
    let (page_bytes, name_bytes) = (4096, 255);
    let fields = [libc::PROC_SUPER_MAGIC, page_bytes, 0, 0, 0, 0, 0, 0, name_bytes, page_bytes];
    fields.into_iter().chain([0; 5]).flat_map(|it| it.to_ne_bytes()).collect()
}

fn offset_in_vdso(pid: u32, address: u64) -> Option<u64> {
    let maps = fs::read_to_string(format!("/proc/{PROCESSES}/{pid}/maps")).ok()?;
    let mut bounds = maps.lines().find(|it| it.ends_with("[vdso]"))?.split(['-', ' ']);
    let mut bound = || u64::from_str_radix(bounds.next()?, 16).ok();
    let range = bound()?..bound()?;
    range.contains(&address).then(|| address - range.start)
}

/// Whether an error says that the machine is short of something.
pub(super) fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::ENOMEM | libc::EAGAIN | libc::ENFILE))
}

/// A `struct utsname`.
fn uname() -> Vec<u8> {
    let fields = ["Linux", HOST_NAME, KERNEL_RELEASE, "#1", std::env::consts::ARCH, "(none)"];
    fields.iter().flat_map(|it| it.bytes().chain([0; 65]).take(65)).collect()
}

/// A `struct sysinfo`, of an idle machine with all of its memory free.
fn sysinfo(memory_bytes: u64) -> Vec<u8> {
    use std::mem::offset_of;
    let mut bytes = vec![0; size_of::<libc::sysinfo>()];
    let mut put = |at: usize, value: &[u8]| bytes[at..at + value.len()].copy_from_slice(value);
    put(offset_of!(libc::sysinfo, totalram), &memory_bytes.to_ne_bytes());
    put(offset_of!(libc::sysinfo, freeram), &memory_bytes.to_ne_bytes());
    put(offset_of!(libc::sysinfo, mem_unit), &1u32.to_ne_bytes());
    bytes
}

/// A `cpu_set_t` of the first few cores.
fn affinity(cores: u32) -> Vec<u8> {
    let word = |index: u32| u64::MAX >> (64 - (cores - index * 64).min(64));
    (0..cores.div_ceil(64)).flat_map(|index| word(index).to_ne_bytes()).collect()
}
