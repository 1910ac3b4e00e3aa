//! Makes a module that is embedded in another into an object of its own, for a child's spec.
//!
//! `kiln run` stores each embedded module beside the outer one, so the cluster usually has it. If not,
//! the parent's node copies it out and stores it under its handle, where later parents find it.

use kiln_store::{Durability, Scratch, Store, StoreError, WriteTerms};
use kiln_types::{EmbeddedModule, Object};
use kiln_worker::Attempt;
use tokio::task::JoinSet;

use super::context::NodeContext;

/// How much of a module is read, and then written, at a time.
const STEP_BYTES: u64 = 1 << 20;

/// Returns `inner` as an object of its own, and copies it out of `outer` if the cluster does not
/// have it. The attempt's scratch, `holder`, then holds it. This seldom waits, since the store
/// caches the handles that it has recently resolved.
pub(crate) async fn extract(
    node: &NodeContext,
    attempt: &Attempt,
    holder: &Scratch,
    outer: &Object,
    inner: &EmbeddedModule,
) -> Result<Object, StoreError> {
    if let Some(object) = holder.resolve(inner.handle).await? {
        return Ok(object);
    }
    // This uses a separate scratch. A recomputation must fill the attempt's own scratch exactly
    // as the original did, and whether a module has to be copied differs from run to run.
    let scratch = node.store.scratch_for(attempt.owner().clone());
    scratch.set_attempt(attempt.id());
    let accepted_quota_bytes = attempt.quota_terms().default_bytes;
    scratch.set_terms(WriteTerms { accepted_quota_bytes, ..WriteTerms::default() });
    let copy = copy_out(node.store.clone(), scratch.clone(), outer.clone(), inner.clone());
    // Hashing would hold up a guest's thread. The set aborts the copy if the attempt is stopped.
    let mut copying = JoinSet::new();
    copying.spawn_on(copy, &node.bulk);
    let copied = copying.join_next().await.and_then(Result::ok);
    let object = copied.ok_or(StoreError::Unavailable("the node is stopping".into()))??;
    let gone = || StoreError::Unavailable(format!("{} has gone already", object.handle));
    holder.resolve(object.handle).await?.ok_or_else(gone)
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
