//! A time for each of many keys, in order, so that a tick visits only those that are due.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tokio::time::Instant;

pub(super) struct Deadlines<K> {
    /// Both have each time less `postponed`, so that postponing them all changes neither.
    by_key: BTreeMap<K, Instant>,
    by_time: BTreeMap<Instant, BTreeSet<K>>,
    postponed: Duration,
}

impl<K> Default for Deadlines<K> {
    fn default() -> Self {
        Self { by_key: BTreeMap::new(), by_time: BTreeMap::new(), postponed: Duration::ZERO }
    }
}

impl<K: Ord + Clone> Deadlines<K> {
    pub(super) fn get(&self, key: &K) -> Option<Instant> {
        self.by_key.get(key).map(|&at| at + self.postponed)
    }

    /// Returns whether `key` had a deadline already.
    pub(super) fn set(&mut self, key: K, at: Instant) -> bool {
        let (at, had_one) = (at - self.postponed, self.remove(&key));
        self.by_time.entry(at).or_default().insert(key.clone());
        self.by_key.insert(key, at);
        had_one
    }

    /// Returns whether `key` had a deadline.
    pub(super) fn remove(&mut self, key: &K) -> bool {
        let Some(at) = self.by_key.remove(key) else { return false };
        if self.by_time.get_mut(&at).is_some_and(|keys| keys.remove(key) && keys.is_empty()) {
            self.by_time.remove(&at);
        }
        true
    }

    pub(super) fn postpone_all(&mut self, by: Duration) {
        self.postponed += by;
    }

    /// The keys whose deadlines are no later than `time`, earliest first.
    pub(super) fn due_by(&self, time: Instant) -> impl DoubleEndedIterator<Item = (&K, Instant)> {
        let due = self.by_time.range(..=time - self.postponed);
        due.flat_map(move |(&at, keys)| keys.iter().map(move |key| (key, at + self.postponed)))
    }

    /// Removes and returns the first `most_count` of those.
    pub(super) fn take_due(&mut self, time: Instant, most_count: usize) -> Vec<K> {
        let due = Vec::from_iter(self.due_by(time).take(most_count).map(|(key, _)| key.clone()));
        due.iter().for_each(|key| _ = self.remove(key));
        due
    }
}

#[test]
fn keys_come_due_in_order_of_their_latest_deadlines_and_a_postponement_moves_only_earlier_ones() {
    let (mut deadlines, began) = (Deadlines::default(), Instant::now());
    let at = |s| began + Duration::from_secs(s);
    for (key, s) in [('a', 1), ('b', 2), ('c', 2), ('d', 3), ('a', 4)] {
        deadlines.set(key, at(s));
    }
    assert!(deadlines.remove(&'c') && !deadlines.remove(&'c'));
    deadlines.postpone_all(Duration::from_secs(10));
    deadlines.set('e', at(11));
    assert_eq!(deadlines.get(&'a'), Some(at(14)));
    assert_eq!(deadlines.take_due(at(13), 2), ['e', 'b']);
    assert_eq!(deadlines.take_due(at(13), 2), ['d']);
    assert_eq!(deadlines.take_due(at(14), 2), ['a']);
    assert!(deadlines.by_key.is_empty() && deadlines.by_time.is_empty());
}
