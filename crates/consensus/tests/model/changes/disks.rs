//! Old and empty disks, recovery from them, and forcing.

use super::{
    Model, Rule,
    log::{Entry, Id, Ids, Log, Members, Position},
    require,
    state::{Disk, Health, Replica, State},
};
use crate::rule::{
    Answer, Floor, has_nobody_to_ask, lost_witness, may_lose_commits, may_vote, missing_answer,
};

/// What a node says of the shard, from a log or a note.
#[derive(Clone, Copy)]
struct Report {
    members: Members,
    last: Position,
    floor: Floor<Position>,
}

impl Report {
    fn of_note(members: Members, last: Position) -> Self {
        Self { members, last, floor: Floor { term: 0, log: last } }
    }
}

impl State {
    /// The assumption: one bad disk at a time.
    fn may_go_bad(&self, id: Id) -> bool {
        self.replicas
            .iter()
            .enumerate()
            .all(|(other, it)| other == id || it.health == Health::Sound)
    }

    /// Whether its replacement, or its being left out of a forcing, has been committed.
    fn has_left(&self, id: Id) -> bool {
        let mut memberships = self.committed.entries().iter().map(|it| it.members.all());
        memberships.any(|it| it.has(id)) && !self.committed.members().all().has(id)
    }

    pub fn wipe(&mut self, id: Id) -> Option<()> {
        let has_left = self.has_left(id);
        require(self.replicas[id].disk != Disk::Empty && (has_left || self.may_go_bad(id)))?;
        self.counts.wipes += 1;
        let health = if has_left { Health::Sound } else { Health::Bad };
        self.replicas[id] = Replica { health, ..Replica::default() };
        Some(())
    }

    /// Gives `id` a disk with `log`. That is more than can happen, since it may never have had that log.
    pub fn roll_back(&mut self, id: Id, log: Log, generation: u8) -> Option<()> {
        // The operator vouches for the disks until a forcing has succeeded.
        require(self.may_go_bad(id) && self.committed.last() >= self.generation_start)?;
        require(self.could_have_had(id, &log, generation))?;
        let (disk, term) = (Disk::Asking, log.last().0);
        self.replicas[id] =
            Replica { disk, generation, term, log, health: Health::Bad, ..Replica::default() };
        self.counts.old_disks += 1;
        Some(())
    }

    /// A disk is of the new generation only if it was made since, or the forcing kept it. The longest log
    /// was given the first entry as it entered, and the others later.
    fn could_have_had(&self, id: Id, log: &Log, generation: u8) -> bool {
        let start = self.generation_start.1;
        let has_start = self.generation > 0 && log.starts_with(&self.committed.prefix(start));
        let mut since = self.committed.entries().iter().skip(start.saturating_sub(1).into());
        let was_behind = Some(id) != self.seed && self.committed.starts_with(log);
        match generation {
            0 => !has_start,
            _ => since.any(|it| it.members.all().has(id)) && (has_start || was_behind),
        }
    }

    pub fn restart(&mut self, id: Id) -> Option<()> {
        let me = &mut self.replicas[id];
        require(me.disk == Disk::Running)?;
        (me.disk, me.floor, me.leading) = (Disk::Asking, (0, 0), None);
        self.counts.restarts += 1;
        Some(())
    }

    pub fn crash(&mut self, id: Id, model: &Model) -> Option<()> {
        let me = &mut self.replicas[id];
        require(!model.has(Rule::WritingFirst) && self.late_append == Some(me.log))?;
        require(me.leading?.committed < me.log.len())?;
        me.log = me.log.prefix(me.log.len() - 1);
        self.restart(id)
    }

    fn report(&self, id: Id) -> Option<Report> {
        let Replica { disk, term, log, .. } = &self.replicas[id];
        let (members, last) = (log.members(), log.last());
        match *disk {
            Disk::Empty => None,
            Disk::Note(members, last) => Some(Report::of_note(members, last)),
            Disk::Running | Disk::Asking => {
                let log = if members.voters().has(id) { last } else { (0, 0) };
                Some(Report { members, last, floor: Floor { term: (*term).into(), log } })
            }
        }
    }

