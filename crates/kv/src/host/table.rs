//! One host's sets on its disk, in an LSM tree (fjall). Everything here blocks.

use std::{
    collections::{BTreeMap, btree_map},
    fs,
    ops::Bound,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use fjall::PersistMode;
use kiln_types::ShardId;
use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;

use super::{
    files::{Generation, value_budget_bytes},
    filter::KeyFilter,
    usage::{Eviction, HostUsage, UsageScan},
};
use crate::{
    Key,
    set::{OnConflict, ValueSet, now_unix_s},
    wire::{BATCH_BYTES, BATCH_KEYS, next_batch},
};

const CHECKSUM_BYTES: usize = 8;
/// The errors that mean a temporary shortage of some resource. Any other error could recur each
/// time that the table is opened, so the table is discarded.
const SHORTAGES: [Errno; 6] =
    [Errno::NOSPC, Errno::DQUOT, Errno::FBIG, Errno::MFILE, Errno::NFILE, Errno::NOMEM];

/// Why the table must be opened again.
#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum Fault {
    /// The disk is full, or something else is short. What is stored may be sound.
    #[error("it cannot write or open files: {0}")]
    Transient(String),
    /// What is stored cannot be read or understood, and must be discarded.
    #[error("it is damaged: {0}")]
    Damage(String),
}

impl From<fjall::Error> for Fault {
    fn from(error: fjall::Error) -> Self {
        use fjall::{Error, LsmError};
        let may_pass = match &error {
            Error::Io(cause) | Error::Storage(LsmError::Io(cause)) => {
                Errno::from_io_error(cause).is_some_and(|errno| SHORTAGES.contains(&errno))
            }
            // If damage poisoned it, the scan that follows each opening will find that.
            Error::Poisoned | Error::Locked => true,
            _ => false,
        };
        if may_pass { Self::Transient(error.to_string()) } else { Self::Damage(error.to_string()) }
    }
}

type Result<T> = std::result::Result<T, Fault>;

pub(super) struct Table {
    dir: PathBuf,
    files: RwLock<Generation>,
    /// What has been written since the files were last measured.
    unmeasured_bytes: AtomicU64,
    shard_count: u16,
    /// A key is added before it is written. The lock is never held while the database is used.
    pub filter: RwLock<KeyFilter>,
    /// Its lock is held while sets are read, changed and written back.
    pub usage: Mutex<HostUsage>,
}

impl Table {
    pub fn open(dir: &Path, shard_count: u16, budget_bytes: u64) -> Result<Self> {
        let files = RwLock::new(Generation::open_current(&dir.join("database"), budget_bytes)?);
        let usage = Mutex::new(HostUsage::new(value_budget_bytes(budget_bytes)));
        let (unmeasured_bytes, filter) = Default::default();
        Ok(Self { dir: dir.into(), files, unmeasured_bytes, shard_count, filter, usage })
    }

    /// The sets of as many of the first `keys` as fit.
    pub fn get(&self, keys: &[Key], max_bytes: usize) -> Result<Vec<ValueSet>> {
        let mut sets = keys.iter().take(BATCH_KEYS).map(|key| self.read(key));
        let size_bytes = |set: &Result<ValueSet>| set.as_ref().map_or(0, ValueSet::size_bytes);
        next_batch(&mut sets, max_bytes.min(BATCH_BYTES), size_bytes).into_iter().collect()
    }

    /// Whether the filter rules out each of `keys`. This alone does not block.
    pub fn lacks_all(&self, keys: &[Key]) -> bool {
        let filter = self.filter.read();
        keys.iter().all(|key| filter.rules_out(key))
    }

    /// The next of a shard's sets, in order of key.
    pub fn scan(&self, shard: ShardId, after: Option<Key>) -> Result<Vec<(Key, ValueSet)>> {
        let first = Bound::Included(stored_key(shard, &Key([0; 32])));
        let start = after.map_or(first, |key| Bound::Excluded(stored_key(shard, &key)));
        let end = Bound::Included(stored_key(shard, &Key([0xff; 32])));
        let files = self.files.read();
        let mut sets = files.sets.range((start, end)).map(|pair| {
            let (stored_key, encoded) = pair.into_inner()?;
            let key = stored_key.last_chunk().map(|&key| Key(key));
            let key = key.ok_or_else(|| Fault::Damage("a key is too short".into()))?;
            Ok((key, decode(&key, &encoded)))
        });
        let size_bytes = |it: &Result<(Key, ValueSet)>| {
            size_of::<Key>() + it.as_ref().map_or(0, |(_, set)| set.size_bytes())
        };
        next_batch(&mut sets, BATCH_BYTES, size_bytes).into_iter().collect()
    }

    /// Merges in whichever of `sets` their users have room for.
    pub fn merge(&self, sets: Vec<(Key, ValueSet)>, on_conflict: OnConflict) -> Result<()> {
        let (mut usage, now_s) = (self.usage.lock(), now_unix_s());
        let mut changed = BTreeMap::new();
        for (key, mut arriving) in sets {
            if !usage.admits(&arriving) {
                continue;
            }
            // A use that is stamped with a wrong, future time would never grow old.
            let uses = arriving.0.iter_mut().flat_map(|value| &mut value.uses);
            uses.for_each(|it| it.unix_s = it.unix_s.min(now_s));
            let set = match changed.entry(key) {
                btree_map::Entry::Occupied(set) => set.into_mut(),
                btree_map::Entry::Vacant(vacant) => vacant.insert(self.read(&key)?),
            };
            usage.change(set, |set| set.merge(arriving, on_conflict));
        }
        self.write(changed, &usage)
    }

