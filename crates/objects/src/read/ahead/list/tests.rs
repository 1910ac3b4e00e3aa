//! Drives a list of 10,000 results with no store behind it.

use std::collections::HashSet;

use kiln_types::{Handle, Home};

use super::*;

const COUNT: u32 = 10_000;
const ITEM_BYTES: u64 = 100_000;

fn object(number: u32) -> Object {
    let mut hash = [0; 32];
    hash[..4].copy_from_slice(&number.to_le_bytes());
    Object {
        handle: Handle { kind: ObjectKind::Blob, len_bytes: ITEM_BYTES, hash },
        home: Home::Unknown,
    }
}

/// A permutation of all the results.
fn shuffled() -> impl Iterator<Item = u32> {
    (0..COUNT).map(|number| number * 7919 % COUNT)
}

#[derive(Debug, PartialEq)]
struct Tally {
    /// Reads of results that were not in the cache.
    misses: usize,
    /// Fetches that served no read.
    wasted: usize,
}

/// The results arrive in one order and some are then read in another, through a cache that holds
/// `cache_count` of them and evicts the oldest.
fn check(
    credit_bytes: u64,
    cache_count: usize,
    arrivals: impl Iterator<Item = u32>,
    reads: impl Iterator<Item = u32>,
) -> Tally {
    let (mut list, mut fetched) = (List::default(), Vec::new());
    let cache_bytes = cache_count as u64 * ITEM_BYTES;
    let fetch = |list: &mut List, fetched: &mut Vec<Hash>| {
        while let Some((object, _)) =
            list.begin_next(CacheBudget::new(cache_bytes, list.ahead_bytes()))
        {
            fetched.push(object.handle.hash);
        }
    };
    list.add_credit(credit_bytes);
    for number in arrivals {
        list.insert((number, 0), &object(number), 0..ITEM_BYTES, 0);
        fetch(&mut list, &mut fetched);
    }
    let (mut hits, mut misses) = (HashSet::new(), 0);
    for hash in reads.map(|number| object(number).handle.hash) {
        match fetched.iter().rev().take(cache_count).any(|it| *it == hash) {
            true => _ = hits.insert(hash),
            false => misses += 1,
        }
        assert!(list.note_read(&hash, 0..ITEM_BYTES));
        fetch(&mut list, &mut fetched);
    }
    Tally { misses, wasted: fetched.len() - hits.len() }
}

#[test]
fn nothing_is_guessed_until_something_is_read() {
    assert_eq!(check(0, 20_000, 0..COUNT, 0..0), Tally { misses: 0, wasted: 0 });
}

#[test]
fn only_the_first_of_many_reads_in_order_misses() {
    for cache_count in [8, 1000, 20_000] {
        assert_eq!(check(0, cache_count, shuffled(), 0..COUNT), Tally { misses: 1, wasted: 0 });
    }
}

#[test]
fn what_is_fetched_before_the_first_read_is_not_evicted_before_its_turn() {
    for cache_count in [8, 1000, 20_000] {
        let tally = check(u64::MAX, cache_count, shuffled(), 0..COUNT);
        assert_eq!(tally, Tally { misses: 0, wasted: 0 });
    }
}

#[test]
fn a_task_that_reads_little_wastes_about_twice_as_much_at_most() {
    for reads in [Vec::from_iter(0..100), Vec::from_iter(shuffled().take(100))] {
        let Tally { wasted, .. } = check(0, 20_000, 0..COUNT, reads.into_iter());
        assert!(wasted <= 2 * 100 + 22, "{wasted}");
    }
}

#[test]
fn a_long_range_is_fetched_in_pieces_that_keep_up_with_its_reader() {
    let (mut list, blob, len_bytes) = (List::default(), object(0), 1 << 30);
    let (mut begun_to, cache_bytes) = (0, 64 << 20);
    list.add_credit(u64::MAX);
    list.push(&blob, 0..len_bytes, 0);
    for start in (0..len_bytes).step_by(1 << 20) {
        while let Some((_, piece)) =
            list.begin_next(CacheBudget::new(cache_bytes, list.ahead_bytes()))
        {
            assert_eq!(std::mem::replace(&mut begun_to, piece.end), piece.start);
        }
        assert!((start + 1..=start + cache_bytes / 2).contains(&begun_to));
        list.note_read(&blob.handle.hash, start..start + (1 << 20));
    }
    assert_eq!((list.len(), list.ahead_bytes(), begun_to), (0, 0, len_bytes));
}
