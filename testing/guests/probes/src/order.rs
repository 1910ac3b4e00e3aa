//! Builds whose tasks are all given one object: a tree and a path, as compiles are, or an archive.

use std::time::Duration;

use futures::future::try_join_all;
use kiln::{Blob, Result, Tree, time};

/// Spawns a task for each file, in order of name.
#[kiln::task(caps(spawn, read), grants(clock))]
async fn sleep_for_each(tree: Tree, flag: String) -> Result<()> {
    let paths = tree.entries().await?.into_iter().map(|entry| format!("/src/{}", entry.name));
    try_join_all(paths.map(|path| kiln::spawn(sleep_for(flag.clone(), path, tree)))).await?;
    Ok(())
}

/// Holds its slot for as many milliseconds as its file says.
#[kiln::task(caps(read, clock))]
async fn sleep_for(_flag: String, path: String, tree: Tree) -> Result<()> {
    let bytes = tree.file(path.trim_start_matches("/src/")).await?.bytes().await?;
    time::sleep(Duration::from_millis(String::from_utf8_lossy(&bytes).trim().parse()?));
    Ok(())
}

/// Spawns a task for each member of an archive, and does not say what any will read. The last member
/// is 2 MB long, and the others are 200 KB.
#[kiln::task(caps(spawn, read), grants(clock))]
async fn unpack_each(archive: Blob, count: u64) -> Result<()> {
    let len_bytes = |number| if number == count { 2_000_000 } else { 200_000 };
    let members = (1..=count).map(|number| unpack(archive, number, number + len_bytes(number)));
    try_join_all(members.map(kiln::spawn)).await?;
    Ok(())
}

#[kiln::task(caps(read, clock))]
async fn unpack(archive: Blob, start: u64, end: u64) -> Result<()> {
    std::io::copy(&mut archive.range_reader(start..end), &mut std::io::sink())?;
    time::sleep(Duration::from_millis(50));
    Ok(())
}
