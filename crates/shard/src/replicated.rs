//! A shard's state, in whichever format its log has reached.
//!
//! No entry is applied under other rules than it was written under. So a state of an earlier format stays
//! in a frozen state machine until a later format's first entry is due, or this replica leads. Those
//! are the same place in the log, since all that earlier leaders committed comes before a leadership.

use std::io::{self, BufWriter, Write};

use kiln_consensus::LazyBytes;
use kiln_net::{Principal, Revoked};
use kiln_upgrade::{FORMAT_VERSION, ReadError, Stored};

use crate::{entry::EarlierEntry, state::ShardState};

pub(crate) const STATE: Stored<ShardState> = Stored::new("state");
pub(crate) const STATE_12: Stored<kiln_format12::State> = Stored::frozen("state", 12);
pub(crate) const STATE_13: Stored<kiln_format13::State> = Stored::frozen("state", 13);
const SNAPSHOT_BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Default)]
pub(crate) struct Replicated {
    /// It is empty unless the stage is [`Stage::Current`].
    pub(crate) state: ShardState,
    stage: Stage,
}

/// Which state machine holds the state. A replica only ever moves down this list.
#[derive(Clone, Default)]
enum Stage {
    /// Nothing has been applied, so the first entry may be of any format.
    #[default]
    Empty,
    Format7(Box<kiln_format7::State>),
    Through12(Box<kiln_format12::State>),
    Format13(Box<kiln_format13::State>),
    Current,
}

impl Replicated {
    pub(crate) fn restore(snapshot: &[u8]) -> Result<Self, ReadError> {
        Ok(match kiln_upgrade::split(snapshot)? {
            (7, bytes) => Self::at(Stage::Format7(postcard::from_bytes(bytes)?)),
            (format @ 8..=12, bytes) => match STATE_12.read_in(format, bytes)? {
                empty if empty.format() == 0 => Self::default(),
                state => Self::at(Stage::Through12(state.into())),
            },
            (13, bytes) => Self::at(Stage::Format13(STATE_13.read_in(13, bytes)?.into())),
            (format, bytes) => Self { state: STATE.read_in(format, bytes)?, stage: Stage::Current },
        })
    }

    fn at(stage: Stage) -> Self {
        Self { state: ShardState::default(), stage }
    }

    /// This costs only a copy, which shares nearly all its memory with the state.
    pub(crate) fn snapshot(&self) -> LazyBytes {
        let Self { state, stage } = self.clone();
        LazyBytes::new(move |out| {
            let mut buffered = BufWriter::with_capacity(SNAPSHOT_BUFFER_BYTES, out);
            let encoded = match &stage {
                // Entries of any format may still follow, and only this type can say so.
                Stage::Empty => STATE_12.write(&Default::default(), &mut buffered),
                Stage::Format7(old) => {
                    postcard::to_io(old, &mut buffered).map(drop).map_err(io::Error::other)
                }
                Stage::Through12(old) => STATE_12.write(old, &mut buffered),
                Stage::Format13(old) => STATE_13.write(old, &mut buffered),
                Stage::Current => STATE.write(&state, &mut buffered),
            };
            // Postcard hides why a write failed, and the flush does not.
            buffered.flush().and(encoded)
        })
    }

    /// The format whose rules applied the last entry, or zero before the first.
    pub(crate) fn format(&self) -> u32 {
        match &self.stage {
            Stage::Empty => 0,
            Stage::Format7(_) => 7,
            Stage::Through12(old) => old.format(),
            Stage::Format13(_) => 13,
            Stage::Current => FORMAT_VERSION,
        }
    }

    /// The credentials that must be refused, even before the state has been converted.
    pub(crate) fn revoked(&self) -> Revoked {
        let of_12 = |(subject, &generation): (&_, &u32)| match subject {
            kiln_format12::Principal::Node(name) => (Principal::Node(name.clone()), generation),
            kiln_format12::Principal::Person(name) => (Principal::Person(name.clone()), generation),
        };
        let of_13 = |(subject, &generation): (&_, &u32)| match subject {
            kiln_format13::Principal::Node(name) => (Principal::Node(name.clone()), generation),
            kiln_format13::Principal::Person(name) => (Principal::Person(name.clone()), generation),
        };
        match &self.stage {
            Stage::Through12(old) => old.revoked().iter().map(of_12).collect(),
            Stage::Format13(old) => old.revoked().iter().map(of_13).collect(),
            _ => self.state.registry.revoked().clone(),
        }
    }

