//! A Bloom filter of a host's keys, so that a key that is new costs no search of the table.
//!
//! In a cold build nearly every key is new, both when it is looked up and when it is written.

use fastbloom::BloomFilter;

use crate::Key;

const BITS_PER_KEY: usize = 12;
const FIRST_LAYER_KEYS: usize = 1 << 15;
/// Each layer is this many times the size of the one before.
const GROWTH: usize = 4;
/// These take 64 MiB in all, and are meant for 45 million keys. The last one then takes all further
/// keys, and rules out ever fewer.
const MAX_LAYERS: usize = 6;

/// It grows by layers, so a small table has a small filter. Keys that are removed stay in it.
#[derive(Default)]
pub(super) struct KeyFilter {
    layers: Vec<BloomFilter>,
    /// How many more keys the last layer is meant for.
    room: usize,
    /// Whether the keys that the table had when it was opened have been added.
    is_complete: bool,
}

impl KeyFilter {
    pub fn insert(&mut self, key: &Key) {
        if self.contains(key) {
            return;
        }
        if self.room == 0 && self.layers.len() < MAX_LAYERS {
            self.room = FIRST_LAYER_KEYS * GROWTH.pow(self.layers.len() as u32);
            let builder = BloomFilter::with_num_bits(self.room * BITS_PER_KEY);
            self.layers.push(builder.seed(&0).expected_items(self.room));
        }
        self.room = self.room.saturating_sub(1);
        self.layers.last_mut().map(|layer| layer.insert(&key.0));
    }

    pub fn set_complete(&mut self) {
        self.is_complete = true;
    }

    /// Whether the table certainly lacks `key`.
    pub fn rules_out(&self, key: &Key) -> bool {
        self.is_complete && !self.contains(key)
    }

    fn contains(&self, key: &Key) -> bool {
        self.layers.iter().rev().any(|layer| layer.contains(&key.0))
    }
}

#[test]
fn no_key_that_was_added_is_ruled_out_and_nearly_all_others_are() {
    let key = |number: u32| Key(blake3::hash(&number.to_le_bytes()).into());
    let mut filter = KeyFilter::default();
    (0..200_000).for_each(|number| filter.insert(&key(number)));
    assert!(!(0..300_000).any(|number| filter.rules_out(&key(number))), "it is not complete yet");
    filter.set_complete();
    assert!(!(0..200_000).any(|number| filter.rules_out(&key(number))));
    assert!((200_000..300_000).filter(|&number| filter.rules_out(&key(number))).count() > 98_000);
}
