//! Works out which event each spawn follows from, so that the ledger can tell equal calls apart.
//!
//! A guest's branches are woken by the ends that a wait reports, and by timers. A timer shows as a wait that
//! reports nothing, or as a reading of the monotonic clock after a wait.

use std::{collections::BTreeMap, mem, time::Duration};

use kiln_protocol::events::SpawnCause;
use kiln_types::TaskId;

#[derive(Default)]
pub(super) struct SpawnCauses {
    hash: u32,
    /// Whether another attempt could have observed something else by now.
    has_met_chance: bool,
    has_read_since_wait: bool,
    /// How many tasks the guest has yet to hear of.
    open_count: usize,
    /// The children that have been named and not yet sent, unless they were inevitable.
    unsent: BTreeMap<TaskId, SpawnCause>,
}

impl SpawnCauses {
    pub(super) fn note_awaited(&mut self) {
        self.open_count += 1;
    }

    pub(super) fn note_spawn(&mut self, child: TaskId) {
        self.note_awaited();
        let cause = SpawnCause(self.hash.max(SpawnCause::INEVITABLE.0 + 1));
        self.unsent.extend(self.has_met_chance.then_some((child, cause)));
    }

    pub(super) fn take(&mut self, child: TaskId) -> SpawnCause {
        self.unsent.remove(&child).unwrap_or(SpawnCause::INEVITABLE)
    }

    pub(super) fn note_wait(&mut self, limit: Option<Duration>, ended: &[TaskId]) {
        self.has_met_chance |= self.open_count + usize::from(limit.is_some()) > 1;
        self.open_count = self.open_count.saturating_sub(ended.len());
        self.has_read_since_wait = false;
        if !ended.is_empty() {
            self.hash = 0;
            ended.iter().for_each(|it| self.add(&it.key()));
        } else if limit != Some(Duration::ZERO) {
            self.add(&[]);
        }
    }

    /// `monotonic` is what the guest has read, if it was that clock.
    pub(super) fn note_reading(&mut self, monotonic: Option<Duration>) {
        self.has_met_chance = true;
        if let Some(time) = monotonic
            && !mem::replace(&mut self.has_read_since_wait, true)
        {
            self.add(&time.as_nanos().to_le_bytes());
        }
    }

    fn add(&mut self, bytes: &[u8]) {
        let hash = blake3::Hasher::new().update(&self.hash.to_le_bytes()).update(bytes).finalize();
        self.hash = u32::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]));
    }
}

#[test]
fn a_spawn_has_the_same_cause_just_if_the_same_end_or_time_has_woken_its_parent() {
    let child = |it| kiln_types::JobId([1; 16]).root().child(kiln_types::SpecHash([0; 32]), it);
    let cause = |open_count, heard, seconds: Option<u64>| {
        let mut causes = SpawnCauses { open_count, ..SpawnCauses::default() };
        causes.note_wait(None, &[child(heard)]);
        seconds.into_iter().for_each(|it| causes.note_reading(Some(Duration::from_secs(it))));
        causes.note_spawn(child(9));
        causes.take(child(9))
    };
    assert_eq!(cause(1, 0, None), SpawnCause::INEVITABLE);
    assert_eq!(cause(2, 0, None), cause(3, 0, None));
    assert_ne!(cause(2, 0, None), cause(2, 1, None));
    assert_eq!(cause(1, 0, Some(1)), cause(2, 0, Some(1)));
    assert_ne!(cause(1, 0, Some(1)), cause(1, 0, Some(2)));
}
