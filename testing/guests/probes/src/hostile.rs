//! Tasks that must fail, and harm nothing else.

use std::{hint::black_box, time::Duration};

use kiln::{Blob, BlobWriter, Result, Task};

use crate::{add, clocks::timer, echo, nothing};

/// Never ends, unless it is cancelled.
#[kiln::task]
pub async fn spin() {
    spin_for_ever()
}

/// `time_limit`
#[kiln::task(time = "200 ms")]
async fn endless_loop() {
    spin_for_ever()
}

#[inline(never)]
fn spin_for_ever() {
    loop {
        black_box(());
    }
}

/// `time_limit`
#[kiln::task(caps(clock), time = "200 ms")]
async fn oversleep() {
    kiln::time::sleep(Duration::MAX);
}

/// `stack_overflow`, of the machine's stack.
#[kiln::task]
async fn stack_overflow() -> u64 {
    recurse(0)
}

#[inline(never)]
fn recurse(depth: u64) -> u64 {
    if depth == u64::MAX { 0 } else { recurse(depth + 1).rotate_left(7) ^ depth }
}

/// `stack_overflow`, of the stack that Rust keeps in linear memory.
#[kiln::task]
async fn large_frames() -> u8 {
    recurse_widely(0)
}

#[inline(never)]
fn recurse_widely(depth: u32) -> u8 {
    let frame = black_box([depth as u8; 4096]);
    if depth == u32::MAX { 0 } else { recurse_widely(depth + 1) ^ black_box(&frame)[0] }
}

/// `memory_limit`
#[kiln::task(memory = "64 MiB")]
async fn memory_bomb() {
    hoard()
}

#[inline(never)]
fn hoard() {
    loop {
        black_box(vec![1u8; 1 << 20]).leak();
    }
}

/// `panic`
#[kiln::task]
pub async fn panic(message: String) {
    give_up(&message)
}

#[inline(never)]
fn give_up(message: &str) {
    panic!("{message}");
}

/// `trap`
#[kiln::task]
async fn trap() {
    std::process::abort()
}

/// `log_limit`
#[kiln::task(caps(log), logs = "64 KiB")]
async fn log_flood(line: String) {
    loop {
        kiln::log!("{line}");
    }
}

/// `memory_limit`: the log is kept in the node's memory, whatever its own limit.
#[kiln::task(caps(log), logs = "64 MiB", memory = "4 MiB")]
async fn log_hoard() {
    loop {
        kiln::log!("{:1000}", "");
    }
}

/// Has a child whose report is too large for the ledger's log, and gives its error.
#[kiln::task(caps(spawn), grants(write, publish))]
async fn child_reports_too_much(name_count: u32) -> String {
    let result = report_too_much(name_count).await;
    result.map_or_else(|error| format!("{}: {error}", error.kind().code()), |_| "allowed".into())
}

/// Has as large a result as it may, and publishes names of 4 KB.
#[kiln::task(caps(write, publish))]
async fn report_too_much(name_count: u32) -> Result<Vec<Blob>> {
    let (blob, folders) = (Blob::from_bytes(&[0; 4096])?, "folder/".repeat(580));
    (0..name_count).try_for_each(|i| kiln::publish(&format!("{folders}{i}"), &blob))?;
    (0..1_100u32).map(|i| Blob::from_bytes(&i.to_le_bytes().repeat(1024))).collect()
}

/// Waits for children that each set a timer, and so would hold no slot.
#[kiln::task(caps(spawn, clock))]
async fn timer_flood(count: u32, ms: u64) -> Result<()> {
    futures::future::try_join_all((0..count).map(|_| kiln::spawn(timer(ms)))).await.map(drop)
}

/// `error`, saying that it has too many live children.
#[kiln::task(caps(spawn), children = 100)]
async fn child_flood() -> Result<()> {
    let children: Vec<_> = (0..1000).map(|_| kiln::spawn(spin())).collect();
    futures::future::select_all(children).await.0
}

/// `memory_limit`: the results of children that it never joins count as its memory.
#[kiln::task(caps(spawn), children = 4, memory = "4 MiB")]
async fn result_flood() {
    loop {
        drop(kiln::spawn(echo("x".repeat(60_000))));
    }
}

/// `error`, saying that too many blobs are open.
#[kiln::task(caps(write))]
async fn writer_flood() -> Result<()> {
    loop {
        std::mem::forget(BlobWriter::new()?);
    }
}

/// `error`, saying that too many names are published.
#[kiln::task(caps(write, publish))]
async fn publish_flood() -> Result<()> {
    let blob = Blob::from_bytes(b"again")?;
    (0u64..).try_for_each(|i| kiln::publish(&i.to_string(), &blob))
}

/// `memory_limit`: the handles that the node keeps for a task count as its memory.
#[kiln::task(caps(write), memory = "4 MiB")]
async fn handle_flood() -> Result<()> {
    (0u64..).try_for_each(|i| Blob::from_bytes(&i.to_le_bytes()).map(drop))
}

/// `misuse`
#[kiln::task]
async fn oversized_result() -> String {
    "x".repeat(100_000)
}

/// `misuse`
#[kiln::task(caps(spawn))]
async fn return_task() -> Disguised {
    kiln::spawn(add(1, 2))
}

/// `misuse`: nothing could ever wake it.
#[kiln::task]
async fn wait_for_nothing() {
    std::future::pending().await
}

/// `misuse`
#[kiln::task(caps(spawn))]
async fn cancel_given(task: Task<()>) {
    task.cancel();
}

/// Has a child cancel its sibling, and gives the code of that child's error.
#[kiln::task(caps(spawn))]
async fn cancel_sibling() -> String {
    let result = cancel_given(kiln::spawn(nothing())).await;
    result.map_or_else(|error| error.kind().code(), |()| "allowed").into()
}

/// The macro refuses a `Task` in a result, where it can see one.
type Disguised = Task<u64>;

/// Spends most of its time in host calls that take seconds each.
#[kiln::task(caps(write, log))]
async fn wide_trees(entry_count: u32) -> kiln::Result<()> {
    let blob = kiln::Blob::from_bytes(&[1; 4096])?;
    loop {
        let names = (0..entry_count).map(|at| (format!("{at:05x}"), blob));
        kiln::Tree::from_paths(names.chain(std::iter::from_fn(|| {
            kiln::log!("the names are ready");
            None
        })))?;
    }
}
