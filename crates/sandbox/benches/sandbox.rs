//! The figures in `journal/sandbox.md`: `cargo bench -p kiln-sandbox`.
#![allow(clippy::unwrap_used, dead_code, reason = "it borrows the tests' fake node")]

#[path = "../tests/sandbox/fake/mod.rs"]
mod fake;

use std::{
    fs,
    sync::Arc,
    time::{Duration, Instant},
};

use fake::{
    Farm,
    Mention::{Blob, Tree},
    NONE, PROBES, config, until,
};
use futures::{StreamExt, future::join_all, stream};
use kiln_sandbox::{Sandbox, SandboxConfig};
use kiln_types::{Caps, Item, Outcome, Payload, Spec, TreeEntry};
use rustix::time::{ClockId, clock_gettime};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (cache, size_bytes) = (tempfile::tempdir().unwrap(), PROBES.len());
    let node = || {
        Farm::on(Sandbox::new(SandboxConfig {
            cache_dir: cache.path().into(),
            threads: 4,
            ..config()
        }))
    };
    let (first, farm) = (node(), node());
    let inspect = async { Sandbox::inspect(&PROBES).unwrap() };
    report(&format!("inspect {size_bytes} bytes"), 1, inspect).await;
    report("first load, compiling", 1, first.spec("nothing", NONE, &[])).await;
    report("first load, from the cache", 1, farm.spec("nothing", NONE, &[])).await;
    throughput(&farm).await;
    commands(&farm).await;
    preemption(&farm).await;
    suspended(&farm).await;
    report("one idle second", 1, tokio::time::sleep(Duration::from_secs(1))).await;
}

async fn report(name: &str, count: u32, work: impl Future) {
    let used = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (began, used_before) = (Instant::now(), used());
    work.await;
    let (each, used_each) = (began.elapsed() / count, (used() - used_before) / count);
    println!("{name:44} {each:>10.1?}, {used_each:>8.1?} of processor");
}

async fn run(farm: &Farm, spec: impl Into<Arc<Spec>>) {
    let outcome = farm.host().run(spec).await.unwrap();
    assert!(matches!(outcome, Outcome::Succeeded(_)), "{outcome:?}");
}

async fn throughput(farm: &Farm) {
    let empty = Arc::new(farm.spec("add", (1, 2), &[]).await);
    for width in [1, 4] {
        let lane = async |_| {
            for _ in 0..20_000 / width {
                run(farm, empty.clone()).await;
            }
        };
        report(&format!("an empty task, {width} at once"), 20_000, join_all((0..width).map(lane)))
            .await;
    }
    for width in [20_000, 200_000] {
        let fan = run(farm, farm.spec("fan", (width,), &[]).await);
        report(&format!("a child of {width}, spawned, run and joined"), width, fan).await;
    }
    let blob = farm.store.put(vec![1; 256 << 20]);
    let read = farm.spec("skim", (Blob(0),), &[&blob]).await;
    report("1 MiB of a long read", 256, run(farm, read)).await;
    let part = farm.store.put(vec![1; 1 << 20]);
    let read = Arc::new(farm.spec("skim", (Blob(0),), &[&part]).await);
    let tasks = async {
        for _ in 0..1000 {
            run(farm, read.clone()).await;
        }
    };
    report("a task that reads 1 MiB", 1000, tasks).await;
}

/// A compile makes about 5,000 file calls, on paths about this deep.
async fn commands(farm: &Farm) {
    const PATH: &str = "/src/include/c++/v1/vector";
    let tool = farm.store.put(fake::module(kiln_test_modules::FILES_TOOL));
    let file = Item::File { object: farm.store.put(vec![b'x'; 4096]), executable: false };
    let nest = |item, name: &str| {
        Item::Folder(farm.store.put_tree(vec![TreeEntry { name: name.into(), item }]))
    };
    let Item::Folder(sources) = PATH.rsplit('/').take(4).fold(file, nest) else { unreachable!() };
    let module = farm.load(&tool).await.unwrap();
    let spec = |step: String| {
        let value = rmp_serde::to_vec(&([step], NONE, (), [("/src", Tree(0))])).unwrap().into();
        let args = Payload { value, objects: vec![sources.clone()], tasks: Vec::new() };
        Arc::new(module.manifest().spec("tool", tool.clone(), args, Caps::all()).unwrap())
    };
    let empty = spec("repeat 0".into());
    report(
        "an empty command",
        10_000,
        stream::iter(0..10_000).for_each(|_| run(farm, empty.clone())),
    )
    .await;
    for (name, step) in [
        ("a command's stat", format!("stat {PATH}")),
        ("a command's stat that fails", format!("stat {PATH}.h")),
        ("a command's open and close", format!("open {PATH}")),
    ] {
        report(name, 1_000_000, run(farm, spec(format!("repeat 1000000 {step}")))).await;
    }
}

async fn preemption(farm: &Farm) {
    let spin = Arc::new(farm.spec("spin", NONE, &[]).await);
    let mut stops = Vec::new();
    for _ in 0..200 {
        let host = farm.host();
        let running = tokio::spawn(host.run(spin.clone()));
        until(|| host.record.lock().checkpoint_count > 0).await;
        let began = Instant::now();
        host.record.lock().is_stopped = true;
        running.await.unwrap().unwrap_err();
        stops.push(began.elapsed());
    }
    spread("stopping a spinning guest", stops);

    let spinners: Vec<_> = (0..100).map(|_| tokio::spawn(farm.host().run(spin.clone()))).collect();
    let mut naps = Vec::new();
    for _ in 0..1000 {
        let began = Instant::now();
        tokio::time::sleep(Duration::from_millis(1)).await;
        naps.push(began.elapsed());
    }
    spread("a 1 ms timer beside 100 spinning guests", naps);
    spinners.iter().for_each(|spinner| spinner.abort());
}

fn spread(name: &str, mut times: Vec<Duration>) {
    times.sort();
    println!(
        "{name:44} {:>10.1?}, {:>8.1?} at worst",
        times[times.len() / 2],
        times[times.len() - 1]
    );
}

async fn suspended(farm: &Farm) {
    const COUNT: i64 = 2000;
    let resident_kib = || {
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<i64>().unwrap()
    };
    let mappings = || fs::read_to_string("/proc/self/maps").unwrap().lines().count();
    let waiter = Arc::new(farm.spec("timer", (3_000_000,), &[]).await);
    let (before_kib, mappings_before) = (resident_kib(), mappings());
    let hosts: Vec<_> = (0..COUNT).map(|_| farm.host()).collect();
    let runs: Vec<_> = hosts.iter().map(|host| tokio::spawn(host.run(waiter.clone()))).collect();
    until(|| hosts.iter().all(|host| host.record.lock().checkpoint_count >= 4)).await;
    let each_kib = (resident_kib() - before_kib) / COUNT;
    println!(
        "{COUNT} suspended guests: {each_kib} KiB each, {mappings_before} mappings become {}",
        mappings()
    );
    runs.iter().for_each(|run| run.abort());
    until(|| hosts.iter().all(|host| host.record.lock().freed_count == 1)).await;
    println!("once they have ended: {} KiB each", (resident_kib() - before_kib) / COUNT);
}
