//! Programs behave as they do outside.

use std::{fs, io::Read, process, sync::atomic::Ordering::Relaxed};

use futures::future::join_all;
use kiln_native::{Ending, Error};

use crate::{Job, printed, stdout};

tests![
    proc_has_the_type_of_proc,
    a_command_gets_its_arguments_variables_folder_and_input,
    an_exit_code_or_a_signal_comes_back_with_both_streams,
    a_program_that_cannot_start_exits_as_in_a_shell,
    a_command_ends_when_its_streams_close_and_not_before,
    a_compiler_gives_the_bytes_that_it_does_outside,
    python_has_threads_processes_and_shared_libraries,
    a_handler_that_restarts_calls_never_disturbs_those_of_process_1,
    devices_work,
    the_machine_is_the_one_that_was_asked_for,
    a_second_command_reads_nothing_again,
    many_commands_at_once_each_see_their_own_files,
    a_malformed_command_is_refused,
];

async fn a_command_gets_its_arguments_variables_folder_and_input() {
    let script = "#!/bin/sh\necho \"$1|$2\"; tr '\\0' ' ' </proc/$$/environ; pwd; cat";
    let job = Job::start().await.files(&[("tool", script)]);
    let mut job = job.program(&["./tool", "a b", "é"]);
    job.command.env.push(("K".into(), "v=w".into()));
    job.command.stdin = Some(job.hold(job.store.blob("input")));
    assert_eq!(printed(job).await, "a b|é\nK=v=w PATH=/usr/bin:/bin /src\ninput");
}

async fn an_exit_code_or_a_signal_comes_back_with_both_streams() {
    let job = Job::start().await;
    let endings = [
        ("exit 3", Ending::Exited(3)),
        ("kill -SEGV $$", Ending::Signalled(11)),
        ("kill -PIPE $$", Ending::Signalled(13)),
        ("kill -KILL 0", Ending::Signalled(9)),
    ];
    for (last, ending) in endings {
        let output = job.sh(&format!("echo out; echo err >&2; touch /made; {last}")).run().await;
        assert_eq!((&output.ending, stdout(&output)), (&ending, "out\n"));
        assert_eq!((&*output.stderr, output.changes.list().len()), (&b"err\n"[..], 1));
    }
}

async fn a_program_that_cannot_start_exits_as_in_a_shell() {
    let job = Job::start().await.files(&[("text", "words")]);
    let mut lost = job.program(&["true"]);
    lost.command.cwd = "/nowhere".into();
    let cases = [
        (job.program(&["absent"]), 127, "kiln: absent: No such file"),
        (job.program(&["./text"]), 126, "kiln: ./text: Permission denied"),
        (lost, 127, "kiln: /nowhere: No such file"),
    ];
    for (job, code, message) in cases {
        let output = job.run().await;
        assert_eq!(output.ending, Ending::Exited(code));
        assert!(output.stderr.starts_with(message.as_bytes()), "{:?}", output.stderr);
    }
}

async fn a_command_ends_when_its_streams_close_and_not_before() {
    let script = "sleep 1000 >/dev/null 2>&1 & (sleep 0.2; echo late) & echo early";
    assert_eq!(printed(Job::start().await.sh(script)).await, "early\nlate\n");
}

async fn a_compiler_gives_the_bytes_that_it_does_outside() {
    let main = "#include <cstdio>\n#include \"a.h\"\n\
                int main() { try { throw N; } catch (int n) { std::printf(\"%d\", n); } }";
    let files = [("a.cc", main), ("a.h", "#define N 42")];
    let script = "g++ -O2 -c a.cc && g++ a.o -o a && ./a";
    let output = Job::start().await.files(&files).sh(script).succeed().await;
    assert_eq!(stdout(&output), "42");

    let local = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, text)| fs::write(local.path().join(name), text).unwrap());
    let mut shell = process::Command::new("/bin/sh");
    shell.args(["-c", script]).env_clear().env("PATH", "/usr/bin").current_dir(&local);
    assert!(shell.output().unwrap().status.success());
    assert_eq!(output.changes.list().len(), 2);
    for name in ["a", "a.o"] {
        let mut bytes = Vec::new();
        output.changes.open(&format!("src/{name}")).unwrap().read_to_end(&mut bytes).unwrap();
        assert!(bytes == fs::read(local.path().join(name)).unwrap(), "{name} differs");
    }
}

async fn python_has_threads_processes_and_shared_libraries() {
    let script = "import concurrent.futures as f, ctypes\n\
                  for pool in f.ThreadPoolExecutor, f.ProcessPoolExecutor:\n  \
                      print(sum(pool().map(abs, range(-9, 0))))\n\
                  print(ctypes.CDLL('libc.so.6').abs(-7))";
    let job = Job::start().await.with_python().program(&["python3", "-Sc", script]);
    let output = job.succeed().await;
    assert_eq!(stdout(&output), "45\n45\n7\n");
    assert_eq!(output.changes.list(), [], "it found some `.pyc` files stale");
}

