//! The rule for the times that programs see on stored files, whatever runs those programs.
//!
//! A tree stores no times, so that equal checkouts are equal trees. A program is shown:
//!
//! 1. The time that a *table of times* has for the path, if it was given one. A table is an
//!    ordinary tree of [`row`]s, so what is looked up in it is observed like anything else.
//! 2. Otherwise, for a file, [`PathKey::time_of`] its path and its bytes. That changes with each
//!    edit and is the same in every checkout, as a precompiled header needs. Its order means nothing,
//!    so a client gives a table to every program that is not known to ignore that order.
//! 3. Otherwise [`UNDATED_NS`].
//!
//! What the program writes is newer than all of those. `journal/file-times.md` says why no rule can
//! do without the table.

use std::collections::{BTreeSet, HashMap};

use kiln_types::{Handle, Item, TreeEntry};

const SECOND_NS: u64 = 1_000_000_000;
/// The coarse clock that dates files can make a gap this much shorter than it was.
const TICK_NS: u64 = 10_000_000;
/// The start of 1981. ZIP cannot record a time before 1980, in any zone.
const EARLIEST_S: u64 = 347_155_200;
/// The start of 2000, which is later than any time that derives from a file's bytes.
pub const UNDATED_NS: u64 = 946_684_800 * SECOND_NS;

/// Stands for a path from a program's root. It is also the inode number of what is there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PathKey(pub u64);

impl PathKey {
    /// The root's.
    pub fn root() -> Self {
        Self(0).child("/")
    }

    /// That of a native command's standard input, which is outside its root.
    pub fn stdin() -> Self {
        Self(0).child("stdin")
    }

    /// That of `name` in this folder.
    pub fn child(self, name: &str) -> Self {
        // Some programs keep inodes in signed integers, and some take zero for a deleted entry.
        Self((self.hash_with(name.as_bytes()) >> 1).max(1))
    }

    /// The name of its row in a table of times.
    pub fn name(self) -> String {
        format!("{:016x}", self.0)
    }

    /// The time of a file here that has no row. Clang compares whole seconds, so all the bits are
    /// in those. The path counts, because GCC takes equal headers with equal times for one file.
    pub fn time_of(self, content: Handle) -> u64 {
        let span_s = UNDATED_NS / SECOND_NS - EARLIEST_S;
        (EARLIEST_S + self.hash_with(&content.hash) % span_s) * SECOND_NS
    }

    fn hash_with(self, bytes: &[u8]) -> u64 {
        let hash = blake3::Hasher::new().update(&self.0.to_le_bytes()).update(bytes).finalize();
        u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

/// A row of a table of times. It is a symlink, because that needs no object of its own.
pub fn row(path: PathKey, time_ns: i128) -> TreeEntry {
    TreeEntry { name: path.name(), item: Item::Symlink(time_ns.to_string()) }
}

/// The time in a [`row`], given its target.
pub fn time_in_row(target: &str) -> Option<i128> {
    target.parse().ok()
}

/// If a native command has this variable, the list of what it looked at ends with a
/// [`LeftTime::row`] for each file and folder that it left. Earlier releases pass over it.
pub const LIST_TIMES: &str = "KILN_LIST_TIMES";

/// The time that a command left on a file or a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeftTime<'a> {
    /// That of a moment in its run.
    Written {
        /// How many earlier moments its other files have.
        rank: u32,
        /// How many whole seconds later the last of those moments is.
        age_s: u32,
    },
    /// Any other, as from `tar x`, `cp -p` or `mv`.
    Set {
        /// As the command saw it.
        time_ns: i64,
        /// The path of a file that was shown with this time, or nothing.
        source: &'a str,
    },
}

impl<'a> LeftTime<'a> {
    /// The letter that each row begins with.
    pub const LETTER: u8 = b't';

    /// What stands for each of the moments at which a command's files were written.
    pub fn of_moments(times_ns: BTreeSet<i64>) -> HashMap<i64, Self> {
        let last_ns = times_ns.last().copied().unwrap_or_default();
        let age_s =
            |time_ns| (last_ns.abs_diff(time_ns).saturating_add(TICK_NS) / SECOND_NS) as u32;
        times_ns
            .into_iter()
            .zip(0..)
            .map(|(it, rank)| (it, Self::Written { rank, age_s: age_s(it) }))
            .collect()
    }

    /// Says that `path` has this time.
    pub fn row(self, path: &str) -> String {
        match self {
            Self::Written { rank, age_s } => format!("t{rank}+{age_s} {path}"),
            Self::Set { time_ns, source } => format!("t{time_ns},{} {source}{path}", source.len()),
        }
    }

    /// The path and the time in a [`Self::row`].
    pub fn in_row(row: &'a [u8]) -> Option<(&'a str, Self)> {
        let row = str::from_utf8(row.strip_prefix(&[Self::LETTER])?).ok()?;
        let (numbers, paths) = row.split_once(' ')?;
        let Some((time_ns, source_bytes)) = numbers.split_once(',') else {
            let (rank, age_s) = numbers.split_once('+')?;
            return Some((
                paths,
                Self::Written { rank: rank.parse().ok()?, age_s: age_s.parse().ok()? },
            ));
        };
        let (source, path) = paths.split_at_checked(source_bytes.parse().ok()?)?;
        Some((path, Self::Set { time_ns: time_ns.parse().ok()?, source }))
    }
}

#[test]
fn a_left_time_is_read_back_whatever_its_paths() {
    for time in
        [LeftTime::Written { rank: 3, age_s: 2 }, LeftTime::Set { time_ns: -5, source: "é, 1" }]
    {
        assert_eq!(LeftTime::in_row(time.row("a 2,b").as_bytes()), Some(("a 2,b", time)));
    }
    assert_eq!(["f1 a", "t1,1 é", "t1,9 a"].map(|it| LeftTime::in_row(it.as_bytes())), [None; 3]);
}

#[test]
fn times_never_change_since_stored_precompiled_headers_record_them() {
    let header = PathKey::root().child("rules.h");
    let time_s = |path: PathKey, text| path.time_of(crate::blob_handle(text).unwrap()) / SECOND_NS;
    let other = PathKey::root().child("copy.h");
    assert_eq!(
        [time_s(header, b"3"), time_s(header, b"5"), time_s(other, b"3")],
        [786461753, 888051087, 755548798]
    );
}
