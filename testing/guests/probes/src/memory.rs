//! Tasks that keep within their own limits, and together would take more memory than a node has.

use std::{hint::black_box, time::Duration};

use futures::{FutureExt, future::try_join_all};
use kiln::{Blob, Result, Task, time};

fn allocate(size_mib: usize) -> Vec<u8> {
    black_box(vec![1; size_mib << 20])
}

/// Holds its memory, and no slot, for a second.
#[kiln::task(caps(clock), memory = "128 MiB")]
async fn idle_with(index: u32, size_mib: usize) -> u32 {
    let memory = allocate(size_mib);
    time::timer(Duration::from_secs(1)).await;
    index * u32::from(memory[0])
}

#[kiln::task(caps(spawn), grants(clock), memory = "16 MiB")]
async fn idle_many(count: u32, size_mib: usize) -> Result<u32> {
    let children = (0..count).map(|index| kiln::spawn(idle_with(index, size_mib)));
    Ok(try_join_all(children).await?.into_iter().sum())
}

#[kiln::task(caps(join), memory = "128 MiB")]
async fn use_hint(hint: Task<(u64, u64)>, size_mib: usize) -> bool {
    let memory = allocate(size_mib);
    hint.await.is_err() && memory[0] == 1
}

/// Each time that it starts again, the child that it cancels has a new id, and so has the other.
#[kiln::task(caps(spawn), grants(clock), memory = "128 MiB")]
async fn cancel_hint(size_mib: usize) -> Result<bool> {
    let memory = allocate(size_mib);
    let hint = kiln::spawn(crate::clocks::timer(600_000).memory_bytes(16 << 20));
    let work = kiln::spawn(use_hint(hint.clone(), size_mib));
    hint.cancel();
    Ok(work.await? && memory[0] == 1)
}

/// Its result would take 4 MB, if all of these blobs travelled inside their handles.
#[kiln::task(caps(write), memory = "32 MiB")]
async fn small_blobs(index: u32) -> Result<Vec<Blob>> {
    (0..1000u32).map(|i| Blob::from_bytes(&(index << 16 | i).to_le_bytes().repeat(1024))).collect()
}

/// Asks for results, and never takes them.
#[kiln::task(caps(join, clock), memory = "16 MiB")]
async fn ignore_results(index: u32, inputs: Vec<Task<Vec<Blob>>>) -> u32 {
    ignore(index, inputs)
}

#[kiln::task(caps(join, clock), memory = "16 MiB")]
async fn ignore_texts(index: u32, inputs: Vec<Task<String>>) -> u32 {
    ignore(index, inputs)
}

fn ignore<T>(index: u32, inputs: Vec<Task<T>>) -> u32
where
    Task<T>: Future + Unpin,
{
    time::sleep(Duration::from_millis(200) * index);
    inputs.into_iter().for_each(|mut input| drop((&mut input).now_or_never()));
    time::sleep(Duration::from_secs(3));
    index
}

#[kiln::task(caps(spawn), grants(write, clock), memory = "128 MiB")]
async fn hoard_results(result_count: u32, hoarder_count: u32) -> Result<usize> {
    let inputs = Vec::from_iter((0..result_count).map(|index| kiln::spawn(small_blobs(index))));
    try_join_all(inputs.clone()).await?;
    let hoarders =
        (0..hoarder_count).map(|index| kiln::spawn(ignore_results(index, inputs.clone())));
    Ok(try_join_all(hoarders).await?.len())
}

/// Its result is as long as a result may be.
#[kiln::task(memory = "16 MiB")]
async fn long_text(index: u32) -> String {
    format!("{index:08}").repeat(8_000)
}

#[kiln::task(caps(spawn), grants(clock), memory = "128 MiB")]
async fn hoard_texts(result_count: u32, hoarder_count: u32) -> Result<usize> {
    let inputs = Vec::from_iter((0..result_count).map(|index| kiln::spawn(long_text(index))));
    for input in inputs.clone() {
        input.await?;
    }
    let hoarders = (0..hoarder_count).map(|index| kiln::spawn(ignore_texts(index, inputs.clone())));
    Ok(try_join_all(hoarders).await?.len())
}

#[kiln::task(caps(write))]
async fn small_files(first: u32, count: u32) -> Result<Vec<Blob>> {
    (first..first + count).map(|it| Blob::from_bytes(&it.to_le_bytes().repeat(1000))).collect()
}

/// Holds 16 MB of blobs that it has made and as much that it has joined, each small enough to travel
/// in its handle. Then it reads them all, and passes on the last.
#[kiln::task(caps(spawn, read, write), memory = "16 MiB")]
async fn hold_small_files() -> Result<(kiln::Tree, Blob)> {
    let made = (0..4000u32).map(|it| Blob::from_bytes(&it.to_le_bytes().repeat(1000)));
    let mut blobs = made.collect::<Result<Vec<_>>>()?;
    let children = (400..800).map(|child| kiln::spawn(small_files(10 * child, 10)));
    blobs.extend(try_join_all(children).await?.concat());
    for (blob, number) in blobs.iter().zip(0u32..) {
        assert_eq!(blob.bytes().await?, number.to_le_bytes().repeat(1000));
    }
    let last = blobs[blobs.len() - 1];
    assert_eq!(header(last).await?, 7999);
    let named = blobs.into_iter().enumerate().map(|(number, blob)| (number.to_string(), blob));
    Ok((kiln::Tree::from_paths(named)?, last))
}

#[kiln::task(caps(read), cache)]
async fn header(blob: Blob) -> Result<u32> {
    let mut bytes = [0; 4];
    std::io::Read::read_exact(&mut blob.reader(), &mut bytes)?;
    Ok(u32::from_le_bytes(bytes))
}
