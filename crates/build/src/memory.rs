//! What Kiln remembers of a build folder: what each step saw, and what it left.
//!
//! This is a cache, kept outside the folder. Without it every step goes to the cluster, which
//! reuses what it can.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    io::{self, Write},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use ahash::RandomState;
use indexmap::IndexSet;
use serde::{Deserialize, Serialize};

use crate::{
    disk::{Disk, Hashes, State},
    shown::Habits,
};

/// The checksum depends on this, so raising the version makes older files count as damaged.
const CHECKSUM_CONTEXT: &str = "kiln build memory, version 9";
const KEEP_UNUSED: Duration = Duration::from_secs(30 * 24 * 3600);

/// Indexes [`Memory::facts`].
pub type FactId = u32;

#[derive(Default, Serialize, Deserialize)]
pub struct Memory {
    pub places: IndexSet<String, RandomState>,
    /// Each says that the place with this index was in this state. Steps share most of theirs.
    pub facts: IndexSet<(u32, State), RandomState>,
    /// By their first outputs.
    pub steps: HashMap<String, PastStep, RandomState>,
    /// How much memory a step turned out to need, if that was more than steps get at first.
    pub memory_bytes: HashMap<String, u64, RandomState>,
    pub habits: Habits,
    /// The outputs that steps made out of nothing, and could make again.
    pub own_outputs: HashMap<String, kiln_types::Handle, RandomState>,
    /// The steps that could not be rechecked, and the time that each one's output had then.
    pub refused: HashMap<String, Option<i64>, RandomState>,
    /// When each step's last rechecks on this machine ran and were undone, if they failed.
    pub undone_ns: HashMap<String, Vec<RangeInclusive<i64>>, RandomState>,
    /// How many facts there were when the unused ones were last dropped.
    used_fact_count: usize,
}

/// A step's last success.
#[derive(Serialize, Deserialize)]
pub struct PastStep {
    /// A hash of its command, and of the options that could change its result.
    pub key: [u8; 32],
    /// The places that it looked at, and did not change.
    pub saw: FactSet,
    pub left: FactSet,
    /// Whether it ran on the cluster, so that those are complete.
    pub is_observed: bool,
    /// What it would have put in place of the user's edits, if Ninja had run it.
    pub spared: BTreeMap<String, State>,
    /// When it last ended a run that was no recheck, unless that was this one.
    pub due_ns: Option<i64>,
    /// When it ran, if that was on this machine.
    pub ran_here_ns: Option<RangeInclusive<i64>>,
    /// When it was rechecked here while undeclared files changed, since it was last due.
    pub busy_ns: Vec<RangeInclusive<i64>>,
    /// Those of its undeclared inputs that changed while it ran on this machine.
    pub changed_as_it_ran: Vec<String>,
    /// Whether it failed when it was run again for no reason.
    pub cannot_repeat: bool,
    /// The time in its entry in Ninja's log. If that differs, Ninja has run the step since.
    pub logged_ns: Option<i64>,
    /// A digest of the hard links among those, if there are any.
    pub links: Option<[u8; 32]>,
    /// Whether it turned out that it cannot run on the cluster.
    pub runs_here: bool,
    /// Whether it left out a file without which Ninja runs it every time.
    pub is_endless: bool,
}

