//! Signals interrupt the calls that they interrupt on Linux, and no others.

use crate::{Job, printed};

tests![no_signal_fails_a_call_that_process_1_answers];

const SCRIPT: &str = "
import ctypes, errno, mmap, os, signal, threading
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 2e-4, 2e-4)
failed, file = [], os.open('mapped', os.O_RDONLY)
def work():
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
    for _ in range(2000):
        try: os.rename('d/f', 'd/f'), os.uname(), os.sched_getaffinity(0), mmap.mmap(file, 1, prot=1)
        except InterruptedError as it: failed.append(it)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
thread = threading.Thread(target=work); thread.start(); thread.join(); work()
ctypes.CDLL(None, use_errno=True).read(os.pipe()[0], bytes(2), 1)
signal.setitimer(signal.ITIMER_REAL, 0)
print(len(failed), ctypes.get_errno() == errno.EINTR, flush=True)
child = os.fork() or (os.kill(os.getpid(), signal.SIGSTOP), os._exit(7))
print(os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1]))
os.kill(child, signal.SIGCONT); print(os.wait()[1] >> 8)";

pub async fn no_signal_fails_a_call_that_process_1_answers() {
    let files = [("d/f", ""), ("mapped", "1"), ("script", SCRIPT)];
    let job = Job::start().await.files(&files).with_python();
    assert_eq!(printed(job.sh("python3 -SB script; true")).await, "0 True\nTrue\n7\n");
}
