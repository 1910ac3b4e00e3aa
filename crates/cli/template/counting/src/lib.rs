//! The costly tasks. Each crate that has tasks is built into a module of its own, and results are
//! reused for as long as their module stays the same. So editing the pipeline does not rerun these.

use kiln::{Blob, Result};

/// A task may do only what `caps` lists. With `cache`, it runs once for equal arguments.
#[kiln::task(caps(read), cache)]
pub async fn count_words(file: Blob) -> Result<usize> {
    let text = String::from_utf8(file.bytes().await?)?;
    Ok(text.split_whitespace().count())
}