/// The gaps between sorted ids, most of which take one byte. A large build has millions.
#[derive(Serialize, Deserialize)]
pub struct FactSet(#[serde(with = "serde_bytes")] Vec<u8>);

impl FromIterator<FactId> for FactSet {
    fn from_iter<T: IntoIterator<Item = FactId>>(ids: T) -> Self {
        let (mut ids, mut bytes, mut last) = (Vec::from_iter(ids), Vec::new(), 0);
        ids.sort_unstable();
        ids.dedup();
        for id in ids {
            bytes = postcard::to_extend(&(id - last), bytes).expect("a number always encodes");
            last = id;
        }
        Self(bytes)
    }
}

impl FactSet {
    pub fn iter(&self) -> impl Iterator<Item = FactId> {
        let (mut rest, mut id) = (&self.0[..], 0);
        std::iter::from_fn(move || {
            let gap: u32;
            (gap, rest) = postcard::take_from_bytes(rest).ok()?;
            id += gap;
            Some(id)
        })
    }
}

impl Memory {
    pub fn add_fact(&mut self, place: &str, state: State) -> FactId {
        let known = self.places.get_index_of(place);
        let place = known.unwrap_or_else(|| self.places.insert_full(place.into()).0);
        self.facts.insert_full((place as u32, state)).0 as FactId
    }

    pub fn fact(&self, id: FactId) -> (&str, &State) {
        let (place, state) = &self.facts[id as usize];
        (&self.places[*place as usize], state)
    }

    fn drop_unused_facts(&mut self) {
        let (mut kept, mut new_ids) = (Self::default(), vec![None; self.facts.len()]);
        let mut steps = std::mem::take(&mut self.steps);
        for set in steps.values_mut().flat_map(|it| [&mut it.saw, &mut it.left]) {
            let renumber = |id| {
                let (place, state) = self.fact(id);
                *new_ids[id as usize].get_or_insert_with(|| kept.add_fact(place, state.clone()))
            };
            *set = set.iter().map(renumber).collect();
        }
        (self.places, self.facts, self.steps) = (kept.places, kept.facts, steps);
        self.used_fact_count = self.facts.len();
    }
}

/// The file that holds one build folder's [`Memory`].
pub struct MemoryFile(Option<PathBuf>);

impl MemoryFile {
    pub fn of(build_folder: &str) -> Self {
        let name = blake3::hash(build_folder.as_bytes()).to_hex();
        Self(kiln_client::cache_dir().map(|it| it.join("builds").join(name.as_str())))
    }

    /// A file that is missing, old or damaged counts as empty.
    pub fn load(&self) -> (Memory, Disk) {
        _ = self.0.as_ref().map(|it| fs::File::open(it)?.set_modified(SystemTime::now()));
        let (memory, boot, hashes) = self.0.as_deref().and_then(read).unwrap_or_default();
        // Stamps hold only until the machine stops.
        let is_same_boot = boot.is_some() && boot == kiln_files::boot_id();
        (memory, if is_same_boot { Disk::new(hashes) } else { Disk::default() })
    }

    /// The memories of all other build folders.
    pub fn others(&self) -> impl Iterator<Item = Memory> {
        let entries = self.0.iter().flat_map(|it| fs::read_dir(it.with_file_name(""))).flatten();
        let paths = entries.flatten().map(|it| it.path()).filter(|it| self.0.as_ref() != Some(it));
        paths.filter_map(|it| Some(read(&it)?.0))
    }

    pub fn save(&self, memory: &mut Memory, disk: &Disk) -> io::Result<()> {
        let path = self.0.as_ref().ok_or(io::Error::other("there is no home folder"))?;
        if memory.facts.len() > 2 * memory.used_fact_count {
            memory.drop_unused_facts();
        }
        let contents = (&*memory, kiln_files::boot_id(), &*disk.hashes.read());
        let encoded = postcard::to_stdvec(&contents).map_err(io::Error::other)?;
        let folder = path.with_file_name("");
        fs::create_dir_all(&folder)?;
        let mut file = tempfile::NamedTempFile::new_in(&folder)?;
        file.write_all(&blake3::derive_key(CHECKSUM_CONTEXT, &encoded))?;
        file.write_all(&encoded)?;
        file.persist(path)?;
        for entry in fs::read_dir(folder)?.flatten() {
            let age = entry.metadata().and_then(|it| it.modified()).map(|it| it.elapsed());
            if matches!(age, Ok(Ok(age)) if age > KEEP_UNUSED) {
                _ = fs::remove_file(entry.path());
            }
        }
        Ok(())
    }
}

fn read(path: &Path) -> Option<(Memory, Option<u128>, Hashes)> {
    let bytes = fs::read(path).ok()?;
    let (sum, encoded) = bytes.split_first_chunk()?;
    let is_whole = *sum == blake3::derive_key(CHECKSUM_CONTEXT, encoded);
    is_whole.then(|| postcard::from_bytes(encoded).ok())?
}
