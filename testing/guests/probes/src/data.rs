//! Blobs, trees and published names.

use std::{
    io::{self, Read, Seek, SeekFrom, Write},
    time::Duration,
};

use futures::future::try_join_all;
use kiln::{Blob, BlobWriter, Content, Context, Result, Task, Tree};

#[kiln::task(caps(write))]
pub async fn write_text(text: String) -> Result<Blob> {
    Blob::from_bytes(text.as_bytes())
}

#[kiln::task(caps(read))]
pub async fn read_text(blob: Blob) -> Result<String> {
    Ok(String::from_utf8(blob.bytes().await?)?)
}

/// Streams out a blob whose byte `i` is `i % 251`, in writes of many sizes.
#[kiln::task(caps(write))]
async fn write_pattern(len_bytes: u64) -> Result<Blob> {
    let mut writer = BlobWriter::new()?;
    let mut start = 0;
    for piece_bytes in [1, 1000, 70_000, 5, 1_500_000].into_iter().cycle() {
        let end = len_bytes.min(start + piece_bytes);
        writer.write_all(&(start..end).map(|i| (i % 251) as u8).collect::<Vec<_>>())?;
        start = end;
        if start == len_bytes {
            break;
        }
    }
    writer.finish()
}

#[kiln::task(caps(read))]
async fn read_range(blob: Blob, start: u64, end: u64) -> Result<Vec<u8>> {
    blob.prefetch(start..end);
    blob.read(start..end).await
}

/// The byte at each offset, through one reader.
#[kiln::task(caps(read))]
async fn seek(blob: Blob, offsets: Vec<u64>) -> Result<Vec<Option<u8>>> {
    let mut reader = blob.reader();
    let byte_at = |offset| {
        reader.seek(SeekFrom::Start(offset))?;
        let mut byte = [0];
        Ok((reader.read(&mut byte)? == 1).then_some(byte[0]))
    };
    offsets.into_iter().map(byte_at).collect()
}

/// The sum of the bytes in a range, read as a stream.
#[kiln::task(caps(read))]
pub async fn sum_range(blob: Blob, start: u64, end: u64) -> Result<u64> {
    let (mut reader, mut sum) = (blob.range_reader(start..end), 0);
    loop {
        let piece = io::BufRead::fill_buf(&mut reader)?;
        let len_bytes = piece.len();
        if len_bytes == 0 {
            return Ok(sum);
        }
        sum += piece.iter().map(|&byte| u64::from(byte)).sum::<u64>();
        io::BufRead::consume(&mut reader, len_bytes);
    }
}

/// The sum of a blob's bytes, by one child for each part, with a hint of what it will read.
#[kiln::task(caps(spawn, read))]
async fn sum_parts(blob: Blob, part_bytes: u64) -> Result<u64> {
    let parts = (0..blob.len()).step_by(part_bytes as usize).map(|start| {
        let end = start + part_bytes;
        kiln::spawn(sum_range(blob, start, end).reads(&blob, start..end))
    });
    Ok(try_join_all(parts).await?.into_iter().sum())
}

#[kiln::task(caps(read, write))]
async fn copy(blob: Blob) -> Result<Blob> {
    let mut writer = BlobWriter::new()?;
    io::copy(&mut blob.reader(), &mut writer)?;
    writer.finish()
}

/// Uses an ordinary crate.
#[kiln::task(caps(read, write), cache)]
async fn deflate(blob: Blob) -> Result<Blob> {
    Blob::from_bytes(&miniz_oxide::deflate::compress_to_vec(&blob.bytes().await?, 6))
}

#[kiln::task(caps(read, write))]
async fn inflate(blob: Blob) -> Result<Blob> {
    let bytes = miniz_oxide::inflate::decompress_to_vec(&blob.bytes().await?);
    Blob::from_bytes(&bytes.ok().context("not deflated")?)
}

/// A tree of (path, text). Text that starts with `#!` is executable, and with `->` a symlink.
#[kiln::task(caps(write))]
async fn make_tree(files: Vec<(String, String)>) -> Result<Tree> {
    let content = |text: &str| match text.strip_prefix("->") {
        Some(target) => Ok(Content::Symlink(target.into())),
        None => Blob::from_bytes(text.as_bytes())
            .map(|blob| Content::File { blob, executable: text.starts_with("#!") }),
    };
    let paths = files.iter().map(|(path, text)| Ok((path, content(text)?)));
    Tree::from_paths(paths.collect::<Result<Vec<_>>>()?)
}

/// Every path, marked as `ls -F` does.
#[kiln::task(caps(read))]
async fn list_tree(tree: Tree) -> Result<Vec<String>> {
    let lines = tree.walk().await?.into_iter().map(|entry| match entry.content {
        Content::File { executable: false, .. } => entry.name,
        Content::File { executable: true, .. } => entry.name + "*",
        Content::Folder(_) => entry.name + "/",
        Content::Symlink(target) => format!("{} -> {target}", entry.name),
    });
    Ok(lines.collect())
}

/// How many files a tree has, at any depth.
#[kiln::task(caps(read))]
async fn count_files(tree: Tree) -> Result<u64> {
    Ok(tree.files().await?.count() as u64)
}

/// Reads every `step`th file of a tree, one at a time and in order. Gives the sum of their bytes.
#[kiln::task(caps(read))]
async fn sum_files(tree: Tree, step: usize) -> Result<u64> {
    let mut sum = 0;
    for file in tree.files().await?.step_by(step) {
        sum += byte_sum(&file.bytes().await?);
    }
    Ok(sum)
}

