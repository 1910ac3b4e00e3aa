//! A command that meets a limit says so, whatever its first process returns.

use std::time::{Duration, Instant};

use kiln_native::{Ending, Limit, Limits};

use crate::{Job, stdout};

tests![
    a_child_that_is_killed_for_memory_is_never_a_success,
    files_and_names_count_as_memory,
    a_command_never_finds_its_disk_full,
    a_compiler_near_its_limit_ends_and_does_not_thrash,
    a_command_may_use_more_than_4_gib,
    processes_streams_and_times_are_bounded,
    a_command_gets_no_more_than_its_cores,
];

async fn check(job: &Job, script: &str, set: impl Fn(&mut Limits), limit: Limit) {
    let mut job = job.sh(&format!("echo before >&2; touch /made; ({script}) || true"));
    set(&mut job.command.limits);
    let limits = job.command.limits;
    let output = job.run().await;
    assert_eq!(output.ending, Ending::Exceeded(limit), "{script}");
    assert!(output.stderr.starts_with(b"before\n") && output.changes.list().is_empty());
    assert!((output.stdout.len() + output.stderr.len()) as u64 <= limits.stream_bytes);
}

pub async fn a_child_that_is_killed_for_memory_is_never_a_success() {
    let script = "dd if=/dev/zero of=/dev/null bs=1G count=1";
    check(&Job::start().await, script, |it| it.memory_bytes = 64 << 20, Limit::Memory).await;
}

async fn files_and_names_count_as_memory() {
    let job = Job::start().await;
    let scripts = [
        "cat /dev/zero >/f",
        "cat /dev/zero >/tmp/f",
        "head -c 20M /dev/zero >/dev/shm/f",
        // Only the owner's record grows here.
        "p=$(printf %0200d 0); i=0; while :; do i=$((i+1)); [ ! -e /usr/$p$i ]; done",
    ];
    for script in scripts {
        check(&job, script, |it| it.memory_bytes = 2 << 20, Limit::Memory).await;
    }
}

async fn a_command_never_finds_its_disk_full() {
    let job = Job::start().await;
    // A link takes far less memory than a file does.
    let links = "touch /f; python3 -SBc 'import os\nfor n in range(9**9): os.link(\"/f\", f\"/dev/../{n}\")'";
    for script in ["fallocate -l 100G /f", links] {
        check(&job, script, |it| it.memory_bytes = 16 << 20, Limit::Memory).await;
    }
}

async fn a_compiler_near_its_limit_ends_and_does_not_thrash() {
    let job = Job::start().await.files(&[("a.cc", "#include <regex>\nstd::regex r(\"a\");")]);
    let set = |it: &mut Limits| {
        (it.memory_bytes, it.processor_time) = (80 << 20, Duration::from_secs(20))
    };
    check(&job, "g++ -O2 -c a.cc", set, Limit::Memory).await;
}

async fn a_command_may_use_more_than_4_gib() {
    let script = "import mmap\n\
                  m = mmap.mmap(-1, 4200 << 20, mmap.MAP_PRIVATE)\n\
                  m.madvise(mmap.MADV_HUGEPAGE); m[::4096] = bytes(len(m) // 4096)\n\
                  m[-1] = 7; print(m.rfind(b'\\7'))";
    let mut job = Job::start().await.program(&["python3", "-Bc", script]);
    job.command.limits.memory_bytes = 5 << 30;
    assert_eq!(stdout(&job.succeed().await), format!("{}\n", (4200u64 << 20) - 1));
}

async fn processes_streams_and_times_are_bounded() {
    let (job, second) = (Job::start().await, Duration::from_secs(1));
    let forks = "while :; do sleep 100 >/dev/null 2>&1 & done";
    check(&job, forks, |it| it.processes = 20, Limit::Processes).await;
    check(&job, "yes", |it| it.stream_bytes = 1 << 20, Limit::Streams).await;
    check(&job, "echo 12345", |it| it.stream_bytes = 12, Limit::Streams).await;
    check(&job, "while :; do :; done", |it| it.processor_time = second / 4, Limit::ProcessorTime)
        .await;
    check(&job, "sleep 100", |it| it.time = 2 * second, Limit::Time).await;
}

async fn a_command_gets_no_more_than_its_cores() {
    let mut job =
        Job::start().await.sh("for i in 1 2 3 4 5 6; do while :; do :; done & done; wait");
    job.command.limits.cores = 1;
    job.command.limits.processor_time = Duration::from_secs(1);
    let began = Instant::now();
    let used = job.run().await.usage.processor_time;
    // The first and the last period may each be used in full.
    assert!(
        used <= began.elapsed() + Duration::from_millis(300),
        "{used:?} in {:?}",
        began.elapsed()
    );
}
