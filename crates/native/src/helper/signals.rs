//! Keeps signals from failing the calls that process 1 answers.
//!
//! Until process 1 takes a call, a signal can end it with `EINTR`, which Linux never gives for those
//! calls. The kernel still counts such a call, so process 1 learns of it afterwards. The command then runs
//! again under `ptrace`, where each signal stops its thread, and the call can be marked for a restart.
//! No first run is traced, since that slows signals and forks, and a process can have only one tracer.

use std::io;

use rustix::{
    io::retry_on_intr,
    process::{Pid, Signal, WaitId, WaitIdOptions, WaitStatus, kill_process, waitid},
};

use crate::{
    protocol::{Interruptions, Setup},
    sys,
};

/// Whether the failure to receive a call means that the run does not count.
pub(super) fn spoils_run(error: &io::Error, setup: &Setup) -> bool {
    error.kind() == io::ErrorKind::NotFound && setup.interruptions == Interruptions::Reported
}

/// Lets the held first process go on, and traces it and all that it starts.
pub(super) fn release_traced(first: Pid) -> io::Result<()> {
    // Only a process that was seized can be stopped by signals as usual.
    sys::release(first, libc::SIGSTOP);
    let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    retry_on_intr(|| waitid(WaitId::Pid(first), options))?;
    sys::seize(first)?;
    Ok(kill_process(first, Signal::CONT)?)
}

/// Lets a traced thread that has stopped do what it would have done.
pub(super) fn pass_on(thread: Pid, status: WaitStatus) {
    let Some(signal) = status.stopping_signal() else { return };
    match status.as_raw() >> 16 {
        0 => {
            #[cfg(target_arch = "x86_64")]
            sys::restart_call_if(thread, super::filter::may_be_answered);
            sys::resume(thread, signal);
        }
        libc::PTRACE_EVENT_STOP if signal != libc::SIGTRAP => sys::leave_stopped(thread),
        _ => sys::resume(thread, 0),
    }
}
