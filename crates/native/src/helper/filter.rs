//! The filter of system calls.
//!
//! Namespaces and the lack of capabilities are the boundary. The filter closes what those leave
//! open, such as keyrings and sockets to a hypervisor, and the parts of the kernel that no tool
//! needs but most exploits do. It refuses every call that is newer than this list.

use kiln_command::Identity;
use libc::{c_long, sock_filter};

use super::calls::{SYS_FSTATFS, SYS_RENAMEAT, SYS_STATFS};
use crate::{
    SEED_BYTES,
    protocol::{Interruptions, Setup},
    sys::DIRECT_CALL,
};

/// The architecture's id in `struct seccomp_data`. The calls of any other have other numbers.
const ARCHITECTURE: u32 = if cfg!(target_arch = "x86_64") { 0xc000_003e } else { 0xc000_00b7 };
/// `fchmodat2`, the last call that a C library needed in Linux 6.6, the oldest that is supported.
const NEWEST_CALL: u32 = 452;

/// These fail as if the kernel lacked them, which is what programs know how to do without.
const ABSENT: &[c_long] = &[
    // Its flags are in memory, where a filter cannot see them.
    libc::SYS_clone3,
    libc::SYS_io_uring_setup,
    libc::SYS_io_uring_enter,
    libc::SYS_io_uring_register,
    libc::SYS_io_setup,
    libc::SYS_bpf,
    libc::SYS_perf_event_open,
    libc::SYS_userfaultfd,
    libc::SYS_fanotify_init,
    // One user may have only so many of these, and all commands are one user.
    libc::SYS_inotify_init1,
    libc::SYS_add_key,
    libc::SYS_request_key,
    libc::SYS_keyctl,
    libc::SYS_syslog,
    libc::SYS_acct,
    libc::SYS_quotactl,
    libc::SYS_name_to_handle_at,
    libc::SYS_open_by_handle_at,
    libc::SYS_kexec_load,
    libc::SYS_init_module,
    libc::SYS_finit_module,
    libc::SYS_delete_module,
    libc::SYS_memfd_secret,
    libc::SYS_vmsplice,
    libc::SYS_mq_open,
    libc::SYS_mbind,
    libc::SYS_set_mempolicy,
    libc::SYS_get_mempolicy,
    libc::SYS_migrate_pages,
    libc::SYS_move_pages,
    // Process 1 still needs `move_mount`, which at once refuses a caller without capabilities.
    libc::SYS_mount,
    libc::SYS_umount2,
    libc::SYS_pivot_root,
    libc::SYS_open_tree,
    libc::SYS_fsopen,
    libc::SYS_fsconfig,
    libc::SYS_fsmount,
    libc::SYS_fspick,
    libc::SYS_mount_setattr,
    // `quotactl_fd` and `cachestat`, which `libc` does not name for every architecture.
    443,
    451,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_inotify_init,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_modify_ldt,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_uselib,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_ustat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_sysfs,
];

/// These succeed and do nothing. `sync` would flush the host's disks, and the cores that a command
/// is told of are not the host's.
const IGNORED: &[c_long] = &[libc::SYS_sync, libc::SYS_sched_setaffinity];

/// Process 1 answers these, and also `renameat2`.
const ANSWERED: &[c_long] = &[
    libc::SYS_uname,
    libc::SYS_sysinfo,
    SYS_STATFS,
    SYS_FSTATFS,
    libc::SYS_sched_getaffinity,
    SYS_RENAMEAT,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
];

/// Only the start of a command that has an [`Identity`] needs this, which refuses a caller without capabilities.
const FOR_IDS: &[c_long] = &[libc::SYS_setns];

const NAMESPACES: i32 = libc::CLONE_NEWUSER
    | libc::CLONE_NEWNS
    | libc::CLONE_NEWPID
    | libc::CLONE_NEWNET
    | libc::CLONE_NEWIPC
    | libc::CLONE_NEWUTS
    | libc::CLONE_NEWCGROUP;

/// This must stay at 1. After `ulimit -c 0`, the kernel would give a crashed process's memory to the
/// host's handler of crashes, which runs outside the sandbox and its limits.
const CORE_LIMIT: u32 = rustix::process::Resource::Core as u32;

const ALLOW: u32 = libc::SECCOMP_RET_ALLOW;
const ANSWER: u32 = libc::SECCOMP_RET_USER_NOTIF;
const EQUALS: u32 = libc::BPF_JEQ;
const HAS_ANY: u32 = libc::BPF_JSET;

/// Whether a call with this second argument may be passed to process 1. No signal interrupts one on Linux.
#[cfg(target_arch = "x86_64")]
pub(super) fn may_be_answered(call: c_long, second: u64) -> bool {
    let others = [
        libc::SYS_renameat2,
        libc::SYS_mmap,
        libc::SYS_socket,
        libc::SYS_getrandom,
        libc::SYS_ptrace,
    ];
    ANSWERED.contains(&call)
        || others.contains(&call)
        || call == libc::SYS_ioctl && second as u32 == libc::FIONREAD as u32
}

