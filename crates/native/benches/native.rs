//! Times tools in the sandbox and outside it, in turn. Its figures are in journal/native-tools.md.
//!
//!     cargo bench --workspace --bench native -- [ROUNDS [NAME]]
//!
//! It needs g++ and python3 in /usr/bin, and all that `Runner::start` asks for. The inputs come
//! from this machine's files, and not through the store.
#![allow(clippy::unwrap_used, dead_code, reason = "it uses only part of the tests' support")]

#[path = "../tests/native/job.rs"]
mod job;
#[path = "../tests/native/store.rs"]
mod store;

use std::{
    env, fs,
    path::Path,
    process::{Command, ExitCode},
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use futures::future::join_all;
use job::Job;
use rustix::time::{ClockId, clock_gettime};

const C: &str = "#include <stdio.h>\n#include <stdlib.h>\n#include <string.h>\n\
    int main(int n, char **v) { qsort(v, n, sizeof *v, (void *)strcmp); puts(*v); }";
const CPP: &str = "#include <algorithm>\n#include <iostream>\n#include <map>\n#include <sstream>\n\
    #include <vector>\n\
    int main() { std::map<std::string, std::vector<int>> m; std::string s; int n = 0;\n\
    while (std::cin >> s) m[s].push_back(n++);\n\
    for (auto &[k, v] : m) { std::sort(v.begin(), v.end()); std::cout << k << v[0]; } }";
const FILES: [(&str, &str); 2] = [("a.c", C), ("a.cc", CPP)];
const TOOLS: [(&str, &[&str]); 5] = [
    ("true", &["/usr/bin/true"]),
    ("gcc", &["/usr/bin/gcc", "-O2", "-c", "a.c"]),
    ("preprocess", &["/usr/bin/g++", "-E", "a.cc", "-o", "a.ii"]),
    ("python", &["/usr/bin/python3", "-SBc", "import argparse, asyncio, json, unittest"]),
    ("compile", &["/usr/bin/g++", "-O2", "-c", "a.cc"]),
];

fn main() -> ExitCode {
    let args = Vec::from_iter(env::args().skip(1).filter(|it| it != "--bench"));
    if args.first().is_some_and(|it| it == job::HELPER) {
        return kiln_native::helper_main();
    }
    let rounds = args.first().map_or(21, |it| it.parse().unwrap());
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
    runtime.unwrap().block_on(measure(rounds, args.get(1).map_or("", String::as_str)));
    ExitCode::SUCCESS
}

async fn measure(rounds: usize, only: &str) {
    let local = tempfile::tempdir_in("/dev/shm").unwrap();
    FILES.iter().for_each(|(name, text)| fs::write(local.path().join(name), text).unwrap());
    println!("Medians, in ms. Processor time includes the owner's.");
    println!(
        "| Tool | Plain: processor, wall | Sandboxed | Ratio | Owner | Lookups | Cold: wall, MB |"
    );
    for (name, args) in TOOLS.into_iter().filter(|it| it.0.contains(only)) {
        let mut job = Job::start().await.with_python().files(&FILES).program(args);
        job.command.limits.cores = 1;
        // The files are read from this machine's disk first, so only a new runner's caches are cold.
        job.clone().succeed().await;
        job.runner = Job::start().await.runner;
        job.store.read_bytes.store(0, Relaxed);
        job.store.lookups.store(0, Relaxed);
        let cold_ms = sandboxed(&job).await[1];
        let cold_mb = job.store.read_bytes.load(Relaxed) as f64 / 1e6;
        let lookups = job.store.lookups.load(Relaxed);
        let (mut outside, mut inside) = (Vec::new(), Vec::new());
        for _ in 0..rounds {
            outside.push(plain(args, local.path()));
            inside.push(sandboxed(&job).await);
        }
        let ([a, b], [c, d, owner]) = (medians(outside), medians(inside));
        println!(
            "| {name} | {a:.1}, {b:.1} | {c:.1}, {d:.1} | {:.2}, {:.2} | {owner:.1} | {lookups} | \
             {cold_ms:.0}, {cold_mb:.1} |",
            c / a,
            d / b
        );
    }
    if "true".contains(only) {
        println!("{:.0} empty commands a second, 8 at once", rate(8, 5 * rounds).await);
    }
}

/// Processor time and wall time.
fn plain(args: &[&str], folder: &Path) -> [f64; 2] {
    let (began, used) = (Instant::now(), children_time());
    let mut command = Command::new(args[0]);
    command.args(&args[1..]).env_clear().env("PATH", "/usr/bin:/bin").current_dir(folder);
    assert!(command.output().unwrap().status.success());
    [ms(children_time() - used), ms(began.elapsed())]
}

/// Processor time, wall time, and the owner's part of the first.
async fn sandboxed(job: &Job) -> [f64; 3] {
    let (began, used) = (Instant::now(), own_time());
    let command_time = job.clone().succeed().await.usage.processor_time;
    let wall = began.elapsed();
    // Its cgroups are removed after it has returned.
    tokio::time::sleep(Duration::from_millis(10)).await;
    let owner = own_time() - used;
    [ms(command_time + owner), ms(wall), ms(owner)]
}

async fn rate(at_once: usize, each: usize) -> f64 {
    let (job, began) = (Job::start().await.program(TOOLS[0].1), Instant::now());
    let run = |job: Job| async move {
        for _ in 0..each {
            job.clone().succeed().await;
        }
    };
    join_all((0..at_once).map(|_| tokio::spawn(run(job.clone())))).await;
    (at_once * each) as f64 / began.elapsed().as_secs_f64()
}

fn own_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

#[allow(unsafe_code, reason = "rustix does not have this call")]
fn children_time() -> Duration {
    // SAFETY: The structure is all integers, and is the one that this call writes.
    let usage = unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_CHILDREN, &mut usage);
        usage
    };
    let time = |it: libc::timeval| Duration::new(it.tv_sec as u64, it.tv_usec as u32 * 1000);
    time(usage.ru_utime) + time(usage.ru_stime)
}

fn ms(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

fn medians<const N: usize>(mut rows: Vec<[f64; N]>) -> [f64; N] {
    std::array::from_fn(|column| {
        rows.sort_by(|a, b| a[column].total_cmp(&b[column]));
        rows[rows.len() / 2][column]
    })
}
