//! Chooses how the kernel schedules this process's threads.

/// Sets the policy of the calling thread, and of those that it starts later.
#[allow(unsafe_code, reason = "rustix does not have this call")]
pub(crate) fn set_scheduling_policy(policy: libc::c_int) {
    let param = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads `param`. If it fails, the thread is scheduled as it was.
    unsafe { libc::sched_setscheduler(0, policy, &param) };
}
