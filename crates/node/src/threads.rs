//! Chooses how the kernel schedules this process's threads.

use rustix::{
    process::{getpriority_process, setpriority_process},
    thread::gettid,
};

/// A thread of this niceness gets nine times as much of a crowded processor as an ordinary one.
const CONTROL_NICENESS: i32 = -10;

/// Puts the calling thread ahead of the machine's other work, if the process is allowed to, and nobody has given it
/// another niceness. Threads and programs that it starts later have the ordinary priority.
///
/// A leader works for the whole farm. With only a fair share of a machine that hundreds of threads compete for, it
/// falls seconds behind (`journal/late-leaders.md`).
pub(crate) fn raise_priority() {
    if getpriority_process(None) == Ok(0) {
        set_scheduling_policy(libc::SCHED_BATCH | libc::SCHED_RESET_ON_FORK);
        _ = setpriority_process(Some(gettid()), CONTROL_NICENESS);
    }
}

/// Sets the policy of the calling thread, and of those that it starts later.
#[allow(unsafe_code, reason = "rustix does not have this call")]
pub(crate) fn set_scheduling_policy(policy: libc::c_int) {
    let param = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads `param`. If it fails, the thread is scheduled as it was.
    unsafe { libc::sched_setscheduler(0, policy, &param) };
}