    /// The replica `id` hears from the nodes `heard`, its own included, and from no others.
    pub fn recover(&mut self, id: Id, heard: Ids, model: &Model) -> Option<()> {
        let generation = self.replicas[id].generation;
        // One that hears of a later generation never runs again.
        require(heard.iter().all(|other| self.replicas[other].generation <= generation))?;
        let is_peer = |other: Id| self.replicas[other].generation == generation;
        let answer = |other: Id| match self.replicas[other].disk {
            _ if !heard.has(other) => Answer::Silent,
            Disk::Running | Disk::Asking if is_peer(other) => Answer::Present,
            _ => Answer::Lost,
        };
        let mut reports =
            Vec::from_iter(heard.iter().filter(|&it| is_peer(it)).filter_map(|it| self.report(it)));
        if generation > 0 && model.has(Rule::NoteOfForcing) {
            reports.push(Report::of_note(Members::of(self.kept), self.generation_start));
        }
        let newest = reports.iter().max_by_key(|it| it.last)?.members;
        let (sets, learners) =
            (newest.sets(), newest.learners.iter().filter(|_| model.has(Rule::AskingLearners)));
        let leads = |id: Id| is_peer(id) && self.replicas[id].leading.is_some();
        let is_led = heard.iter().any(leads) && model.has(Rule::AwaitingResignation);
        require(missing_answer(&sets, &learners.collect(), is_led, answer).is_none())?;
        let is_odd = sets.iter().any(|it| it.len() % 2 == 1);
        require(
            model.has(Rule::SparingBySet) || !is_odd || newest.all().iter().all(|it| heard.has(it)),
        )?;
        require(match model.has(Rule::DoubtingLostVoters) {
            true => lost_witness(&sets, answer).is_none(),
            false => newest.has_quorum(|id| answer(id) != Answer::Lost),
        })?;
        require(
            !has_nobody_to_ask(newest.voters().len(), model.voters) || !model.has(Rule::LoneWait),
        )?;

        let floor = reports.iter().map(|it| it.floor).fold(Floor::default(), Floor::max);
        let longest = self.replicas.iter().map(|it| it.log.len()).max()?;
        let me = &mut self.replicas[id];
        (me.disk, me.term, me.floor) = (Disk::Running, floor.term as u8, floor.log);
        if me.health != Health::Sound && newest.voters().iter().any(|other| !heard.has(other)) {
            me.health = Health::Awaiting(longest);
        }
        Some(())
    }

    /// Ends each floor that has been reached, and notes which disks are sound again.
    pub fn note_progress(&mut self) {
        for id in 0..self.replicas.len() {
            let has_left = self.has_left(id);
            let me = &mut self.replicas[id];
            let is_at_floor = me.disk == Disk::Running && may_vote(me.floor, me.log.last());
            let has_caught_up = match me.health {
                Health::Awaiting(length) => {
                    self.committed.len() > length && me.log.starts_with(&self.committed)
                }
                _ => is_at_floor && me.generation == self.generation,
            };
            if has_caught_up || has_left && me.disk == Disk::Empty {
                me.health = Health::Sound;
            }
            if is_at_floor {
                me.floor = (0, 0);
            }
        }
    }

    /// Starts a generation on the replicas `kept`. It may lose commits only if the operator is told so.
    pub fn force(&mut self, kept: Ids, model: &Model) -> Option<()> {
        let is_sound = |it: Replica| it.disk == Disk::Running && it.health == Health::Sound;
        require(kept.iter().all(|id| is_sound(self.replicas[id])))?;
        let longest = kept.iter().max_by_key(|&id| self.replicas[id].log.last())?;
        let mut log = self.replicas[longest].log;
        require(
            log.len() > 0 && kept.without(longest).iter().all(|id| log.members().all().has(id)),
        )?;
        let mut sets = log.members().sets();
        if !model.has(Rule::BothSetsKept) {
            sets.truncate(1);
        }
        if !log.starts_with(&self.committed) {
            self.lost_commit |= !may_lose_commits(&sets, |id| kept.has(id));
        }
        let term = 1 + kept.iter().map(|id| self.replicas[id].term).max()?;
        self.committed = log.prefix(log.shared_length(&self.committed));
        log.push(Entry { term, members: Members::of(kept) })?;
        (self.seed, self.kept) = (Some(longest), kept);
        self.replicas[longest].log = log;
        self.counts.forcings += 1;
        self.generation += u8::from(model.has(Rule::Generations));
        self.generation_start = log.last();
        for id in kept.iter() {
            let me = &mut self.replicas[id];
            (me.generation, me.term, me.leading) = (self.generation, term, None);
            me.floor = log.last();
        }
        Some(())
    }
}
