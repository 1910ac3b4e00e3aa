//! Results that refer to what other tasks wrote.

use futures::future::try_join_all;
use kiln::{Blob, Result, Task, Tree, time};

/// Bytes that neither compress nor repeat.
#[kiln::task(caps(write))]
pub async fn write_noise(seed: u64, len_bytes: usize) -> Result<Blob> {
    noise(seed, len_bytes)
}

#[kiln::task(caps(write), cache)]
async fn reusable_noise(seed: u64, len_bytes: usize) -> Result<Blob> {
    noise(seed, len_bytes)
}

/// Joins a reusable blob, passes the gate, and only then reads it.
#[kiln::task(caps(spawn, read), grants(write))]
async fn read_noise_late() -> Result<usize> {
    let part = reusable_noise(1, 1_600_000).await?;
    pass_gate().await?;
    Ok(part.bytes().await?.len())
}

/// Joins `width` reusable blobs, and keeps none.
#[kiln::task(caps(spawn), grants(write))]
async fn count_noise(width: u64, len_bytes: usize) -> Result<usize> {
    let parts = (0..width).map(|seed| kiln::spawn(reusable_noise(seed, len_bytes)));
    Ok(futures::future::try_join_all(parts).await?.len())
}

fn noise(seed: u64, len_bytes: usize) -> Result<Blob> {
    let mut state = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1;
    let words = std::iter::repeat_with(|| {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        state.to_le_bytes()
    });
    Blob::from_bytes(&words.take(len_bytes / 8).collect::<Vec<_>>().concat())
}

/// Logs and publishes, and gives 1.6 MB that differ on each run unless it `is_repeatable`.
#[kiln::task(caps(write, clock, log, publish))]
async fn make_part(is_repeatable: bool) -> Result<Blob> {
    let now = time::monotonic().as_nanos() as u64;
    kiln::log!("making the part");
    kiln::publish(&format!("made-at-{now}"), &Blob::from_bytes(b"")?)?;
    let mut writer = kiln::BlobWriter::new()?;
    let numbers = (0..200_000).map(|at| if is_repeatable { at } else { at + now });
    std::io::Write::write_all(
        &mut writer,
        &numbers.flat_map(u64::to_le_bytes).collect::<Vec<_>>(),
    )?;
    writer.finish()
}

/// Gives a tree of its own, with a child's blob in it at `part`.
#[kiln::task(caps(spawn, write), grants(clock, log, publish))]
async fn wrap_part(is_repeatable: bool) -> Result<Tree> {
    Tree::from_paths([("part", make_part(is_repeatable).await?)])
}

/// Stands still until a node labelled `gate` runs a task.
async fn pass_gate() -> Result<()> {
    kiln::spawn(crate::nothing().label("gate")).await
}

/// Has a child make a blob, passes the gate, and gives the blob in a tree, at `part`.
#[kiln::task(caps(spawn, write), grants(clock, log, publish))]
async fn relay_part(is_repeatable: bool) -> Result<Tree> {
    let part = make_part(is_repeatable).await?;
    pass_gate().await?;
    Tree::from_paths([("part", part)])
}

/// Publishes a child's blob as `part`.
#[kiln::task(caps(spawn, publish), grants(write, clock, log))]
async fn publish_part(is_repeatable: bool) -> Result<()> {
    kiln::publish("part", &make_part(is_repeatable).await?)
}

/// Has a child publish a blob, and passes the gate. Its own result refers to nothing.
#[kiln::task(caps(spawn), grants(write, clock, log, publish))]
async fn have_part_published(is_repeatable: bool) -> Result<()> {
    publish_part(is_repeatable).await?;
    pass_gate().await
}

/// Publishes a megabyte as `part`, and returns nothing.
#[kiln::task(caps(write, publish))]
async fn publish_zeros() -> Result<()> {
    kiln::publish("part", &Blob::from_bytes(&vec![0; 1 << 20])?)
}

/// Has a child publish a blob that it wrote itself, and passes the gate.
#[kiln::task(caps(spawn), grants(write, publish))]
async fn have_zeros_published() -> Result<()> {
    publish_zeros().await?;
    pass_gate().await
}

