//! The state of a shard whose voters change, and Raft's own steps.

use super::{
    MOST_REPLICAS, Model, Rule,
    log::{Entry, Id, Ids, Log, Members, Position},
    require,
};
use crate::rule::{may_begin_change, may_borrow, may_finish_change, may_vote};

/// What is on a replica's node. Each replica has a node of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Disk {
    /// The replica has not been made yet, or its disk has been emptied.
    #[default]
    Empty,
    /// It has erased itself, and left a note of the members that replaced it.
    Note(Members, Position),
    Running,
    /// It has restarted, and has no floor yet.
    Asking,
}

/// Only the checker knows this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Health {
    #[default]
    Sound,
    /// Its disk is old or empty. It is sound once it has reached its floor, or has been replaced.
    Bad,
    /// Its disk is old, and it did without an answer. It must hold a commit past this length.
    Awaiting(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Leading {
    /// How much of the log each replica has acknowledged. It may have forgotten that since.
    pub matched: [u8; MOST_REPLICAS],
    pub committed: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub disk: Disk,
    pub generation: u8,
    pub term: u8,
    pub log: Log,
    pub floor: Position,
    pub leading: Option<Leading>,
    pub health: Health,
}

/// How many times each bounded thing has happened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Counts {
    pub elections: u8,
    pub changes: u8,
    pub old_disks: u8,
    pub restarts: u8,
    pub wipes: u8,
    pub forcings: u8,
    pub replicas: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub replicas: [Replica; MOST_REPLICAS],
    /// The latest generation. What earlier ones commit from now on is doomed.
    pub generation: u8,
    /// The entry with which it began.
    pub generation_start: Position,
    /// The replica that was given that entry.
    pub seed: Option<Id>,
    /// The voters that the entry names.
    pub kept: Ids,
    pub committed: Log,
    /// The log of a leader that has ended a joint membership, which is still on its way.
    pub late_append: Option<Log>,
    /// See [`Model::second_rack`].
    pub second_rack: Option<Ids>,
    pub counts: Counts,
    pub lost_commit: bool,
}

impl State {
    /// Replica 0 leads, and all have its first entry.
    pub fn new(model: &Model) -> Self {
        let voter_count = model.voters;
        let mut state = Self { second_rack: model.second_rack, ..Self::default() };
        state.committed.push(Entry { term: 1, members: Members::of(Ids::first(voter_count)) });
        let log = state.committed;
        state.replicas[..voter_count].fill(Replica {
            disk: Disk::Running,
            term: 1,
            log,
            ..Replica::default()
        });
        let matched = std::array::from_fn(|id| (id < voter_count).into());
        state.replicas[0].leading = Some(Leading { matched, committed: 1 });
        state.counts.replicas = voter_count as u8;
        state
    }

    /// Whether `id` would take a message from `sender`.
    fn listens(&self, id: Id, sender: &Replica) -> bool {
        let it = &self.replicas[id];
        it.disk == Disk::Running && it.generation == sender.generation
    }

    pub fn elect(&mut self, candidate: Id, voters: Ids, model: &Model) -> Option<()> {
        let me = self.replicas[candidate];
        let grants = |id: Id| {
            let voter = &self.replicas[id];
            self.listens(id, &me)
                && me.log.last() >= voter.log.last()
                && may_vote(voter.floor, me.log.last())
        };
        require(voters.iter().all(grants))?;
        self.lost_commit |=
            me.generation == self.generation && !me.log.starts_with(&self.committed);
        // An election that loses a commit ends the history, so it is outside the bound.
        require(self.lost_commit || self.counts.elections < model.elections)?;
        self.counts.elections += 1;
        let term = 1 + voters.iter().map(|id| self.replicas[id].term).max()?;
        voters.iter().for_each(|id| self.replicas[id].follow(term));
        self.replicas[candidate].leading = Some(Leading::default());
        self.propose(candidate, me.log.members())
    }

    fn propose(&mut self, leader: Id, members: Members) -> Option<()> {
        let me = &mut self.replicas[leader];
        me.log.push(Entry { term: me.term, members })?;
        let length = me.log.len();
        self.acknowledge(leader, leader, length)
    }

    pub fn append(&mut self, leader: Id, to: Id, length: u8) -> Option<()> {
        let (me, listens) = (self.replicas[leader], self.listens(to, &self.replicas[leader]));
        let follower = &mut self.replicas[to];
        require(listens && follower.term <= me.term)?;
        follower.follow(me.term);
        if !follower.log.starts_with(&me.log.prefix(length)) {
            follower.log = me.log.prefix(length);
        }
        self.acknowledge(leader, to, length)
    }

