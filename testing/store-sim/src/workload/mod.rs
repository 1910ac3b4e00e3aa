//! Uses the store as clients, leaders and attempts do. Most files are drawn from a few, so that
//! uploads share records, and the same object is often stored twice.

mod node;
mod user;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kiln_store::{Item, Reader, StoreClient, StoreError};
use kiln_types::{Object, ObjectKind};
pub use node::run_jobs;
use rand::{Rng, SeedableRng, rngs::SmallRng};
pub use user::run_user;

use crate::run::PERIOD;

pub const USERS: [&str; 2] = ["ada", "ben"];

/// What one seed's workload is like.
#[derive(Clone, Copy)]
pub struct Mix {
    ends_at: Duration,
    /// How many files there are to draw from.
    file_count: u64,
    /// The longest that a node or a user waits between two actions.
    most_gap: Duration,
    /// Past this many jobs, or pins of one user's, one is ended before another is made.
    most_kept: usize,
}

impl Mix {
    pub fn random(ends_at: Duration) -> Self {
        Self {
            ends_at,
            file_count: 4 << rand::random_range(0..4),
            most_gap: PERIOD * rand::random_range(1..=4) / 2,
            most_kept: rand::random_range(1..=5),
        }
    }

    fn file(&self) -> Bytes {
        let seed = if rand::random_ratio(1, 5) {
            rand::random()
        } else {
            rand::random_range(0..self.file_count)
        };
        let mut rng = SmallRng::seed_from_u64(seed);
        // The largest have several chunks, and the smallest can be inline.
        let most_bytes = match seed % 32 {
            7 => 600_000,
            3 | 19 => 4_000,
            _ => 18_000,
        };
        let mut bytes = vec![0; rng.random_range(most_bytes / 2..most_bytes)];
        rng.fill(&mut bytes[..]);
        bytes.into()
    }
}

/// The objects that are directly in `object`, if it is a folder.
async fn children(reader: &Reader, object: &Object) -> Result<Vec<Object>, StoreError> {
    if object.handle.kind == ObjectKind::Blob {
        return Ok(Vec::new());
    }
    let entries = reader.list(object, None, usize::MAX).await?.into_iter();
    let object = |item| match item {
        Item::File { object, .. } | Item::Folder(object) => Some(object),
        Item::Symlink(_) => None,
    };
    Ok(entries.filter_map(|it| object(it.item)).collect())
}

/// Reads every byte of `objects` through the real client.
pub async fn read_all(client: StoreClient, mut objects: Vec<Object>) -> Result<()> {
    while let Some(object) = objects.pop() {
        let failed = || format!("a client cannot read {object:?}");
        objects.extend(children(&client, &object).await.with_context(failed)?);
        if object.handle.kind == ObjectKind::Blob {
            let bytes = client.read(&object, 0..u64::MAX).await.with_context(failed)?;
            ensure!(
                kiln_format::blob_handle(&bytes) == Ok(object.handle),
                "{object:?} has other bytes"
            );
            crate::count("files read at the end");
        }
    }
    Ok(())
}
