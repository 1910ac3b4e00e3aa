//! Remembers the handles of large generated objects, so that a later replay can ask the cluster
//! for one without generating and hashing it again. Losing a note costs only that time.

use std::{fs, path::PathBuf};

use kiln_types::Handle;

use crate::recipe::Recipe;

/// Anything smaller is made again in a moment.
const MIN_NOTED_BYTES: u64 = 32 << 20;

pub fn recall(recipe: &Recipe) -> Option<Handle> {
    let handle: Handle = fs::read_to_string(path(recipe)?).ok()?.parse().ok()?;
    // The length ends the text, so this also catches a note that was cut short.
    (handle.len_bytes == recipe.len_bytes).then_some(handle)
}

pub fn note(recipe: &Recipe, handle: Handle) {
    if let Some(path) = path(recipe) {
        let _ = fs::create_dir_all(path.with_file_name(""));
        let _ = fs::write(path, handle.to_string());
    }
}

fn path(recipe: &Recipe) -> Option<PathBuf> {
    let cache = kiln_client::cache_dir()?;
    (recipe.len_bytes >= MIN_NOTED_BYTES)
        .then(|| cache.join("replay").join(recipe.fingerprint().to_string()))
}
