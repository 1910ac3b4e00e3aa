//! Checks a run of consensus alone: whatever any replica has applied stays in the log for good.
//!
//! A forced recovery begins a new *era*. Replicas that have not heard of it may still commit, and that
//! is doomed. Nothing that was committed in the new era may be lost, and nor may anything before it,
//! unless the operator was told so and accepted that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{machine::network::Machine, tap::hash};

/// What a leader proposes.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct Command {
    /// The latest era that its proposer has been told of.
    pub era: u32,
    /// The term of the leadership that proposed it.
    pub term: u64,
    pub number: u64,
    pub padding: Vec<u8>,
}

/// A replica's state, which stands for all that it has applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tip {
    pub length: usize,
    pub era: u32,
    pub term: u64,
    hash: u64,
}

impl Tip {
    fn after(self, command: &Command) -> Self {
        let (length, hash) = (self.length + 1, hash((self.hash, command)));
        Self { length, era: self.era.max(command.era), term: command.term, hash }
    }
}

/// A forced recovery whose era has no commit yet.
#[derive(Default)]
struct Forcing {
    survivors: Vec<Machine>,
    /// The generation that they were to begin. A newcomer may be the first to commit in it.
    generation: Option<u64>,
    may_lose: bool,
}

#[derive(Default)]
pub(crate) struct Commits {
    /// The state after each command that must never be lost.
    log: Vec<Tip>,
    /// The state before each that has been reached, by the hash of that one.
    before: BTreeMap<u64, Tip>,
    /// What each machine's replica has applied.
    applied: BTreeMap<Machine, Tip>,
    era: u32,
    forcing: Option<Forcing>,
}

impl Commits {
    pub fn latest(&self) -> Tip {
        self.log.last().copied().unwrap_or_default()
    }

    pub fn applied_on(&self, machine: Machine) -> Tip {
        self.applied.get(&machine).copied().unwrap_or_default()
    }

    /// Whether the log has `tip`, and `tip` has all that `earlier` has.
    pub fn follows(&self, tip: Tip, earlier: Tip) -> bool {
        tip.length >= earlier.length && self.at(tip.length) == Some(tip)
    }

    fn at(&self, length: usize) -> Option<Tip> {
        length.checked_sub(1).map_or(Some(Tip::default()), |index| self.log.get(index).copied())
    }

    /// Notes that the operator is about to force a recovery, and whether they accept a loss.
    pub fn begin_forcing(&mut self, may_lose: bool) {
        self.era += u32::from(self.forcing.is_none());
        self.forcing.get_or_insert_default().may_lose |= may_lose;
    }

    /// Notes that the operator has been told that the shard is recovered, on some of `survivors`.
    pub fn end_forcing(&mut self, survivors: Vec<Machine>, generation: Option<u64>) {
        if let Some(forcing) = &mut self.forcing {
            (forcing.survivors, forcing.generation) = (survivors, generation);
        }
    }

    pub fn is_forcing(&self) -> bool {
        self.forcing.is_some()
    }

    /// The era of what a leader of `generation` on `machine` proposes, if it has applied `tip`.
    pub fn era_for(&self, machine: Machine, generation: u64, tip: Tip) -> u32 {
        let begins = self
            .forcing
            .as_ref()
            .is_some_and(|it| it.survivors.contains(&machine) || it.generation == Some(generation));
        if begins { self.era } else { tip.era }
    }

    pub fn is_doomed(&self, tip: Tip) -> bool {
        tip.era < self.era
    }

    /// Notes that the replica on `machine` applies `command` to `tip`, and checks that.
    pub fn apply(
        &mut self,
        machine: Machine,
        tip: &mut Tip,
        command: &Command,
    ) -> Result<(), String> {
        let before = std::mem::replace(tip, tip.after(command));
        self.before.insert(tip.hash, before);
        self.applied.insert(machine, *tip);
        if self.is_doomed(*tip) {
            return Ok(());
        }
        if let Some(forcing) = self.forcing.take() {
            self.begin_era(before, forcing.may_lose)?;
        }
        if before == self.latest() {
            self.log.push(*tip);
        }
        if tip.term < before.term {
            return Err(format!("leadership {} came after {}", tip.term, before.term));
        }
        match self.follows(*tip, before) {
            true => Ok(()),
            false => {
                Err(format!("commit {} of {} is lost on n{machine}", tip.length, self.log.len()))
            }
        }
    }

    fn begin_era(&mut self, base: Tip, may_lose: bool) -> Result<(), String> {
        let lineage = std::iter::successors(Some(base), |it| self.before.get(&it.hash).copied());
        let mut log = Vec::from_iter(lineage.filter(|it| it.length > 0));
        log.reverse();
        let old = std::mem::replace(&mut self.log, log);
        match may_lose || self.log.starts_with(&old) {
            true => Ok(()),
            false => Err("a forced recovery lost commits, and did not say that it might".into()),
        }
    }
}

#[test]
fn a_newcomer_may_be_the_first_to_commit_after_a_forcing_and_an_earlier_generation_may_not() {
    let (survivor, newcomer, left_behind, mut commits) = (0, 1, 2, Commits::default());
    commits.begin_forcing(true);
    commits.end_forcing(vec![survivor], Some(1));
    let mut commit_on = |machine, generation| {
        let mut tip = Tip::default();
        let era = commits.era_for(machine, generation, tip);
        let command = Command { era, term: 1, number: 0, padding: Vec::new() };
        commits.apply(machine, &mut tip, &command).map(|()| commits.latest().length)
    };
    assert_eq!([commit_on(left_behind, 0), commit_on(newcomer, 1)], [Ok(0), Ok(1)]);
}