    /// Nobody counts the answer to a late append.
    pub fn deliver(&mut self, to: Id) -> Option<()> {
        let (log, follower) = (self.late_append?, &mut self.replicas[to]);
        let term = log.last().0;
        require(follower.disk == Disk::Running && follower.generation == 0)?;
        require(follower.term <= term && !follower.log.starts_with(&log))?;
        follower.follow(term);
        follower.log = log;
        Some(())
    }

    /// Commits as soon as it can, which gives a history the most to lose.
    fn acknowledge(&mut self, leader: Id, from: Id, length: u8) -> Option<()> {
        let me = &mut self.replicas[leader];
        let (leading, members) = (me.leading.as_mut()?, me.log.members());
        leading.matched[from] = leading.matched[from].max(length);
        let has_quorum = members.has_quorum(|id| leading.matched[id] >= length);
        if has_quorum && length > leading.committed && me.log.prefix(length).last().0 == me.term {
            leading.committed = length;
            let agreed = me.log.prefix(length);
            if me.generation == self.generation && !self.committed.starts_with(&agreed) {
                self.lost_commit |= !agreed.starts_with(&self.committed);
                self.committed = agreed;
            }
        }
        // Nothing depends on how far short of the commits a replica is.
        leading.matched = leading.matched.map(|it| if it < leading.committed { 0 } else { it });
        Some(())
    }

    /// The leader's members, if it may change them: they are committed, and so is an entry of its term.
    fn settled_members(&self, leader: Id, model: &Model) -> Option<Members> {
        let me = &self.replicas[leader];
        let (committed, change) = (me.leading?.committed, me.log.through_last_change());
        let is_settled = committed >= change.len()
            || !model.has(Rule::OwnTermFirst) && self.committed.starts_with(&change);
        // One that a change has removed steps down.
        (is_settled && me.log.members().voters().has(leader)).then_some(me.log.members())
    }

    pub fn add_learners(&mut self, leader: Id, count: usize, model: &Model) -> Option<()> {
        let members = self.settled_members(leader, model)?;
        require(members == Members::of(members.new) && self.counts.changes < model.changes)?;
        let (id, generation) =
            (usize::from(self.counts.replicas), self.replicas[leader].generation);
        let new = Replica { disk: Disk::Running, generation, ..Replica::default() };
        self.replicas.get_mut(id..id + count)?.fill(new);
        self.counts.changes += 1;
        self.counts.replicas += count as u8;
        let learners = (id..id + count).fold(Ids::default(), Ids::with);
        self.propose(leader, Members { learners, is_provisional: true, ..members })
    }

    /// Says that the learner, which this leader has added and which has caught up, is about to join.
    pub fn announce(&mut self, leader: Id, model: &Model) -> Option<()> {
        let members = self.settled_members(leader, model).filter(|it| it.is_provisional)?;
        let me = &self.replicas[leader];
        let matched = me.leading?.matched;
        require(me.log.through_last_change().last().0 == me.term)?;
        require(members.learners.iter().all(|id| matched[id] == me.log.len()))?;
        self.propose(leader, Members { is_provisional: false, ..members })
    }

    /// The replica `to` takes the first entries of the log of `from`, which need not lead.
    pub fn lend(&mut self, from: Id, to: Id, length: u8) -> Option<()> {
        let (lent, me) = (self.replicas[from].log.prefix(length), &self.replicas[to]);
        require(self.listens(to, &self.replicas[from]))?;
        require(may_borrow(me.log.last(), lent.last(), me.floor))?;
        self.replicas[to].log = lent;
        Some(())
    }

