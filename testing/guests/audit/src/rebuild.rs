//! A small build over a whole tree. Unlike the other tasks here, these always give the same results.

use futures::future::try_join_all;
use kiln::{Blob, Content, Result, Tree};

/// Too large to ride in the log, so that each hit needs packs.
const OBJECT_BYTES: usize = 9_000;

#[kiln::task(caps(spawn, read, write), cache)]
async fn rebuild(tree: Tree, folders: Vec<String>) -> Result<Vec<Blob>> {
    let libraries = folders.into_iter().map(|folder| kiln::spawn(library(tree, folder)));
    Ok(try_join_all(libraries).await?.concat())
}

#[kiln::task(caps(spawn, read, write), cache)]
async fn library(tree: Tree, folder: String) -> Result<Vec<Blob>> {
    let Some(Content::Folder(sources)) = tree.get(&folder).await? else { return Ok(Vec::new()) };
    let paths = sources.entries().await?.into_iter().map(|it| format!("{folder}/{}", it.name));
    try_join_all(paths.map(|path| kiln::spawn(unit(tree, path)))).await
}

/// Each letter of the source names a header, which is looked for in `local` and then in `sdk`.
/// The object holds all that was seen.
#[kiln::task(caps(read, write), cache)]
async fn unit(tree: Tree, path: String) -> Result<Blob> {
    let source = describe(&tree, &path).await?.unwrap_or_default();
    let mut seen = format!("{path} {source}");
    for letter in source.chars().filter(char::is_ascii_lowercase) {
        let header = match describe(&tree, &format!("local/{letter}")).await? {
            Some(header) => Some(header),
            None => describe(&tree, &format!("sdk/{letter}")).await?,
        };
        seen += &format!(" {header:?}");
    }
    Blob::from_bytes(&Vec::from_iter(seen.bytes().cycle().take(OBJECT_BYTES)))
}

async fn describe(tree: &Tree, path: &str) -> Result<Option<String>> {
    Ok(match tree.get(path).await? {
        Some(Content::File { blob, executable }) => {
            let text = String::from_utf8_lossy(&blob.bytes().await?).into_owned();
            Some(text + if executable { "*" } else { "" })
        }
        Some(Content::Symlink(target)) => Some(target + "@"),
        Some(Content::Folder(_)) | None => None,
    })
}
