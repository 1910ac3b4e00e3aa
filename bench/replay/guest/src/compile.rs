//! Opens a source file and all that it includes, as a compiler does: one file at a time, learning
//! each name only from the file before.

use std::collections::HashSet;

use blake3::Hasher;
use kiln::{Blob, Content, Result, Tree};
use kiln_replay_plan::Compile;

/// Adds the hash of each file that is opened, depth first.
pub async fn open_all(hasher: &mut Hasher, tree: Tree, unit: &Compile) -> Result<()> {
    // The names that open files have yet to go through, with the next one last.
    let mut pending = open(hasher, tree.file(&unit.path).await?).await?;
    let search = Vec::from_iter(unit.search.iter().map(String::as_str).filter(|it| is_path(it)));
    let mut met = HashSet::new();
    while let Some(name) = pending.pop() {
        if met.contains(&name) || !is_path(&name) {
            continue;
        }
        if let Some(file) = find(tree, &search, &name).await? {
            pending.extend(open(hasher, file).await?);
        }
        met.insert(name);
    }
    Ok(())
}

/// Returns the names that the file includes, last first.
async fn open(hasher: &mut Hasher, file: Blob) -> Result<Vec<String>> {
    let bytes = file.bytes().await?;
    hasher.update(blake3::hash(&bytes).as_bytes());
    let lines = bytes.split(|&byte| byte == b'\n').take_while(|line| !line.is_empty());
    let mut names: Vec<_> = lines.map(|line| String::from_utf8_lossy(line).into_owned()).collect();
    names.reverse();
    Ok(names)
}

/// No file has any other path, and a tree refuses to look for one.
fn is_path(path: &str) -> bool {
    !path.as_bytes().split(|&byte| byte == b'/').any(|part| matches!(part, b"" | b"." | b".."))
}

async fn find(tree: Tree, search: &[&str], name: &str) -> Result<Option<Blob>> {
    let mut path = String::new();
    for folder in search {
        path.clear();
        path.extend([folder, "/", name]);
        if let Some(Content::File { blob, .. }) = tree.get(&path).await? {
            return Ok(Some(blob));
        }
    }
    Ok(None)
}
