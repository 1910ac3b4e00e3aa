//! Open bugs, which `docs/known-issues.md` describes. Each test passes only while its bug is there.

use kiln_native::Ending;

use crate::Job;

tests![
    a_killed_process_stays_until_its_paused_owner_answers_it,
    a_signal_can_interrupt_a_call_of_a_command_that_uses_ptrace,
];

/// It can never run again, but it keeps its memory.
async fn a_killed_process_stays_until_its_paused_owner_answers_it() {
    let status = crate::control::status_of_what_waits_for_a_paused_owner().await;
    let status = status.expect("if this is fixed, make it an ordinary test");
    assert!(status.contains("SigPnd:\t0000000000000100"), "it has not been killed: {status}");
}

/// This takes a handler without `SA_RESTART`, and a signal before process 1 has taken the call.
async fn a_signal_can_interrupt_a_call_of_a_command_that_uses_ptrace() {
    let script = "import ctypes, os, signal\n\
                  ctypes.CDLL(None).ptrace(7, 0, 0, 0)\n\
                  signal.signal(signal.SIGALRM, lambda *_: None)\n\
                  signal.setitimer(signal.ITIMER_REAL, 2e-4, 2e-4)\n\
                  try: [os.rename('d/f', 'd/f') for _ in range(1000000)]\n\
                  finally: signal.setitimer(signal.ITIMER_REAL, 0)";
    let job = Job::start().await.files(&[("d/f", "")]).with_python();
    let output = job.program(&["python3", "-SBc", script]).run().await;
    assert_eq!(output.ending, Ending::Exited(1), "if this is fixed, make it an ordinary test");
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(stderr.contains("InterruptedError"), "{stderr}");
}