/// `withholds_file` says that standard input is a file that the command has not been given.
pub(super) fn program(setup: &Setup, withholds_file: bool) -> Vec<sock_filter> {
    let mut program = vec![
        load(4),
        jump(EQUALS, ARCHITECTURE, 1, 0),
        verdict(libc::SECCOMP_RET_KILL_PROCESS),
        load(0),
        jump(libc::BPF_JGT, NEWEST_CALL, 0, 1),
        verdict(fail(libc::ENOSYS)),
    ];
    let mut lists = vec![(ABSENT, fail(libc::ENOSYS)), (IGNORED, fail(0)), (ANSWERED, ANSWER)];
    if Identity::in_variables(&setup.env).is_none() {
        lists.push((FOR_IDS, fail(libc::ENOSYS)));
    }
    for (calls, action) in lists {
        for (index, &call) in calls.iter().enumerate() {
            let later = (calls.len() - 1 - index) as u8;
            program.push(jump(EQUALS, call as u32, later, u8::from(later == 0)));
        }
        program.push(verdict(action));
    }
    program.extend(keep_core_limit());
    program.extend(notice_mappings());
    if setup.watches_chance {
        program.extend(notice_draws());
    }
    let tracing = if setup.interruptions == Interruptions::Mended { ANSWER } else { ALLOW };
    let (denied, no_family) = (fail(libc::EPERM), fail(libc::EAFNOSUPPORT));
    let unread_count = if withholds_file { ANSWER } else { ALLOW };
    // The call, an argument, a test of that, and what to do if it holds and if it does not.
    let by_argument = [
        (libc::SYS_clone, 0, (HAS_ANY, NAMESPACES as u32), denied, ALLOW),
        (libc::SYS_unshare, 0, (HAS_ANY, NAMESPACES as u32), denied, ALLOW),
        (libc::SYS_socket, 0, (EQUALS, libc::AF_UNIX as u32), ALLOW, ANSWER),
        (libc::SYS_socketpair, 0, (EQUALS, libc::AF_UNIX as u32), ALLOW, no_family),
        // A limit on process 1 could make it fail, which would look like the machine's fault.
        (libc::SYS_prlimit64, 0, (EQUALS, 1), denied, ALLOW),
        (libc::SYS_setrlimit, 0, (EQUALS, CORE_LIMIT), fail(0), ALLOW),
        (libc::SYS_renameat2, 5, (EQUALS, DIRECT_CALL), ALLOW, ANSWER),
        (libc::SYS_ptrace, 5, (EQUALS, DIRECT_CALL), ALLOW, tracing),
        (libc::SYS_ioctl, 1, (EQUALS, libc::FIONREAD as u32), unread_count, ALLOW),
    ];
    for (call, argument, (test, value), if_so, if_not) in by_argument {
        // The kernel reads only the lower half of each of these arguments.
        program.extend([jump(EQUALS, call as u32, 0, 4), load(16 + 8 * argument)]);
        program.extend([jump(test, value, 0, 1), verdict(if_so), verdict(if_not)]);
    }
    program.push(verdict(ALLOW));
    program
}

/// Has `prlimit64` do nothing if it is given a new limit on core files.
fn keep_core_limit() -> [sock_filter; 9] {
    [
        jump(EQUALS, libc::SYS_prlimit64 as u32, 0, 7),
        load(24),
        jump(EQUALS, CORE_LIMIT, 0, 5),
        // These are the two halves of the new limit's address.
        load(32),
        jump(EQUALS, 0, 0, 2),
        load(36),
        jump(EQUALS, 0, 1, 0),
        verdict(fail(0)),
        load(0),
    ]
}

/// Tells process 1 of each shared mapping of a file that is not for writing. A file that is open for
/// writing has been copied up already.
fn notice_mappings() -> [sock_filter; 8] {
    [
        jump(EQUALS, libc::SYS_mmap as u32, 0, 6),
        load(40),
        jump(HAS_ANY, libc::MAP_SHARED as u32, 0, 4),
        jump(HAS_ANY, libc::MAP_ANONYMOUS as u32, 3, 0),
        load(32),
        jump(HAS_ANY, libc::PROT_WRITE as u32, 1, 0),
        verdict(ANSWER),
        load(0),
    ]
}

/// Tells process 1 of each request for secure random bytes that is larger than a seed.
fn notice_draws() -> [sock_filter; 7] {
    [
        jump(EQUALS, libc::SYS_getrandom as u32, 0, 5),
        load(24),
        jump(libc::BPF_JGT, SEED_BYTES, 0, 3),
        load(32),
        jump(HAS_ANY, libc::GRND_INSECURE, 1, 0),
        verdict(ANSWER),
        load(0),
    ]
}

fn fail(errno: i32) -> u32 {
    libc::SECCOMP_RET_ERRNO | errno as u32
}

/// Loads 32 bits from this offset in `struct seccomp_data`.
fn load(offset: u32) -> sock_filter {
    sock_filter {
        code: (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS) as u16,
        jt: 0,
        jf: 0,
        k: offset,
    }
}

/// Skips some instructions, according to a test of what was last loaded.
fn jump(test: u32, value: u32, if_so: u8, if_not: u8) -> sock_filter {
    sock_filter {
        code: (libc::BPF_JMP | test | libc::BPF_K) as u16,
        jt: if_so,
        jf: if_not,
        k: value,
    }
}

fn verdict(action: u32) -> sock_filter {
    sock_filter { code: (libc::BPF_RET | libc::BPF_K) as u16, jt: 0, jf: 0, k: action }
}