    /// Adds the page after `after` to `usage_scan`. Returns its last key, or `None` at the end.
    pub fn usage_scan(
        &self,
        shard: ShardId,
        after: Option<Key>,
        usage_scan: &mut UsageScan,
    ) -> Result<Option<Key>> {
        let page = self.scan(shard, after)?;
        for (key, set) in &page {
            usage_scan.add(set);
            self.filter.write().insert(key);
        }
        Ok(page.last().map(|&(key, _)| key))
    }

    /// Applies `eviction` to the page after `after`. Returns its last key, or `None` at the end.
    pub fn evict(
        &self,
        shard: ShardId,
        after: Option<Key>,
        eviction: &mut Eviction,
    ) -> Result<Option<Key>> {
        let mut usage = self.usage.lock();
        let mut page = self.scan(shard, after)?;
        let last = page.last().map(|&(key, _)| key);
        page.retain_mut(|(_, set)| {
            usage.change(set, |set| eviction.apply(set)) || set.0.is_empty()
        });
        self.write(page, &usage).map(|()| last)
    }

    /// Makes what has been written outlive a power cut, and not only the process.
    pub fn sync(&self) -> Result<()> {
        Ok(self.files.read().database.persist(PersistMode::SyncData)?)
    }

    /// Whether the other hosts' sets of `shard` have been copied here.
    pub fn is_backfilled(&self, shard: ShardId) -> bool {
        self.filled_mark(shard).exists()
    }

    /// If this fails, the worst that follows is that sets are copied once more or once less.
    pub fn set_backfilled(&self, shard: ShardId, is_backfilled: bool) {
        let mark = self.filled_mark(shard);
        _ = if is_backfilled { fs::write(mark, []) } else { fs::remove_file(mark) };
    }

    fn filled_mark(&self, shard: ShardId) -> PathBuf {
        self.dir.join(format!("filled-{shard}"))
    }

    fn read(&self, key: &Key) -> Result<ValueSet> {
        if self.filter.read().rules_out(key) {
            return Ok(ValueSet::default());
        }
        let encoded = self.files.read().sets.get(stored_key(key.shard(self.shard_count), key))?;
        Ok(encoded.map_or_else(ValueSet::default, |encoded| decode(key, &encoded)))
    }

    /// The caller has locked `usage`, so nothing else is written meanwhile.
    fn write(
        &self,
        sets: impl IntoIterator<Item = (Key, ValueSet)>,
        usage: &HostUsage,
    ) -> Result<()> {
        let files = self.files.read();
        let mut batch = files.database.batch().durability(Some(PersistMode::Buffer));
        for (key, set) in sets {
            self.filter.write().insert(&key);
            let stored_key = stored_key(key.shard(self.shard_count), &key);
            self.unmeasured_bytes.fetch_add((stored_key.len() + set.size_bytes()) as u64, Relaxed);
            match set.0.is_empty() {
                true => batch.remove(&files.sets, stored_key),
                false => batch.insert(&files.sets, stored_key, encode(&key, &set)),
            }
        }
        batch.commit()?;
        if self.unmeasured_bytes.load(Relaxed) < files.slack_bytes() {
            return Ok(());
        }
        self.unmeasured_bytes.store(0, Relaxed);
        if files.needs_copying(usage.total_bytes()) {
            let next = files.copy()?;
            drop(files);
            let old = std::mem::replace(&mut *self.files.write(), next);
            old.remove()?;
        }
        Ok(())
    }
}

/// A shard's keys lie together, so that a new host can be sent them without reading the rest.
fn stored_key(shard: ShardId, key: &Key) -> Vec<u8> {
    [&shard.0.to_be_bytes()[..], &key.0].concat()
}

/// The checksum covers the key, so no fault in the database can give one key another's values.
fn checksum(key: &Key, encoded: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = blake3::keyed_hash(&key.0, encoded);
    std::array::from_fn(|at| hash.as_bytes()[at])
}

fn encode(key: &Key, set: &ValueSet) -> Vec<u8> {
    let mut encoded = postcard::to_stdvec(set).expect("plain data always encodes");
    encoded.extend(checksum(key, &encoded));
    encoded
}

/// A damaged set is an empty one.
fn decode(key: &Key, stored: &[u8]) -> ValueSet {
    let intact = stored.split_last_chunk().filter(|(encoded, sum)| checksum(key, encoded) == **sum);
    intact.and_then(|(encoded, _)| postcard::from_bytes(encoded).ok()).unwrap_or_default()
}

#[test]
fn a_set_with_any_bit_changed_or_under_another_key_is_empty() {
    use crate::set::{SetValue, Use};
    let (key, uses) = (Key([1; 32]), vec![Use::now("ada")]);
    let set = ValueSet(vec![SetValue { id: 7, bytes: "result".into(), uses }]);
    let stored = encode(&key, &set);
    assert_eq!(decode(&key, &stored), set);
    assert_eq!(decode(&Key([2; 32]), &stored), ValueSet::default());
    for bit in 0..stored.len() * 8 {
        let mut damaged = stored.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(decode(&key, &damaged), ValueSet::default());
    }
}