/// Has a child wrap a grandchild's blob, passes the gate, and reads the blob. Gives its length.
#[kiln::task(caps(spawn, read), grants(write, clock, log, publish))]
async fn read_wrapped_part() -> Result<usize> {
    let tree = wrap_part(true).await?;
    pass_gate().await?;
    Ok(tree.file("part").await?.bytes().await?.len())
}

/// Passes the gate, and gives its argument back.
#[kiln::task(caps(spawn))]
async fn relay_argument(blob: Blob) -> Result<Blob> {
    pass_gate().await.map(|()| blob)
}

/// A tree of `count` children's blobs.
#[kiln::task(caps(spawn, write))]
async fn gather_noise(seed: u64, count: u64) -> Result<Tree> {
    let children = (0..count).map(|at| kiln::spawn(write_noise(seed + at, 8_000)));
    let blobs = try_join_all(children).await?.into_iter().enumerate();
    Tree::from_paths(blobs.map(|(at, blob)| (at.to_string(), blob)))
}

/// Has four children gather blobs, leaves them at risk for a second or until it has passed the gate,
/// and reads them all. Gives their total length.
#[kiln::task(caps(spawn, read, clock), grants(write))]
async fn read_gathered(seed: u64, count: u64, is_gated: bool) -> Result<usize> {
    let children = (0..4).map(|at| kiln::spawn(gather_noise(seed + at * count, count)));
    let (trees, mut len_bytes) = (try_join_all(children).await?, 0);
    match is_gated {
        true => pass_gate().await?,
        false => time::timer(std::time::Duration::from_secs(1)).await,
    }
    for tree in trees {
        for blob in tree.files().await? {
            len_bytes += blob.bytes().await?.len();
        }
    }
    Ok(len_bytes)
}

/// Publishes a tree of `part` as `tree`, and gives noise.
#[kiln::task(caps(write, publish))]
async fn publish_and_write(part: Blob, len_bytes: usize) -> Result<Blob> {
    kiln::publish("tree", &Tree::from_paths([("part", part)])?)?;
    noise(1, len_bytes)
}

/// Gives a tree of `part`.
#[kiln::task(caps(write))]
async fn wrap_argument(part: Blob) -> Result<Tree> {
    Tree::from_paths([("part", part)])
}

/// Has a child wrap the file `part` of `tree`.
#[kiln::task(caps(spawn, read), grants(write))]
async fn have_file_wrapped(tree: Tree) -> Result<()> {
    kiln::spawn(wrap_argument(tree.file("part").await?)).await.map(drop)
}

/// Writes a blob for each child as it spawns them, and gives a tree with a blob of its own at `part`.
#[kiln::task(caps(spawn, write))]
async fn scatter(count: u64) -> Result<Tree> {
    let spawn = |at| {
        // This is about as slow as a disk, so no two runs send their children in the same batches.
        (0..1_000_000).for_each(|turn| _ = std::hint::black_box(turn));
        Ok(kiln::spawn(ignore_argument(noise(at, 8_000)?)))
    };
    try_join_all((0..count).map(spawn).collect::<Result<Vec<_>>>()?).await?;
    Tree::from_paths([("part", noise(count, 80_000)?)])
}

#[kiln::task]
async fn ignore_argument(_part: Blob) {}

/// Has a child wrap a blob of its own, and gives that tree in another, at `inner`.
#[kiln::task(caps(spawn, write))]
async fn wrap_twice() -> Result<Tree> {
    Tree::from_paths([("inner", wrap_argument(noise(1, 80_000)?).await?)])
}

/// Gives a tree of its own to a child, and gives what that has read from it at `part`.
#[kiln::task(caps(spawn, write, read))]
async fn have_tree_copied() -> Result<Tree> {
    let copy = copy_part(Tree::from_paths([("deep/part", noise(1, 80_000)?)])?).await?;
    Tree::from_paths([("part", Blob::from_bytes(&copy.bytes().await?)?)])
}

