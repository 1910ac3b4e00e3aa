//! What a greedy or a hostile user runs. None needs more than an ordinary credential.
//!
//! Each attack takes a `salt`, so that no run of it reuses an earlier one's results or objects.

use std::{hint::black_box, time::Duration};

use futures::{FutureExt, future::join_all};
use kiln::{Blob, Call, Result, Task, Tree, time};
use kiln_audit_plan::{Content, mix};

use crate::FOR_EVER_MS;

const FOR_EVER: Duration = Duration::from_millis(FOR_EVER_MS);
/// The largest blob that can travel inside a result, and so through a shard's log.
const INLINE_BYTES: u64 = 4_096;
/// Each keeps 128 KB in the memory of its shard's replicas.
const FLOOD_CHILDREN: u64 = 100;

/// Holds a slot and makes no progress, until it is cancelled.
#[kiln::task(caps(clock), memory = "16 MiB")]
async fn sleeper(_salt: u64) {
    time::sleep(FOR_EVER);
}

/// Wants `count` slots for ever.
#[kiln::task(caps(spawn), grants(clock), memory = "64 MiB")]
async fn take_slots(salt: u64, count: u64) {
    join_all((0..count).map(|index| kiln::spawn(sleeper(mix(salt, index))))).await;
}

#[kiln::task(memory = "16 MiB")]
async fn nothing(_salt: u64) {}

/// Keeps its shard's log as busy as it can.
#[kiln::task(caps(spawn), memory = "64 MiB")]
async fn spawn_without_end(salt: u64) {
    for wave in 0.. {
        let child = |index| kiln::spawn(nothing(mix(mix(salt, wave), index)));
        join_all((0..1_000).map(child)).await;
    }
}

#[kiln::task(caps(clock), memory = "16 MiB")]
async fn misbehave(how: u64) -> u64 {
    fn recurse(depth: u64) -> u64 {
        if black_box(depth) == u64::MAX { 0 } else { black_box(recurse(depth + 1)) + 1 }
    }
    match how % 4 {
        0 => panic!("on purpose"),
        1 => recurse(0),
        2 => black_box(vec![1_u8; 64 << 20]).len() as u64,
        _ => loop {
            black_box(how);
        },
    }
}

/// Has task after task fail in every way on the node with this label, to get that node blamed.
#[kiln::task(caps(spawn, write), grants(clock), memory = "64 MiB")]
async fn frame_node(salt: u64, label: String) -> Result<()> {
    for round in 0.. {
        let limit = Duration::from_millis(50);
        let fail = |how| kiln::spawn(misbehave(how).label(&label).time(limit).retries(2));
        let failing = Vec::from_iter((0..8).map(fail));
        let garbage = Blob::from_bytes(&mix(salt, round).to_le_bytes())?;
        _ = Call::<()>::named("any", &[(); 0]).module(&garbage).label(&label).await;
        join_all(failing).await;
    }
    Ok(())
}

/// Spawns a small module whose types nest deeply enough to overflow a parser's stack.
#[kiln::task(caps(spawn, write), memory = "64 MiB")]
async fn nest_types(salt: u64) -> Result<()> {
    const COMPONENT_TYPE_SECTION: &[u8] = b"\0asm\x0d\0\x01\0\x07";
    let depth = 20_000 + (salt % 1_000) as usize;
    let types = [&[1][..], &[0x42, 1, 1].repeat(depth), &[0x42, 0]].concat();
    let len = types.len();
    let leb128_len = [len as u8 | 0x80, (len >> 7) as u8 | 0x80, (len >> 14) as u8];
    let module = Blob::from_bytes(&[COMPONENT_TYPE_SECTION, &leb128_len, &types].concat())?;
    Call::named("any", &[(); 0]).module(&module).await
}