    /// Appends a joint membership in which the learners join, if there are any, and `leavers` leave.
    pub fn begin(&mut self, leader: Id, leavers: Ids, model: &Model) -> Option<()> {
        let members @ Members { old, learners, .. } = self.settled_members(leader, model)?;
        let (me, joined) = (&self.replicas[leader], Ids(old.0 | learners.0));
        let new = Ids(joined.0 & !leavers.0);
        require(!members.is_joint() && new != old && new.len() <= model.most_voters)?;
        require(!members.is_provisional || !model.has(Rule::Announcing))?;
        require(new.len() >= old.len().min(model.least_voters))?;
        require(self.is_spread(new) || !self.is_spread(old) || !model.has(Rule::StayingSpread))?;
        let matched = me.leading?.matched;
        // A learner that an earlier leader added is only ever removed, and so is one that has left.
        let change = me.log.through_last_change();
        let is_own = change.last().0 == me.term && change.changes_after(change.len() - 1) == 0;
        require(learners.iter().all(|id| is_own && matched[id] == me.log.len()))?;
        let holds = |id: Id| matched[id] == me.log.len() || !model.has(Rule::Witnesses);
        require(may_begin_change(&old.to_set(), &new.to_set(), holds))?;
        if learners.len() == 0 {
            require(self.counts.changes < model.changes)?;
            self.counts.changes += 1;
        }
        let skips_joint = !model.has(Rule::Joint) && old.len() != new.len();
        self.propose(
            leader,
            Members { old: if skips_joint { new } else { old }, ..Members::of(new) },
        )
    }

    /// Goes on to the new voters of a joint membership, with the leaver as a learner, or else removes a
    /// learner.
    pub fn conclude(&mut self, leader: Id, model: &Model) -> Option<()> {
        let members = self.settled_members(leader, model)?;
        require(members != Members::of(members.new))?;
        require(may_finish_change(&members.new.to_set(), leader) || !model.has(Rule::HandingOver))?;
        let leavers = Ids(members.old.0 & !members.new.0);
        let learners = if !model.has(Rule::LeaverAsLearner) { Ids::default() } else { leavers };
        self.propose(leader, Members { learners, ..Members::of(members.new) })?;
        if model.has_late_append && members.is_joint() {
            self.late_append.get_or_insert(self.replicas[leader].log);
        }
        Some(())
    }

    /// Goes back to the old voters of a joint membership, which no leader of Kiln's does.
    pub fn undo(&mut self, leader: Id, model: &Model) -> Option<()> {
        let members = self.settled_members(leader, model).filter(|it| it.is_joint())?;
        require(!model.has(Rule::NeverUndoing))?;
        self.propose(leader, Members::of(members.old))
    }

    /// A leader that a quorum confirms tells `id` that it is no member.
    pub fn erase(&mut self, leader: Id, id: Id, model: &Model) -> Option<()> {
        let (me, members) = (self.replicas[leader], self.settled_members(leader, model)?);
        let confirms = |id: Id| self.listens(id, &me) && self.replicas[id].term <= me.term;
        require(me.leading?.committed > 0 && members.has_quorum(confirms))?;
        require(self.listens(id, &me) && !members.all().has(id))?;
        let disk = match model.has(Rule::Notes) {
            false => Disk::Empty,
            true => Disk::Note(members, me.log.through_last_change().last()),
        };
        self.replicas[id] = Replica { disk, generation: me.generation, ..Replica::default() };
        Some(())
    }
}

impl State {
    /// The same state with the first voters renamed into order, so that most renamings are met once.
    pub fn sorted(&self) -> Self {
        let mut order: [Id; MOST_REPLICAS] = std::array::from_fn(|id| id);
        let longest = self.replicas.iter().map(|it| &it.log).max_by_key(|it| it.last());
        let newest = longest.map(Log::members).unwrap_or_default();
        let first_count = self.committed.entries().first().map_or(0, |it| it.members.old.len());
        order[..first_count].sort_by_key(|&id| {
            let Replica { term, log, floor, leading, health, generation, .. } = &self.replicas[id];
            (newest.new.has(id), leading.is_some(), *term, log.last(), *floor, *health, *generation)
        });
        let rename = |ids: Ids| {
            Ids((0..MOST_REPLICAS).map(|new| u8::from(ids.has(order[new])) << new).sum())
        };
        let mut sorted = Self { replicas: order.map(|old| self.replicas[old]), ..self.clone() };
        for replica in &mut sorted.replicas {
            replica.log.rename(rename);
            replica.leading.iter_mut().for_each(|it| it.matched = order.map(|old| it.matched[old]));
            if let Disk::Note(members, _) = &mut replica.disk {
                members.rename(rename);
            }
        }
        sorted.committed.rename(rename);
        sorted.late_append.iter_mut().for_each(|it| it.rename(rename));
        sorted.second_rack = self.second_rack.map(rename);
        sorted.kept = rename(self.kept);
        sorted.seed = self.seed.and_then(|seed| order.iter().position(|&old| old == seed));
        sorted
    }
}

impl Replica {
    fn follow(&mut self, term: u8) {
        (self.term, self.leading) = (term, None);
    }
}