#[kiln::task(caps(write, read))]
async fn copy_part(tree: Tree) -> Result<Blob> {
    let bytes = tree.file("deep/part").await?.bytes().await?;
    Blob::from_bytes(&Vec::from_iter(bytes.iter().rev().copied()))
}

/// Gives a child the handle of another, which it leaves unfinished, and wraps the first one's blob.
#[kiln::task(caps(spawn, write), grants(clock, join))]
async fn wrap_in_time() -> Result<Tree> {
    let part = write_before(kiln::spawn(deadline())).await?;
    Tree::from_paths([("part", part)])
}

#[kiln::task(caps(clock))]
async fn deadline() {
    time::timer(std::time::Duration::from_secs(3600)).await
}

#[kiln::task(caps(join, write))]
async fn write_before(_deadline: kiln::Task<()>) -> Result<Blob> {
    noise(1, 80_000)
}

/// Has the task called `maker` make a tree, passes the gate, and gives it in another, at `made`.
#[kiln::task(caps(spawn, write), grants(read, clock, join, publish))]
async fn relay_made(maker: String) -> Result<Tree> {
    let made = match maker.as_str() {
        "scatter" => scatter(300).await?,
        "take_turns" => take_turns(100).await?,
        "nest" => nest().await?,
        "gather_small" => gather_small().await?,
        "publish_small" => publish_small().await?,
        "wrap_twice" => wrap_twice().await?,
        "wrap_in_time" => wrap_in_time().await?,
        "give_and_return" => give_and_return().await?,
        _ => have_tree_copied().await?,
    };
    pass_gate().await?;
    Tree::from_paths([("made", made)])
}

/// Gives a blob to one child after another, and then gives the part in a tree.
#[kiln::task(caps(spawn, write))]
async fn take_turns(count: u64) -> Result<Tree> {
    for turn in 0..count {
        ignore_argument(noise(turn, 8_000)?).await?;
    }
    Tree::from_paths([("part", noise(count, 1_600_000)?)])
}

/// Reads what its parent wrote, writes for its child, and reads what that gives.
#[kiln::task(caps(spawn, write, read))]
async fn pass_down(given: Blob, depth: u32) -> Result<Blob> {
    let changed = async |blob: Blob| {
        Blob::from_bytes(&Vec::from_iter(blob.bytes().await?.iter().map(|it| it.wrapping_add(3))))
    };
    let own = changed(given).await?;
    changed(if depth == 0 { own } else { kiln::spawn(pass_down(own, depth - 1)).await? }).await
}

#[kiln::task(caps(spawn, write, read))]
async fn nest() -> Result<Tree> {
    Tree::from_paths([("part", pass_down(noise(1, 8_000)?, 20).await?)])
}

/// Gathers more small blobs than its handles may hold. It joins them in another order on each run.
#[kiln::task(caps(spawn, write, clock), memory = "16 MiB")]
async fn gather_small() -> Result<Tree> {
    Tree::from_paths(small_in_any_order().await?)
}

/// Publishes those blobs, always in the same order, and gives something else.
#[kiln::task(caps(spawn, write, clock, publish), memory = "16 MiB")]
async fn publish_small() -> Result<Tree> {
    let blobs = std::collections::BTreeMap::from_iter(small_in_any_order().await?);
    blobs.iter().try_for_each(|(name, blob)| kiln::publish(name, blob))?;
    Tree::from_paths([("part", noise(0, 1_600_000)?)])
}

async fn small_in_any_order() -> Result<Vec<(String, Blob)>> {
    let children = Vec::from_iter((0..1000).map(|at| kiln::spawn(write_noise(at, 4_000))));
    let (first, mut blobs) = (time::monotonic().as_micros() as usize % 1000, Vec::new());
    for at in (first..1000).chain(0..first) {
        blobs.push((at.to_string(), children[at].clone().await?));
    }
    Ok(blobs)
}

/// Makes 8 MB of small blobs, logs too much for the ledger, and gives nothing.
#[kiln::task(caps(write, log), memory = "24 MiB")]
async fn make_small_and_log() -> Result<()> {
    (0..2000).try_for_each(|at| noise(at, 4_000).map(drop))?;
    kiln::log!("{}", "x".repeat(3000));
    kiln::log!("{}", "y".repeat(3000));
    Ok(())
}

