//! Finds each new child's counterpart among the children of its parent's counterpart.
//!
//! A child's features vote for the earlier child that had them. One that has lost all of its own,
//! as an edited file has, takes the counterpart that is next in line, much as `diff` aligns a
//! changed line by the lines around it.

use std::collections::{BTreeSet, HashMap};

use foldhash::fast::RandomState;
use kiln_types::{Hint, Spec};

use crate::{
    ChildrenProfile,
    features::{Feature, Features},
};

/// A match needs at least this many votes, because a single shingle can be equal by chance.
const MIN_VOTES: u32 = 2;

/// Matches one parent's children, in the order that they are spawned.
pub struct Matcher {
    profile: ChildrenProfile,
    /// The earlier child that each feature votes for, and with how many votes.
    voters: HashMap<Feature, (u32, u32), RandomState>,
    /// The earlier children that have not been matched, by entrypoint and place.
    unmatched: BTreeSet<(Feature, u32)>,
    /// The index that follows the last matched child's.
    next: u32,
    /// How many more children may be matched by position alone. Each match by features adds one, so
    /// an unrelated job gets almost no hints from this profile.
    credit: u32,
}

impl Matcher {
    /// Indexes a profile.
    pub fn new(profile: ChildrenProfile) -> Self {
        let children = || profile.children.iter().zip(0..);
        let voters = children().flat_map(|(child, at)| {
            child.sketch.votes().map(move |(feature, votes)| (feature, (at, votes)))
        });
        let unmatched = children().map(|(child, at)| (child.entrypoint, at)).collect();
        Self { voters: voters.collect(), unmatched, next: 0, credit: 1, profile }
    }

    /// Returns the hint for the next child, if it has a counterpart. `previous` is the encoded
    /// arguments of the child that was spawned before it.
    pub fn find(&mut self, spec: &Spec, previous: Option<&[u8]>) -> Option<Hint> {
        let features = Features::of(spec, previous);
        let in_line = self.next_in_line(features.entrypoint);
        let has_same_inputs = |&at: &u32| {
            self.profile.children[at as usize].inputs_digest == features.inputs_digest()
        };
        let at = match self.most_alike(&features, in_line).or(in_line.filter(has_same_inputs)) {
            Some(at) => {
                self.credit += 1;
                at
            }
            None => {
                let at = in_line?;
                self.credit = self.credit.checked_sub(1)?;
                at
            }
        };
        let has_same_inputs = has_same_inputs(&at);
        self.unmatched.remove(&(features.entrypoint, at));
        self.next = at + 1;
        self.profile.children[at as usize].run.map(|run| Hint { has_same_inputs, ..run.into() })
    }

    fn next_in_line(&self, entrypoint: Feature) -> Option<u32> {
        let from =
            |first| self.unmatched.range((entrypoint, first)..=(entrypoint, u32::MAX)).next();
        from(self.next).or_else(|| from(0)).map(|&(_, at)| at)
    }

    /// Returns the earlier child that gets the largest share of its possible votes. The child that
    /// is next in spawn order gets one extra vote.
    fn most_alike(&self, features: &Features, in_line: Option<u32>) -> Option<u32> {
        let ballots = features.all().filter_map(|it| Some((*self.voters.get(&it)?, it)));
        let mut ballots = Vec::from_iter(ballots);
        ballots.sort_unstable();
        ballots.dedup();
        let tallies = ballots.chunk_by(|a, b| a.0.0 == b.0.0).filter_map(|ballots| {
            let at = ballots[0].0.0;
            let votes = ballots.iter().map(|((_, votes), _)| votes).sum::<u32>();
            let votes = votes + u32::from(Some(at) == in_line);
            (votes >= MIN_VOTES)
                .then(|| (self.profile.children[at as usize].sketch.share(votes), at))
        });
        tallies.max().map(|(_, at)| at)
    }
}
