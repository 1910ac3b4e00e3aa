//! Folds the records of an attempt's children into its own, and stores that.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_observation::{ChildRecord, Match, PassedObjects, RecordIndexEntry, RecordRef, Recorder};
use kiln_types::{ResultDigest, Spec, SpecHash, TaskId};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout_at},
};

use super::{FIND_WITHIN, Observations, index::with_index};
use crate::budget::MemoryCharge;

/// A child's record is stored a little after the child ends, so it is asked for again after growing
/// pauses, which add up to about twenty seconds, since its write may have to be repeated. Without it
/// the child counts as having observed its arguments whole.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LAST_PAUSE: Duration = Duration::from_secs(8);
/// Children whose records are still missing after this long also count as having observed their
/// arguments whole.
const FOLD_WITHIN: Duration = Duration::from_secs(30);
const CHILDREN_AT_ONCE: usize = 256;
/// A larger record is encoded on a blocking thread, so that it does not hold up the store's other
/// work.
const MAX_INLINE_BYTES: usize = 2 << 20;

/// A cached child, and what was found for it when it was spawned.
pub(super) struct CachedChild {
    pub(super) key: SpecHash,
    pub(super) found: Option<Match>,
    /// Pays for the record in `found`.
    pub(super) _charge: Option<MemoryCharge>,
}

/// What a successful attempt leaves behind.
pub(super) struct UnsavedRecord {
    pub(super) user: Arc<str>,
    pub(super) spec: Arc<Spec>,
    pub(super) result: ResultDigest,
    pub(super) recorder: Recorder,
    pub(super) children: HashMap<TaskId, CachedChild>,
}

impl Observations {
    pub(super) fn save(
        self: &Arc<Self>,
        mut unsaved: UnsavedRecord,
        is_accepted: impl Future<Output = bool> + Send + 'static,
    ) {
        let (this, user) = (self.clone(), unsaved.user.clone());
        let Some(charge) = self.unsaved.charge(&user, unsaved.recorder.size_bytes()) else {
            return;
        };
        self.bulk.spawn(async move {
            is_accepted.await.then_some(())?;
            let charge = this.fold_children(&mut unsaved, charge).await?;
            let entries = match unsaved.recorder.size_bytes() {
                ..=MAX_INLINE_BYTES => unsaved.entries(),
                _ => spawn_blocking(|| unsaved.entries()).await.ok()?,
            };
            let size_bytes = entries.iter().map(|it| size_of_val(it) + it.value.len()).sum();
            this.writer.put(&user, entries, charge.resized(size_bytes)?);
            Some(())
        });
    }

    /// Folds each child's record into the parent's. Returns the charge for the grown record, or
    /// `None` if the user's budget has no room for it.
    async fn fold_children(
        &self,
        unsaved: &mut UnsavedRecord,
        mut charge: MemoryCharge,
    ) -> Option<MemoryCharge> {
        let UnsavedRecord { user, recorder, children, .. } = unsaved;
        let mut awaited = Vec::new();
        for (child, result, passed) in recorder.take_passed() {
            match children.remove(&child).map(|it| Match::record_for(it.found, it.key, result)) {
                Some(ChildRecord::Found(record)) => recorder.fold(passed, Some(&record)),
                Some(ChildRecord::Stored(record)) => awaited.push((record, passed)),
                None => recorder.fold(passed, None),
            }
            tokio::task::consume_budget().await;
        }
        let (mut pause, began) = (FIRST_PAUSE, Instant::now());
        loop {
            let mut missing = Vec::new();
            while !awaited.is_empty() && began.elapsed() < FOLD_WITHIN {
                charge = charge.resized(recorder.size_bytes())?;
                let batch = awaited.split_off(awaited.len().saturating_sub(CHILDREN_AT_ONCE));
                missing.extend(self.fold_stored(user, recorder, batch).await);
            }
            awaited.append(&mut missing);
            if awaited.is_empty() || pause > LAST_PAUSE || began.elapsed() >= FOLD_WITHIN {
                break;
            }
            sleep(pause).await;
            pause += pause / 2;
        }
        awaited.into_iter().for_each(|(_, passed)| recorder.fold(passed, None));
        charge.resized(recorder.size_bytes())
    }

    /// Folds in each stored record, with its questions asked of the objects that were passed
    /// to that child. Returns the entries of `passed` whose records could not be fetched.
    async fn fold_stored(
        &self,
        user: &str,
        recorder: &mut Recorder,
        passed: Vec<(RecordRef, PassedObjects)>,
    ) -> Vec<(RecordRef, PassedObjects)> {
        let deadline = Instant::now() + FIND_WITHIN;
        with_index(self, user, |index| async move {
            let (index, mut fetches, mut missing) = (&index, FuturesUnordered::new(), Vec::new());
            for (stored, passed) in passed {
                let objects = recorder.passed_objects(&passed);
                let fetch = timeout_at(deadline, async move {
                    let (record, _permit) = stored.get(index).await?;
                    self.checker.replay(&record, objects).await.ok()
                });
                fetches.push(async move { (stored, passed, fetch.await) });
            }
            while let Some((stored, passed, record)) = fetches.next().await {
                match record {
                    Ok(Some(record)) => recorder.fold(passed, Some(&record)),
                    Ok(None) | Err(_) => missing.push((stored, passed)),
                }
            }
            missing
        })
        .await
    }
}

impl UnsavedRecord {
    fn entries(mut self) -> Vec<RecordIndexEntry> {
        let record = self.recorder.record();
        let selector = self.recorder.selector(&record);
        kiln_observation::entries(&self.user, &self.spec, self.result, &record, &selector)
    }
}
