//! Makes a module that is embedded in another into an object of its own, for a child's spec.
//!
//! `kiln run` stores each embedded module beside the outer one, so the cluster usually has it. If not,
//! the parent's node copies it out and stores it under its handle, where later parents find it.

use std::collections::HashMap;

use kiln_store::{Durability, Scratch, Store, StoreError};
use kiln_types::{EmbeddedModule, Handle, Object};
use kiln_worker::Attempt;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::context::NodeContext;

/// How much of a module is read, and then written, at a time.
const STEP_BYTES: u64 = 1 << 20;
/// As many as one module can embed. A limit is needed because a guest that spawns from its own
/// blobs could name any number.
const MAX_REMEMBERED: usize = 256;

/// The modules that one attempt has had to copy out, so that it copies each only once. A module's
/// scratch keeps it from being collected for as long as the attempt lives.
#[derive(Default)]
pub(crate) struct ExtractedModules(Mutex<HashMap<Handle, (Object, Scratch)>>);

impl ExtractedModules {
    /// Returns `inner` as an object of its own, and copies it out of `outer` if the cluster does
    /// not have it. This seldom waits, since the store caches the handles that it has recently
    /// resolved.
    pub(crate) async fn get(
        &self,
        node: &NodeContext,
        attempt: &Attempt,
        outer: &Object,
        inner: &EmbeddedModule,
    ) -> Result<Object, StoreError> {
        if let Some((object, _)) = self.0.lock().get(&inner.handle) {
            return Ok(object.clone());
        }
        if let Some(object) = node.store.resolve(inner.handle).await? {
            return Ok(object);
        }
        // This uses a separate scratch. A recomputation must fill the attempt's own scratch exactly
        // as the original did, and whether a module has to be copied differs from run to run.
        let scratch = node.store.scratch_for(attempt.owner().clone());
        scratch.set_attempt(attempt.id());
        let copy = copy_out(node.store.clone(), scratch.clone(), outer.clone(), inner.clone());
        // Hashing would hold up a guest's thread. The set aborts the copy if the attempt is stopped.
        let mut copying = JoinSet::new();
        copying.spawn_on(copy, &node.bulk);
        let copied = copying.join_next().await.and_then(Result::ok);
        let object = copied.ok_or(StoreError::Unavailable("the node is stopping".into()))??;
        let mut remembered = self.0.lock();
        if remembered.len() == MAX_REMEMBERED {
            remembered.clear();
        }
        remembered.insert(inner.handle, (object.clone(), scratch));
        Ok(object)
    }
}

async fn copy_out(
    store: Store,
    scratch: Scratch,
    outer: Object,
    inner: EmbeddedModule,
) -> Result<Object, StoreError> {
    let (range, mut writer) = (inner.range(), scratch.writer());
    for start in range.clone().step_by(STEP_BYTES as usize) {
        writer.write(&store.read(&outer, start..range.end.min(start + STEP_BYTES)).await?).await?;
    }
    let written = writer.finish().await?;
    let (mut stored, _) =
        scratch.persist(std::slice::from_ref(&written), Durability::Output).await?;
    Ok(stored.pop().unwrap_or(written))
}
