//! Counts the words in a folder, with one task for each file.
//!
//! This crate is the pipeline, which decides what runs. The costly work is in the crate `counting`.
//!
//! - `cargo test` runs the tasks here, natively.
//! - `kiln run . report texts` runs them on a cluster, and writes `kiln-out/report.txt`.

use kiln::{Blob, Content, Result, Tree};

/// Publishes each file's count, and returns the total.
#[kiln::task(caps(spawn, read, write, publish))]
async fn report(folder: Tree) -> Result<usize> {
    let mut counts = Vec::new();
    for entry in folder.walk().await? {
        if let Content::File { blob, .. } = entry.content {
            // Each starts at once, somewhere on the cluster.
            counts.push((entry.name, kiln::spawn(counting::count_words(blob))));
        }
    }
    let (mut lines, mut total) = (String::new(), 0);
    for (path, count) in counts {
        let count = count.await?;
        lines += &format!("{count} {path}\n");
        total += count;
    }
    kiln::publish("report.txt", &Blob::from_bytes(lines.as_bytes())?)?;
    Ok(total)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[kiln::test]
    async fn the_total_covers_every_file() -> Result<()> {
        let (short, long) = (Blob::from_bytes(b"one")?, Blob::from_bytes(b"two three")?);
        let folder = Tree::from_paths([("short.txt", short), ("inner/long.txt", long)])?;
        assert_eq!(report(folder).await?, 3);
        Ok(())
    }
}
