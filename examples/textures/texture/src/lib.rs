//! The costly part of the pipeline. As a crate of its own it is a module of its own, so its results
//! are reused however the rest is edited.

pub mod dds;

use kiln::{Blob, Result};

/// Cooks one image. It is given the bytes and not the name, so a renamed file is not cooked again.
#[kiln::task(caps(read, write), cache)]
pub async fn cook(png: Blob) -> Result<Blob> {
    Blob::from_bytes(&dds::from_png(&png.bytes().await?)?)
}
