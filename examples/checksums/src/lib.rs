//! Spawns tasks from another module: the one that `../crc32` builds from C.

use std::collections::BTreeMap;

use kiln::{Blob, Call, Content, Result, Tree};

/// The CRC-32 of each file. A module is a blob, so it comes as an argument like any other.
#[kiln::task(caps(spawn, read))]
async fn checksums(module: Blob, folder: Tree) -> Result<BTreeMap<String, String>> {
    let mut tasks = Vec::new();
    for entry in folder.walk().await? {
        if let Content::File { blob, .. } = entry.content {
            let call = Call::<u32>::named("crc32", &(blob,)).module(&module);
            tasks.push((entry.name, kiln::spawn(call)));
        }
    }
    let mut sums = BTreeMap::new();
    for (path, task) in tasks {
        sums.insert(path, format!("{:08x}", task.await?));
    }
    Ok(sums)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `cargo test` cannot run WebAssembly, so a task of the same name stands in for the C.
    #[kiln::task]
    async fn crc32(file: Blob) -> u32 {
        file.len() as u32
    }

    #[kiln::test]
    async fn each_file_is_listed_by_its_path() -> Result<()> {
        let folder = Tree::from_paths([("a/b", Blob::from_bytes(&[0; 255])?)])?;
        let sums = checksums(Blob::from_bytes(b"")?, folder).await?;
        assert_eq!(sums, [("a/b".into(), "000000ff".into())].into());
        Ok(())
    }
}