/// Those of GNU make and of Go are such handlers. `open` has the other kind.
async fn a_handler_that_restarts_calls_never_disturbs_those_of_process_1() {
    let script = "import os, signal\n\
                  signal.signal(signal.SIGALRM, lambda *_: None)\n\
                  signal.siginterrupt(signal.SIGALRM, False)\n\
                  signal.setitimer(signal.ITIMER_REAL, 2e-4, 2e-4)\n\
                  for n in range(1000): os.rename(str(n), str(n + 1)); os.uname(); os.sched_getaffinity(0)\n\
                  signal.setitimer(signal.ITIMER_REAL, 0); print(*os.listdir())";
    let job = Job::start().await.files(&[("0/f", "")]).with_python();
    assert_eq!(printed(job.program(&["python3", "-SBc", script])).await, "1000\n");
}

async fn devices_work() {
    let script = "echo gone >/dev/null; cat /dev/null /dev/stdin; head -c3 /dev/zero | wc -c
                  head -c5 /dev/urandom | wc -c; echo 2>/dev/null >/dev/full || echo full
                  echo a >/dev/stdout; echo b >/dev/fd/1; echo c >/dev/shm/c; cat /dev/shm/c";
    assert_eq!(printed(Job::start().await.sh(script)).await, "3\n5\nfull\na\nb\nc\n");
}

async fn the_machine_is_the_one_that_was_asked_for() {
    let script = "uname -nr; nproc; getconf _NPROCESSORS_ONLN; getconf _PHYS_PAGES; id -u; umask
                  echo $$; ulimit -n";
    let mut job = Job::start().await.sh(script);
    job.command.limits.cores = 67;
    let pages = (1 << 30) / rustix::param::page_size();
    assert_eq!(
        printed(job.clone()).await,
        format!("kiln 6.6.0\n67\n67\n{pages}\n1000\n0022\n2\n1024\n")
    );
    let stack = job.sh("grep stack /proc/self/maps");
    assert_eq!(printed(stack.clone()).await, printed(stack).await);
}

async fn a_second_command_reads_nothing_again() {
    let job = Job::start().await;
    job.sh("cat /usr/bin/gcc >/dev/null").succeed().await;
    // Each of these retires the one before it.
    for _ in 0..4 {
        job.sh("true").succeed().await;
    }
    let cold_bytes = job.store.read_bytes.swap(0, Relaxed);
    job.sh("cat /usr/bin/gcc >/dev/null").succeed().await;
    // The kernel may drop a few pages at any time.
    assert!(job.store.read_bytes.load(Relaxed) < cold_bytes / 4);
}

async fn many_commands_at_once_each_see_their_own_files() {
    let job = Job::start().await;
    let run = async |number: u32| {
        let text = number.to_string();
        assert_eq!(printed(job.program(&["cat", "n"]).files(&[("n", &text)])).await, text);
    };
    join_all((0..48).map(run)).await;
}

async fn a_malformed_command_is_refused() {
    let job = Job::start().await.program(&["true"]);
    let (tree, blob) = (job.store.tree(&[]), job.store.blob("x"));
    let paths = ["relative", "/a/../b", "/", "/dev/x", "/proc", &"/a".repeat(3000)];
    let mut jobs = Vec::from(paths.map(|path| job.clone().mount(path, tree.clone())));
    jobs.push(job.clone().mount("/a", blob).mount("/a/b", tree));
    jobs.extend([job.program(&[]), job.program(&["a\0b"])]);
    let changes: [fn(&mut Job); 4] = [
        |job| job.command.stdin = Some(0),
        |job| job.command.mounts[0].object = 9,
        |job| job.command.limits.cores = 0,
        |job| job.command.env.push(("a=b".into(), "c".into())),
    ];
    for change in changes {
        jobs.push(job.clone());
        change(jobs.last_mut().unwrap());
    }
    for job in jobs {
        let command = job.command.clone();
        assert!(matches!(job.try_run().await, Err(Error::Invalid(_))), "{command:?}");
    }
}

async fn proc_has_the_type_of_proc() {
    let by_descriptor = "import ctypes, os; it = (ctypes.c_long * 15)()\n\
                         ctypes.CDLL(None).fstatfs(os.open('/proc', 0), it); print('%x' % it[0])";
    let script = format!("stat -fc %T /proc /proc/ /proc/self /; python3 -SBc \"{by_descriptor}\"");
    let job = Job::start().await.with_python();
    assert_eq!(printed(job.sh(&script)).await, "proc\nproc\nproc\noverlayfs\n9fa0\n");
}
