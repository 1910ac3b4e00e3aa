//! The tasks of a recorded cluster. `make_cluster.py` builds them with the SDK of the release that it records.

use std::time::Duration;

use kiln::{Blob, Result, Tree};

/// Its result is too large to be inline, so it is in a pack.
#[kiln::task(caps(read, write, log), cache)]
async fn shout(folder: Tree, path: String) -> Result<Blob> {
    kiln::log!("shouting {path}");
    let text = folder.file(&path).await?.bytes().await?;
    Blob::from_bytes(&text.to_ascii_uppercase())
}

/// Shouts each of `paths`, waits until its last child is cancelled if `waits`, and publishes all that.
#[kiln::task(caps(spawn, read, write, publish, log, clock))]
async fn report(folder: Tree, paths: Vec<String>, waits: bool) -> Result<Blob> {
    let mut parts = Vec::new();
    for path in paths {
        parts.push(kiln::spawn(shout(folder.clone(), path)).await?);
    }
    if waits {
        _ = kiln::spawn(forever()).await;
    }
    let mut all = Vec::new();
    for part in parts {
        all.extend_from_slice(&part.bytes().await?);
    }
    // A log this long is in a pack too.
    kiln::log!("{}reported", "really ".repeat(1000));
    let blob = Blob::from_bytes(&all)?;
    kiln::publish("report.txt", &blob)?;
    Ok(blob)
}

#[kiln::task(caps(clock))]
async fn forever() {
    kiln::time::timer(Duration::from_secs(1_000_000)).await;
}

#[kiln::task]
async fn fail() {
    panic!("as it should");
}

/// Makes its shard's log long enough for a snapshot, with bytes that compress well.
#[kiln::task(caps(spawn))]
async fn ballast(count: u32) -> Result<()> {
    for child in Vec::from_iter((0..count).map(|index| kiln::spawn(weigh(index, "a".repeat(60_000))))) {
        child.await?;
    }
    Ok(())
}

#[kiln::task]
async fn weigh(_index: u32, _text: String) {}