    /// The state must have [entered](Self::into_format) the entry's format.
    pub(crate) fn apply_earlier(&mut self, entry: EarlierEntry) {
        assert_eq!(self.format(), entry.format());
        match (&mut self.stage, entry) {
            (Stage::Format7(old), EarlierEntry::Format7(entry)) => old.apply(entry),
            (Stage::Through12(old), EarlierEntry::Through12 { entry, .. }) => old.apply(entry),
            (Stage::Format13(old), EarlierEntry::Format13(entry)) => old.apply(entry),
            _ => unreachable!("each format has one state machine"),
        }
    }

    /// Makes the state ready for entries of `format`. This takes several times as long as restoring a snapshot.
    pub(crate) fn into_format(mut self, format: u32) -> Result<Self, ReadError> {
        let now = self.format();
        if now > format {
            let disorder = format!("format {format} follows format {now} in the log");
            return Err(ReadError::Conversion(disorder));
        }
        while self.format() < format {
            self = self.step_towards(format)?;
        }
        Ok(self)
    }

    /// Moves on by one stage, or to a later format of the same stage.
    fn step_towards(self, format: u32) -> Result<Self, ReadError> {
        let stage = match (self.stage, format) {
            (Stage::Empty, 7) => Stage::Format7(Box::default()),
            (Stage::Empty, ..=12) => Stage::Through12(Box::default()),
            (Stage::Empty, 13) => Stage::Format13(Box::default()),
            (Stage::Empty, _) => Stage::Current,
            (Stage::Format7(old), _) => {
                Stage::Through12(STATE_12.read_in(7, &into_bytes(old)?)?.of_format_7().into())
            }
            (Stage::Through12(mut old), _) if old.format() < 12 => {
                old.enter_format(format.min(12));
                Stage::Through12(old)
            }
            (Stage::Through12(mut old), _) => {
                // A root that is ending shows its names when its sweep is over, and which it shows depends on the rules.
                old.finish_sweeps();
                let mut state = STATE_13.read_in(12, &into_bytes(old)?)?;
                state.begin_tries_after_upgrade();
                Stage::Format13(state.into())
            }
            (Stage::Format13(old), _) => {
                let given_up = old.given_up();
                let mut state = STATE.read_in(13, &into_bytes(old)?)?;
                state.ledger.give_up(|node| given_up.contains(&node.0));
                state.note_roles(state.registry.people().into_iter().map(|it| it.0));
                state.ledger.replace_timers_after_upgrade();
                return Ok(Self { state, stage: Stage::Current });
            }
            (Stage::Current, _) => return Err(ReadError::Format(format)),
        };
        Ok(Self::at(stage))
    }
}

/// Frees the old state before the new one is built, so that the two are never in memory together.
fn into_bytes(old: impl serde::Serialize) -> postcard::Result<Vec<u8>> {
    postcard::to_stdvec(&old)
}

#[test]
fn fuzz_snapshots() {
    use rand::{SeedableRng, rngs::StdRng};

    let bytes_of = |it: &Replicated| it.snapshot().to_vec().unwrap();
    let wild = (0..200).map(|seed| match &mut StdRng::seed_from_u64(seed) {
        rng if seed % 4 == 0 => {
            // The search for a sound value rarely gets to the end of a whole state.
            let mut state = ShardState::default();
            (state.ledger, state.catalog) = (kiln_fuzz::wild(rng), kiln_fuzz::wild(rng));
            (state.registry, state.audit) = (kiln_fuzz::wild(rng), kiln_fuzz::wild(rng));
            Replicated { state, stage: Stage::Current }
        }
        rng if seed % 4 == 2 => {
            let old = into_bytes(kiln_fuzz::wild::<kiln_format12::State>(rng)).unwrap();
            Replicated::at(Stage::Format13(STATE_13.read_in(12, &old).unwrap_or_default().into()))
        }
        rng if seed % 4 == 1 => Replicated::at(Stage::Through12(kiln_fuzz::wild(rng))),
        rng => Replicated::at(Stage::Format7(kiln_fuzz::wild(rng))),
    });
    let sound = Vec::from_iter(wild.chain([Replicated::default()]).map(|it| bytes_of(&it)));
    let damaged = (0..4_000).zip(sound.iter().cycle()).map(|(at, it)| kiln_fuzz::damaged(it, at));
    let seeds = sound.iter().cloned().chain(damaged);
    kiln_fuzz::fuzz("snapshots", seeds, &["restored", "refused"], |input| {
        // Archived jobs are converted with no frozen type to check them first.
        _ = STATE.read(input);
        let Ok(state) = Replicated::restore(input) else { return "refused" };
        assert!(Replicated::restore(&bytes_of(&state)).is_ok(), "its next snapshot is unreadable");
        "restored"
    });
}
