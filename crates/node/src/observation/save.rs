//! Folds the records of an attempt's children into its own, and stores that.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_observation::{ObservationRecord, PassedObjects, RecordIndexEntry, Recorder, record_of};
use kiln_types::{Spec, SpecHash, TaskId};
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

/// How to learn what a cached child observed.
pub(super) enum ChildRecord {
    /// The child's record, which was computed when an equivalent task was found.
    Found(ObservationRecord, #[expect(dead_code, reason = "it is only held")] MemoryCharge),
    /// The task with this reuse key stores a record that has the same questions.
    Stored(SpecHash),
}

/// What a successful attempt leaves behind.
pub(super) struct UnsavedRecord {
    pub(super) user: Arc<str>,
    pub(super) spec: Arc<Spec>,
    pub(super) recorder: Recorder,
    pub(super) children: HashMap<TaskId, ChildRecord>,
}

impl Observations {
    pub(super) fn save(self: &Arc<Self>, mut unsaved: UnsavedRecord) {
        let (this, user) = (self.clone(), unsaved.user.clone());
        let Some(charge) = self.unsaved.charge(&user, unsaved.recorder.size_bytes()) else {
            return;
        };
        self.bulk.spawn(async move {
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
        for (child, passed) in recorder.take_passed() {
            match children.remove(&child) {
                Some(ChildRecord::Found(record, _)) => recorder.fold(passed, Some(&record)),
                Some(ChildRecord::Stored(key)) => awaited.push((key, passed)),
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

    /// Folds in the record under each key, with its questions asked of the objects that were passed
    /// to that child. Returns the entries of `passed` whose records could not be fetched.
    async fn fold_stored(
        &self,
        user: &str,
        recorder: &mut Recorder,
        passed: Vec<(SpecHash, PassedObjects)>,
    ) -> Vec<(SpecHash, PassedObjects)> {
        let deadline = Instant::now() + FIND_WITHIN;
        with_index(self, user, |index| async move {
            let (index, mut fetches, mut missing) = (&index, FuturesUnordered::new(), Vec::new());
            for (key, passed) in passed {
                let objects = recorder.passed_objects(&passed);
                let fetch = timeout_at(deadline, async move {
                    let (record, _permit) = record_of(index, key).await?;
                    self.checker.replay(&record, objects).await.ok()
                });
                fetches.push(async move { (key, passed, fetch.await) });
            }
            while let Some((key, passed, record)) = fetches.next().await {
                match record {
                    Ok(Some(record)) => recorder.fold(passed, Some(&record)),
                    Ok(None) | Err(_) => missing.push((key, passed)),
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
        kiln_observation::entries(&self.user, &self.spec, &record, &self.recorder.selector(&record))
    }
}