/// A result of 4 MB, if all of its blobs were to travel inside it.
#[kiln::task(caps(write, clock), cache, memory = "64 MiB")]
async fn large_result(salt: u64) -> Result<Vec<Blob>> {
    time::sleep(Duration::from_millis(100));
    (0..1_000).map(|index| write(mix(salt, index), INLINE_BYTES)).collect()
}

/// Has one large result reused by many children at once.
#[kiln::task(caps(spawn), grants(write, clock), memory = "256 MiB")]
async fn reuse_large_result(salt: u64) {
    let children = Vec::from_iter((0..200).map(|_| kiln::spawn(large_result(salt))));
    for child in children {
        _ = child.await;
    }
}

#[kiln::task(caps(join, clock), memory = "16 MiB")]
async fn hoard(_index: u32, results: Vec<Task<Vec<Blob>>>) {
    results.into_iter().for_each(|mut result| _ = (&mut result).now_or_never());
    time::sleep(FOR_EVER);
}

/// Has many tasks on one node ask for many large results, and collect none.
#[kiln::task(caps(spawn), grants(write, clock, join), memory = "256 MiB")]
async fn hoard_results(salt: u64, label: String) {
    let results = Vec::from_iter((0..32).map(|it| kiln::spawn(large_result(mix(salt, it)))));
    join_all(results.clone()).await;
    join_all((0..16).map(|index| kiln::spawn(hoard(index, results.clone()).label(&label)))).await;
}

#[kiln::task(memory = "16 MiB")]
async fn echo_text(text: String) -> String {
    text
}

/// Puts arguments and results that are as long as they may be through the log, as fast as it can.
#[kiln::task(caps(spawn), memory = "64 MiB")]
async fn flood_log(salt: u64) {
    let text = |index| format!("{:016x}", mix(salt, index)).repeat(4_000);
    join_all((0..FLOOD_CHILDREN).map(|index| kiln::spawn(echo_text(text(index))).map(drop))).await;
}

#[kiln::task(caps(clock), memory = "128 MiB")]
async fn idle_with_memory(_salt: u64) -> usize {
    let memory = black_box(vec![1_u8; 100 << 20]);
    time::timer(FOR_EVER).await;
    memory.len()
}

/// Fills one node's memory with guests that hold no slot.
#[kiln::task(caps(spawn), grants(clock), memory = "16 MiB")]
async fn take_memory(salt: u64, label: String) {
    let idler = |index| kiln::spawn(idle_with_memory(mix(salt, index)).label(&label));
    join_all((0..20).map(idler)).await;
}

#[kiln::task(caps(write), memory = "64 MiB")]
async fn stored(seed: u64, len_bytes: u64) -> Result<Blob> {
    write(seed, len_bytes)
}

/// Makes many trees that each link to many packs, all of which the catalog must hear of.
#[kiln::task(caps(spawn, write), memory = "256 MiB")]
async fn link_many_packs(salt: u64) -> Result<()> {
    let blobs = (0..1_000).map(|index| kiln::spawn(stored(mix(salt, index), INLINE_BYTES + 1)));
    let blobs = join_all(blobs).await.into_iter().collect::<Result<Vec<_>>>()?;
    for tree in 0..1_500 {
        Tree::from_paths(
            blobs.iter().enumerate().map(|(it, blob)| (format!("{tree}-{it}"), *blob)),
        )?;
    }
    Ok(())
}

/// Stores all that it is let, and keeps that as its result.
#[kiln::task(caps(spawn, write), memory = "16 MiB")]
async fn fill_disks(salt: u64) -> Vec<Blob> {
    let mut kept = Vec::new();
    for len_bytes in [8 << 20, 512 << 10, 32 << 10] {
        while let Ok(blob) = stored(mix(salt, kept.len() as u64), len_bytes).await {
            kept.push(blob);
        }
    }
    kept
}

fn write(seed: u64, len_bytes: u64) -> Result<Blob> {
    Blob::from_bytes(&Content { seed, len_bytes }.bytes())
}
