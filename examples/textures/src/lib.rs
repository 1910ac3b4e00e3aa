//! An asset pipeline: each PNG file in a folder becomes a GPU texture, and they go into one pack.
//!
//! This file decides what runs, and the crate `texture` does the costly work. `pack` is ordinary Rust.

pub mod pack;

use futures::future::try_join_all;
use kiln::{BlobWriter, Content, Context, Result, Tree};

use crate::pack::Pack;

/// Cooks every image at once, and publishes the pack as `textures.tar`.
#[kiln::task(caps(spawn, read, write, publish))]
async fn build(images: Tree) -> Result<usize> {
    let mut cooking = Vec::new();
    for entry in images.walk().await? {
        if let (Content::File { blob, .. }, Some(name)) = (entry.content, pack::name(&entry.name)) {
            let texture = kiln::spawn(texture::cook(blob));
            cooking.push(async move { texture.await.context(entry.name).map(|dds| (name, dds)) });
        }
    }
    let mut textures = try_join_all(cooking).await?;
    textures.sort_by(|(a, _), (b, _)| a.cmp(b));

    // The pack is streamed, so it may be far larger than this task's memory.
    let mut pack = Pack::new(BlobWriter::new()?);
    for (name, dds) in &textures {
        pack.add(name, dds.len(), dds.reader())?;
    }
    kiln::publish("textures.tar", &pack.finish()?.finish()?)?;
    Ok(textures.len())
}

#[cfg(test)]
mod tests {
    use kiln::{
        Blob,
        testing::{attempts, tree_from},
    };

    use super::*;

    #[kiln::test]
    async fn only_an_image_that_changed_is_cooked_again() -> Result<()> {
        let images = tree_from("images")?;
        let (brick, leaf) = (images.file("brick.png").await?, images.file("leaf.png").await?);
        let repainted = Blob::from_bytes(include_bytes!("../repainted.png"))?;
        build(Tree::from_paths([("brick.png", brick), ("leaf.png", leaf)])?).await?;
        build(Tree::from_paths([("brick.png", repainted), ("leaf.png", leaf)])?).await?;
        assert_eq!(attempts("cook"), 3);
        Ok(())
    }

    #[kiln::test]
    async fn a_broken_image_is_named() -> Result<()> {
        let images = Tree::from_paths([("props/torn.png", Blob::from_bytes(b"not an image")?)])?;
        assert!(build(images).await.unwrap_err().to_string().contains("props/torn.png"));
        Ok(())
    }
}
