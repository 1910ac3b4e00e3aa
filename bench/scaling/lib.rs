//! Jobs whose cost has grown faster than their work. Each takes a count, and gives it back if all went well.

use std::{collections::BTreeMap, time::Duration};

use kiln::{Blob, Content, ErrorKind, Result, Tree, time};

const FILE_BYTES: u64 = 5000;

/// A file that differs for each `number`, and is too large to travel inline.
fn file(number: u64) -> Result<Blob> {
    Blob::from_bytes(&number.to_le_bytes().repeat(FILE_BYTES as usize / 8))
}

async fn contents(tree: Tree) -> Result<BTreeMap<String, Content>> {
    Ok(tree.entries().await?.into_iter().map(|it| (it.name, it.content)).collect())
}

#[kiln::task(caps(read, write), memory = "32 MiB")]
async fn add(tree: Tree, number: u64) -> Result<Tree> {
    let (mut top, folder) = (contents(tree).await?, format!("d{}", number / 50));
    let mut files = match top.get(&folder) {
        Some(&Content::Folder(it)) => contents(it).await?,
        _ => BTreeMap::new(),
    };
    files.insert(format!("f{number}"), file(number)?.into());
    top.insert(folder, Tree::from_paths(files)?.into());
    Tree::from_paths(top)
}

/// Tasks in turn add one file each to a tree.
#[kiln::task(caps(spawn, write), grants(read))]
async fn grow(count: u64) -> Result<u64> {
    let mut tree = Tree::from_paths(Vec::<(String, Blob)>::new())?;
    for number in 0..count {
        tree = add(tree, number).await?;
    }
    Ok(tree.size_bytes() / FILE_BYTES)
}

/// Each task waits for one child.
#[kiln::task(caps(spawn), memory = "16 MiB")]
async fn deep(count: u64) -> Result<u64> {
    Ok(if count == 0 { 0 } else { deep(count - 1).await? + 1 })
}

#[kiln::task(caps(write), memory = "16 MiB")]
async fn make_file(number: u64) -> Result<Blob> {
    file(number)
}

#[kiln::task(caps(spawn, write))]
async fn gathered(count: u64) -> Result<Tree> {
    let mut files = Vec::new();
    for task in Vec::from_iter((0..count).map(|it| kiln::spawn(make_file(count << 32 | it)))) {
        files.push((format!("f{}", files.len()), task.await?));
    }
    Tree::from_paths(files)
}

/// One parent makes a tree of all its children's files.
#[kiln::task(caps(spawn), grants(write))]
async fn gather(count: u64) -> Result<u64> {
    Ok(gathered(count).await?.size_bytes() / FILE_BYTES)
}

#[kiln::task(caps(spawn, write), memory = "16 MiB")]
async fn nested(count: u64) -> Result<Tree> {
    let mut items = vec![("file".to_owned(), Content::from(file(count)?))];
    if count > 1 {
        items.push(("inner".into(), nested(count - 1).await?.into()));
    }
    Tree::from_paths(items)
}

/// Each task wraps its child's tree in its own.
#[kiln::task(caps(spawn), grants(write))]
async fn nest(count: u64) -> Result<u64> {
    Ok(nested(count).await?.size_bytes() / FILE_BYTES)
}

#[kiln::task(caps(clock))]
async fn hold_a_slot(_number: u64) {
    time::sleep(Duration::from_secs(600));
}

/// A parent cancels its children one by one, while they fill the farm.
#[kiln::task(caps(spawn, clock))]
async fn cancel(count: u64) -> Result<u64> {
    let tasks = Vec::from_iter((0..count).map(|it| kiln::spawn(hold_a_slot(it))));
    time::timer(Duration::from_millis(500)).await;
    tasks.iter().for_each(kiln::Task::cancel);
    let mut cancelled_count = 0;
    for task in tasks {
        let is_cancelled = task.await.is_err_and(|it| it.kind() == ErrorKind::Cancelled);
        cancelled_count += u64::from(is_cancelled);
    }
    Ok(cancelled_count)
}
