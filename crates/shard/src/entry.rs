//! An entry of a shard's log, which says in which format it was written.
//!
//! It is a zero, the format, and the bytes of an [`EntryBody`]. An entry of format 7 starts with its term
//! instead, which is never zero.

use std::{fmt, time::Duration};

use bytes::Bytes;
use kiln_ledger::LedgerCommand;
use kiln_upgrade::{FORMAT_VERSION, ReadError, Stored};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, SeqAccess, Visitor},
    ser,
};

use crate::state::StateChange;

pub(crate) const ENTRY: Stored<EntryBody> = Stored::new("entry");
pub(crate) const ENTRY_12: Stored<kiln_format12::Entry> = Stored::frozen("entry", 12);
pub(crate) const ENTRY_13: Stored<kiln_format13::Entry> = Stored::frozen("entry", 13);

/// One entry of a shard's log.
#[derive(Clone, Debug)]
pub struct ShardEntry(pub(crate) Logged);

#[derive(Clone, Debug)]
pub(crate) enum Logged {
    Current(EntryBody),
    Earlier(Box<EarlierEntry>),
}

/// An entry that only a frozen state machine may apply.
#[derive(Clone, Debug)]
pub(crate) enum EarlierEntry {
    Format7(kiln_format7::Entry),
    /// It has been read into the types of format 12, and must be applied by the rules of `format`.
    Through12 {
        format: u32,
        entry: kiln_format12::Entry,
    },
    Format13(kiln_format13::Entry),
}

impl EarlierEntry {
    pub(crate) fn format(&self) -> u32 {
        match self {
            Self::Format7(_) => 7,
            Self::Through12 { format, .. } => *format,
            Self::Format13(_) => 13,
        }
    }

    /// Whether it revokes a credential.
    pub(crate) fn revokes(&self) -> bool {
        match self {
            Self::Format7(_) => false,
            Self::Through12 { entry, .. } => entry.revokes(),
            Self::Format13(entry) => entry.revokes(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EntryBody {
    /// The leadership that proposed it.
    pub(crate) term: u64,
    /// When it was proposed, by the leader's wall clock. It is used only for tasks' histories.
    pub(crate) stamp_unix_us: u64,
    /// What the shard's clock said then.
    #[serde(default)]
    pub(crate) clock: Duration,
    pub(crate) change: StateChange,
}

impl ShardEntry {
    pub(crate) fn new(term: u64, stamp_unix_us: u64, clock: Duration, change: StateChange) -> Self {
        let body = EntryBody { term, stamp_unix_us, clock, change };
        Self(Logged::Current(body))
    }

    /// The leadership that proposed it, and what the shard's clock said then.
    pub fn term_and_clock(&self) -> Option<(u64, Duration)> {
        let Logged::Current(body) = &self.0 else { return None };
        Some((body.term, body.clock))
    }

    /// What its leader's time of day said when it was proposed.
    pub fn stamp(&self) -> Option<Duration> {
        let Logged::Current(body) = &self.0 else { return None };
        Some(Duration::from_micros(body.stamp_unix_us))
    }

    /// What it asks of the ledger.
    pub fn commands(&self) -> &[LedgerCommand] {
        match &self.0 {
            Logged::Current(EntryBody { change: StateChange::Ledger(all), .. }) => all,
            _ => &[],
        }
    }
}

impl Serialize for ShardEntry {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Logged::Current(body) = &self.0 else {
            return Err(ser::Error::custom("an entry of an earlier format is never written again"));
        };
        let body = Bytes::from(postcard::to_stdvec(body).map_err(ser::Error::custom)?);
        (0u64, FORMAT_VERSION, body).serialize(to)
    }
}

impl<'de> Deserialize<'de> for ShardEntry {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(3, EntryVisitor).map(Self)
    }
}

struct EntryVisitor;

impl<'de> Visitor<'de> for EntryVisitor {
    type Value = Logged;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an entry of a shard's log")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Logged, A::Error> {
        let earlier = |entry| Logged::Earlier(Box::new(entry));
        if next::<u64, A>(&mut parts)? != 0 {
            return next(&mut parts).map(EarlierEntry::Format7).map(earlier);
        }
        let (format, bytes) = (next(&mut parts)?, next(&mut parts)?);
        let entry = match format {
            8..=12 => (ENTRY_12.read_in(format, bytes))
                .map(|entry| earlier(EarlierEntry::Through12 { format, entry })),
            13 => ENTRY_13.read_in(format, bytes).map(EarlierEntry::Format13).map(earlier),
            FORMAT_VERSION => ENTRY.read_in(format, bytes).map(Logged::Current),
            _ => Err(ReadError::Format(format)),
        };
        // Postcard drops the text of an error.
        let entry = entry.inspect_err(|error| tracing::error!(%error, "cannot read an entry"));
        entry.map_err(de::Error::custom)
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| de::Error::custom("an entry is cut short"))
}