/// Reads the files at these paths all at once. Gives the sum of their bytes.
#[kiln::task(caps(read))]
async fn sum_at_once(tree: Tree, paths: Vec<String>) -> Result<u64> {
    let sum =
        async |path: &String| Result::<_>::Ok(byte_sum(&tree.file(path).await?.bytes().await?));
    Ok(try_join_all(paths.iter().map(sum)).await?.into_iter().sum())
}

/// Joins `count` results of `len_bytes` or a little more, stays for `wait_ms`, and reads them if it is to.
#[kiln::task(caps(spawn, read, clock), grants(write))]
async fn join_results(count: u64, len_bytes: u64, wait_ms: u64, reads: bool) -> Result<u64> {
    let children = (0..count).map(|number| kiln::spawn(write_pattern(len_bytes + number)));
    let (results, mut read_bytes) = (try_join_all(children).await?, 0);
    kiln::time::sleep(Duration::from_millis(wait_ms));
    for result in results.iter().filter(|_| reads) {
        read_bytes += result.bytes().await?.len() as u64;
    }
    Ok(read_bytes)
}

fn byte_sum(bytes: &[u8]) -> u64 {
    bytes.iter().map(|&byte| u64::from(byte)).sum()
}

/// Finds a file, and has a child read it.
#[kiln::task(caps(spawn, read))]
async fn read_file(tree: Tree, path: String) -> Result<String> {
    read_text(tree.file(&path).await?).await
}

#[kiln::task(caps(write, publish))]
pub async fn publish_text(name: String, text: String) -> Result<Blob> {
    let blob = Blob::from_bytes(text.as_bytes())?;
    kiln::publish(&name, &blob)?;
    Ok(blob)
}

#[kiln::task(caps(publish))]
async fn publish_tree(name: String, tree: Tree) -> Result<()> {
    kiln::publish(&name, &tree)
}

#[kiln::task(caps(publish))]
async fn publish_under_each(names: Vec<String>, tree: Tree) -> Result<()> {
    names.iter().try_for_each(|name| kiln::publish(name, &tree))
}

/// Publishes two folders that each count 2 to the power `doublings` bytes, and take almost none.
#[kiln::task(caps(read, write, publish))]
async fn publish_repeating(doublings: u32) -> Result<()> {
    for name in ["x", "y"] {
        let mut tree = Tree::from_paths([("file", Blob::from_bytes(name.as_bytes())?)])?;
        for _ in 0..doublings {
            tree = Tree::from_paths([("a", tree), ("b", tree)])?;
        }
        kiln::publish(name, &tree)?;
    }
    Ok(())
}

#[kiln::task(caps(write, publish))]
async fn publish_then_fail(name: String) -> Result<()> {
    kiln::publish(&name, &Blob::from_bytes(b"never seen")?)?;
    kiln::bail!("failed after publishing")
}

#[kiln::task(caps(read, write), cache)]
async fn shout(source: Blob) -> Result<Blob> {
    Blob::from_bytes(&source.bytes().await?.to_ascii_uppercase())
}

#[kiln::task(caps(read, write), cache)]
async fn link(parts: Vec<Blob>) -> Result<Blob> {
    let mut writer = BlobWriter::new()?;
    for part in parts {
        io::copy(&mut part.reader(), &mut writer)?;
    }
    writer.finish()
}

/// Publishes all the files, in capitals, as `game.pak`.
#[kiln::task(caps(spawn, read, write, publish))]
async fn release(snapshot: Tree) -> Result<Blob> {
    let sources = snapshot.files().await?;
    let jobs = sources.map(|source| kiln::spawn(shout(source)));
    let game = kiln::spawn(link(try_join_all(jobs).await?)).await?;
    kiln::publish("game.pak", &game)?;
    Ok(game)
}

/// Has one child publish `kept` and another publish `lost` and fail. Then fails itself, if asked to.
#[kiln::task(caps(spawn), grants(write, publish))]
async fn publish_below(then_fail: bool) -> Result<()> {
    publish_text("kept".into(), "seen".into()).await?;
    let _ = publish_then_fail("lost".into()).await;
    if then_fail {
        kiln::bail!("failed after a child published");
    }
    Ok(())
}

/// Streams a blob in and looks at none of it. Gives its length.
#[kiln::task(caps(read))]
async fn skim(blob: Blob) -> Result<u64> {
    let mut reader = blob.reader();
    while let len_bytes @ 1.. = io::BufRead::fill_buf(&mut reader)?.len() {
        io::BufRead::consume(&mut reader, len_bytes);
    }
    Ok(reader.stream_position()?)
}

#[kiln::task(caps(join))]
async fn pass_on(task: Task<u64>) -> Result<u64> {
    task.await
}

/// Writes an argument for each child, too large to ride in the log, and has a sibling join that
/// child. One more is cancelled as soon as it is spawned. Gives the sums, and whether it was.
#[kiln::task(caps(spawn, write), grants(read, clock))]
async fn hand_out(count: u64) -> Result<(Vec<u64>, bool)> {
    let hand = |n| {
        let blob = Blob::from_bytes(&vec![1; 5_000 + n as usize])?;
        Ok(kiln::spawn(pass_on(kiln::spawn(sum_range(blob, 0, blob.len())))))
    };
    let sums = (0..count).map(hand).collect::<Result<Vec<_>>>()?;
    let unwanted = kiln::spawn(keep(Blob::from_bytes(&[2; 5_000])?));
    unwanted.cancel();
    let was_cancelled = unwanted.await.is_err_and(|error| error.kind().code() == "cancelled");
    Ok((try_join_all(sums).await?, was_cancelled))
}

#[kiln::task(caps(clock))]
async fn keep(_blob: Blob) {
    kiln::time::sleep(Duration::from_secs(3_600));
}