/// Gives a blob to a child, and waits for that. Then it gives the blob in a tree, at `part`.
#[kiln::task(caps(spawn, write), grants(clock))]
async fn give_and_return() -> Result<Tree> {
    let part = noise(1, 1_600_000)?;
    keep_gift(part).await?;
    Tree::from_paths([("part", part)])
}

/// Takes long enough for a test to restart its parent meanwhile.
#[kiln::task(caps(clock))]
async fn keep_gift(_part: Blob) {
    time::timer(std::time::Duration::from_secs(15)).await;
}

/// Gives each of `count` children a megabyte of its own, and passes the gate. Unless it `is_repeatable`,
/// those differ in each try, and it then fails, so that it can be retried.
#[kiln::task(caps(spawn, write, clock), grants(read))]
async fn deal_noise(count: u64, is_repeatable: bool) -> Result<usize> {
    let now = std::time::UNIX_EPOCH.elapsed()?.as_micros() as u64 * count;
    let (first, mut sums) = (if is_repeatable { 0 } else { now }, Vec::new());
    for seed in first..first + count {
        sums.push(kiln::spawn(crate::data::sum_range(noise(seed, 1_000_000)?, 0, 1_000_000)));
    }
    let count = try_join_all(sums).await?.len();
    pass_gate().await?;
    if is_repeatable { Ok(count) } else { Err(kiln::Error::msg(format!("dealt {count}"))) }
}

/// Logs two megabytes.
#[kiln::task(caps(log), logs = "4 MiB")]
async fn say_much() {
    (0..2000).for_each(|number| kiln::log!("{number:01000}"));
}

#[kiln::task(caps(write), cache)]
async fn cached_noise(len_bytes: usize) -> Result<Blob> {
    noise(1, len_bytes)
}

/// Has two cached blobs made, of which the small one needs no store, and a part that differs on each
/// run. It passes the gate and reads the part.
#[kiln::task(caps(spawn, read, write), grants(clock, log, publish))]
async fn mix_parts() -> Result<Tree> {
    let (small, large) = (cached_noise(8).await?, cached_noise(1_000_000).await?);
    use_up(large).await?;
    let part = make_part(false).await?;
    pass_gate().await?;
    part.bytes().await?;
    Tree::from_paths([("small", small), ("large", large), ("part", part)])
}

/// A result that this has been given is computed again only once some task misses it.
#[kiln::task]
async fn use_up(_blob: Blob) {}

/// Takes a second, and gives other bytes on each run.
#[kiln::task(caps(write, clock))]
async fn slow_part(_number: u8) -> Result<Blob> {
    time::sleep(std::time::Duration::from_secs(1));
    noise(std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0), 400_000)
}

/// Its result names the blobs of two writers.
#[kiln::task(caps(spawn, clock), grants(write), cache)]
async fn two_parts() -> Result<Vec<Blob>> {
    time::sleep(std::time::Duration::from_secs(1));
    try_join_all((0..2).map(|number| kiln::spawn(slow_part(number)))).await
}

#[kiln::task(caps(join, read))]
async fn read_part(number: usize, parts: Task<Vec<Blob>>) -> Result<usize> {
    Ok(parts.await?[number].bytes().await?.len())
}

/// Unless it has no `readers`, it passes the gate and then has each of them read one of two parts.
#[kiln::task(caps(spawn), grants(read, write, clock))]
async fn read_two_parts(readers: usize) -> Result<Vec<usize>> {
    let parts = kiln::spawn(two_parts());
    parts.clone().await?;
    if readers > 0 {
        pass_gate().await?;
    }
    try_join_all((0..readers).map(|number| kiln::spawn(read_part(number, parts.clone())))).await
}

/// Has children make `count` blobs of 4 kB, which the ledger keeps itself.
#[kiln::task(caps(spawn), grants(write))]
async fn count_small(count: u64) -> Result<usize> {
    Ok(try_join_all((0..count).map(|at| kiln::spawn(write_noise(at, 4_000)))).await?.len())
}
