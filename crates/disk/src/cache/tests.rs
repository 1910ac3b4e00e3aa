//! What a cache makes of the folder that an earlier run left.

use std::{fs, ops::Range, path::Path};

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const BUDGET_BYTES: u64 = 4 << 20;
const VALUE_BYTES: usize = 50_000;

fn value(number: u8) -> (Hash, Bytes) {
    ([number; 32], vec![number; VALUE_BYTES].into())
}

fn open_and_fill(dir: &Path, numbers: Range<u8>) -> ChunkCache {
    let cache = ChunkCache::open(dir.into(), BUDGET_BYTES);
    numbers.for_each(|number| cache.insert(&[value(number)], BUDGET_BYTES));
    cache
}

fn intact(cache: &ChunkCache) -> Vec<u8> {
    let is_intact = |&number: &u8| {
        let (hash, bytes) = value(number);
        let extent = cache.find(&hash).inspect(|it| assert!(it.len_bytes <= 256 << 10));
        extent.is_some_and(|extent| extent.read().unwrap() == bytes)
    };
    (0..=u8::MAX).filter(is_intact).collect()
}

fn paths(dir: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()));
    paths.sort();
    paths
}

#[test]
fn restarts_keep_every_value_and_add_no_files() {
    let dir = tempfile::tempdir().unwrap();
    (0..24).for_each(|number| _ = open_and_fill(dir.path(), number..number + 1));
    assert_eq!(intact(&open_and_fill(dir.path(), 0..0)), Vec::from_iter(0..24));
    assert_eq!(paths(dir.path()).len(), 2 * 4);
}

#[test]
fn a_restart_with_less_room_keeps_the_newest() {
    let dir = tempfile::tempdir().unwrap();
    open_and_fill(dir.path(), 0..72);
    let cache = ChunkCache::open(dir.path().into(), 13 * VALUE_BYTES as u64);
    assert_eq!(intact(&cache), Vec::from_iter(60..72));
    assert_eq!(paths(dir.path()).len(), 2 * 2);
}

#[test]
fn files_without_an_index_and_strays_are_removed() {
    let dir = tempfile::tempdir().unwrap();
    for name in ["1", "2.index-v1", "3", "3.index-v0", "04", "18446744073709551615", "notes"] {
        fs::write(dir.path().join(name), "old").unwrap();
    }
    fs::create_dir(dir.path().join("2")).unwrap();
    assert_eq!(open_and_fill(dir.path(), 0..0).size_bytes(), 0);
    assert_eq!(paths(dir.path()), [] as [PathBuf; 0]);
}

#[test]
fn damage_costs_only_the_damaged_file_and_the_cache_goes_on() {
    let mut rng = StdRng::seed_from_u64(1);
    for round in 0..200 {
        let dir = tempfile::tempdir().unwrap();
        open_and_fill(dir.path(), 0..9);
        // The second file has values 6 to 8, and is appended to next.
        let path = &paths(dir.path())[2 + round % 2];
        let mut bytes = fs::read(path).unwrap();
        let at = rng.random_range(0..bytes.len());
        match round % 3 {
            0 => bytes.truncate(at),
            1 => bytes[at] ^= 1 << rng.random_range(0..8),
            _ => bytes.extend((0..at).map(|_| rng.random::<u8>())),
        }
        fs::write(path, bytes).unwrap();
        open_and_fill(dir.path(), 9..12);
        let mut kept = intact(&open_and_fill(dir.path(), 0..0));
        kept.retain(|number| !(6..9).contains(number));
        assert_eq!(kept, Vec::from_iter((0..6).chain(9..12)), "in round {round}");
    }
}
