//! Raft on `N` replicas, with restarts, old disks and the recovery rule.
//!
//! An entry is just its term. A leader's appends stay deliverable for ever, in any order, even
//! after it has died. Votes and acknowledgements are counted in a later step than they are given,
//! so a replica can forget one in between. A leader fsyncs its own log in a step of its own.
//!
//! Raft is only modelled, but each decision of the recovery rule is made by the code that nodes run.

use stateright::{Model, Property};

use crate::rule::{Floor, ROUNDS, may_be_silent, may_borrow, may_vote};

const MAX_TERM: usize = 3;

/// The rule, or the rule with one part taken out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    Whole,
    /// Plain Raft.
    NoFloor,
    NoTermFloor,
    NoLogFloor,
    AskOnce,
    /// Of three, that is to ask only a majority.
    SpareOneOfAnOddNumber,
    /// An old disk that did without an answer counts as sound as soon as it reaches its floor.
    SoundAtItsFloor,
    /// A replica does not answer while it is asking.
    SilentWhileAsking,
}

#[derive(Clone, Copy)]
pub struct Raft<const N: usize> {
    pub rule: Rule,
    pub max_term: u8,
    pub max_entries: usize,
    pub max_restarts: u8,
    /// Whether all may restart at once, which counts as one restart.
    pub power_loss: bool,
}

/// The terms of the entries, padded with zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log([u8; 3]);

impl Log {
    fn len(self) -> usize {
        self.0.iter().take_while(|&&term| term > 0).count()
    }

    fn prefix(mut self, length: usize) -> Self {
        self.0[length..].fill(0);
        self
    }

    fn starts_with(self, other: Self) -> bool {
        self.prefix(other.len()) == other
    }

    /// The last entry's term and index, which is what Raft compares logs by.
    fn last(self) -> (u8, u8) {
        (self.0.into_iter().max().unwrap_or(0), self.len() as u8)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role<const N: usize> {
    #[default]
    Follower,
    /// Who has voted for it. Once a majority has, all are marked.
    Candidate { granted: [bool; N] },
    /// How much of its log each replica has said is fsynced, itself included.
    Leader { fsynced: [u8; N] },
    /// Restarted. `heard` marks who has answered in this round.
    Asking { rounds_done: u8, heard: [bool; N], floor_term: u8 },
    /// It never came back after the power loss.
    Gone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica<const N: usize> {
    term: u8,
    voted: bool,
    log: Log,
    role: Role<N>,
    floor_log: (u8, u8),
    /// Its disk is old and it has not caught up. Only the checker knows this.
    bad: bool,
    /// Its disk is old and it did without an answer. It is then bad until it holds a commit that
    /// was proposed since: this is the first such entry, or zeros until there is one.
    awaited: Option<(u8, u8)>,
}

impl<const N: usize> Replica<N> {
    fn is_out(&self) -> bool {
        matches!(self.role, Role::Asking { .. } | Role::Gone)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State<const N: usize> {
    replicas: [Replica<N>; N],
    /// The log of each term's leader, and who that was.
    sent: [Option<(u8, Log)>; MAX_TERM + 1],
    committed: Log,
    restarts: u8,
    lost_power: bool,
    led_after_power_loss: bool,
    two_leaders: bool,
    lost_commit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Campaign(usize),
    Vote {
        voter: usize,
        candidate: usize,
    },
    Win(usize),
    Propose(usize),
    Fsync(usize),
    Append {
        to: usize,
        term: u8,
        length: usize,
    },
    /// A peer that does not lead lends this much of the log of that term's leader.
    Lend {
        to: usize,
        term: u8,
        length: usize,
    },
    Commit(usize),
    /// A restart within one process, after a write has failed.
    Resume(usize),
    Restart(usize),
    /// Where the rule allows for it, the last replica never comes back.
    LosePower,
    /// A restart from a disk that has only this term and this much of the log.
    RollBack {
        replica: usize,
        term: u8,
        length: usize,
    },
    Ask {
        asker: usize,
        other: usize,
    },
    /// Ends a round of asking with one answer missing.
    Spare(usize),
}

fn count(marks: &[bool]) -> usize {
    marks.iter().filter(|&&mark| mark).count()
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl<const N: usize> State<N> {
    fn campaign(&mut self, index: usize, max_term: u8) -> Option<()> {
        let me = &mut self.replicas[index];
        require(matches!(me.role, Role::Follower | Role::Candidate { .. }))?;
        require(me.term < max_term && may_vote(me.floor_log, me.log.last()))?;
        let granted = std::array::from_fn(|voter| voter == index);
        (me.term, me.voted, me.role) = (me.term + 1, true, Role::Candidate { granted });
        Some(())
    }

    fn vote(&mut self, voter: usize, candidate: usize) -> Option<()> {
        let [me, other] = self.replicas.get_disjoint_mut([voter, candidate]).ok()?;
        let Role::Candidate { granted } = &mut other.role else { return None };
        require(!granted[voter] && !me.is_out())?;
        require(other.term > me.term || other.term == me.term && !me.voted)?;
        require(other.log.last() >= me.log.last() && may_vote(me.floor_log, other.log.last()))?;
        (me.term, me.voted, me.role) = (other.term, true, Role::Follower);
        granted[voter] = true;
        if count(granted) > N / 2 {
            *granted = [true; N];
        }
        Some(())
    }

    fn win(&mut self, index: usize) -> Option<()> {
        let me = &mut self.replicas[index];
        require(me.role == Role::Candidate { granted: [true; N] })?;
        let mut fsynced = [0; N];
        fsynced[index] = me.log.len() as u8;
        me.role = Role::Leader { fsynced };
        let earlier = self.sent[usize::from(me.term)].replace((index as u8, me.log));
        // A leader that wrote nothing left no trace, and its term can safely be used again.
        self.two_leaders |= earlier.is_some_and(|(_, log)| log.last().0 == me.term);
        self.lost_commit |=
            me.term > self.committed.last().0 && !me.log.starts_with(self.committed);
        self.led_after_power_loss |= self.lost_power;
        Some(())
    }

    fn propose(&mut self, index: usize, max_entries: usize) -> Option<()> {
        let me = &mut self.replicas[index];
        require(matches!(me.role, Role::Leader { .. }) && me.log.len() < max_entries)?;
        me.log.0[me.log.len()] = me.term;
        let earlier = self.sent[usize::from(me.term)].replace((index as u8, me.log));
        self.two_leaders |= earlier.is_some_and(|(leader, _)| usize::from(leader) != index);
        let entry = me.log.last();
        let waiting =
            self.replicas.iter_mut().filter(|it| !it.is_out() && it.awaited == Some((0, 0)));
        waiting.for_each(|it| it.awaited = Some(entry));
        Some(())
    }

    fn acknowledge(&mut self, leader: usize, from: usize, length: usize) -> Option<()> {
        let Role::Leader { fsynced } = &mut self.replicas[leader].role else { return None };
        fsynced[from] = fsynced[from].max(length as u8);
        Some(())
    }

    fn append(&mut self, to: usize, term: u8, length: usize) -> Option<()> {
        let (leader, log) = self.sent[usize::from(term)]?;
        let (leader, me) = (usize::from(leader), &mut self.replicas[to]);
        require(to != leader && length <= log.len() && term >= me.term && !me.is_out())?;
        (me.term, me.voted, me.role) = (term, true, Role::Follower);
        if !me.log.starts_with(log.prefix(length)) {
            me.log = log.prefix(length);
        }
        if self.replicas[leader].term == term {
            self.acknowledge(leader, to, length);
        }
        Some(())
    }

    fn lend(&mut self, to: usize, term: u8, length: usize) -> Option<()> {
        let (me, lent) = (&mut self.replicas[to], self.sent[usize::from(term)]?.1.prefix(length));
        require(!me.is_out() && may_borrow(me.log.last(), lent.last(), me.floor_log))?;
        me.log = lent;
        Some(())
    }

    fn resume(&mut self, index: usize) -> Option<()> {
        let floor_log = self.replicas[index].floor_log;
        require(!self.replicas[index].is_out())?;
        self.restart(index, Rule::NoFloor);
        self.replicas[index].floor_log = floor_log;
        Some(())
    }

    fn commit(&mut self, index: usize) -> Option<()> {
        let me = self.replicas[index];
        let Role::Leader { mut fsynced } = me.role else { return None };
        fsynced.sort();
        let agreed = me.log.prefix(fsynced[(N - 1) / 2].into());
        require(agreed.last().0 == me.term && !self.committed.starts_with(agreed))?;
        self.lost_commit |= !agreed.starts_with(self.committed);
        self.committed = agreed;
        Some(())
    }

    fn restart(&mut self, index: usize, rule: Rule) {
        let me = &mut self.replicas[index];
        if let Role::Leader { fsynced } = me.role {
            me.log = me.log.prefix(fsynced[index].into());
        }
        me.floor_log = (0, 0);
        me.role = match rule {
            _ if me.role == Role::Gone => Role::Gone,
            Rule::NoFloor => Role::Follower,
            _ => Role::Asking { rounds_done: 0, heard: [false; N], floor_term: 0 },
        };
    }

    fn roll_back(&mut self, index: usize, term: u8, length: usize, rule: Rule) -> Option<()> {
        // The assumption: one bad disk at a time.
        require((0..N).all(|other| other == index || !self.replicas[other].bad))?;
        self.restart(index, rule);
        let me = &mut self.replicas[index];
        me.awaited = None;
        require(length <= me.log.len() && term <= me.term)?;
        me.log = me.log.prefix(length);
        require(me.log.last().0 <= term)?;
        (me.term, me.voted, me.bad) = (term, term > 0 && me.log.last().0 == term, true);
        Some(())
    }

    fn ask(&mut self, asker: usize, from: usize, rule: Rule) -> Option<()> {
        let [me, other] = self.replicas.get_disjoint_mut([asker, from]).ok()?;
        let Role::Asking { heard, floor_term, .. } = &mut me.role else { return None };
        require(other.role != Role::Gone)?;
        require(!(heard[from] || rule == Rule::SilentWhileAsking && other.is_out()))?;
        heard[from] = true;
        let answer = Floor { term: other.term.into(), log: other.log.last() };
        let floor = Floor { term: (*floor_term).into(), log: me.floor_log }.max(answer);
        *floor_term = floor.term as u8;
        if rule != Rule::NoLogFloor {
            me.floor_log = floor.log;
        }
        if count(heard) == N - 1 { self.end_round(asker, rule) } else { Some(()) }
    }

    fn end_round(&mut self, asker: usize, rule: Rule) -> Option<()> {
        let me = &mut self.replicas[asker];
        let Role::Asking { rounds_done, heard, floor_term } = &mut me.role else { return None };
        let spared = if rule == Rule::SpareOneOfAnOddNumber { 1 } else { may_be_silent(N) };
        require(count(heard) + spared >= N - 1)?;
        if me.bad && count(heard) < N - 1 && rule != Rule::SoundAtItsFloor {
            me.awaited = Some((0, 0));
        }
        *rounds_done += 1;
        if usize::from(*rounds_done) < ROUNDS && rule != Rule::AskOnce {
            *heard = [false; N];
            return Some(());
        }
        // A replica that has not voted in its term may have voted in the one before.
        let saved_term = u64::from(me.term).checked_sub((!me.voted).into());
        let floor = Floor { term: (*floor_term).into(), log: me.floor_log };
        if let Some(term) = floor.forgotten_term(saved_term).filter(|_| rule != Rule::NoTermFloor) {
            (me.term, me.voted) = (term as u8, true);
        }
        me.role = Role::Follower;
        Some(())
    }

    fn step(&mut self, action: Action, model: &Raft<N>) -> Option<()> {
        if matches!(
            action,
            Action::Restart(_) | Action::Resume(_) | Action::LosePower | Action::RollBack { .. }
        ) {
            require(self.restarts < model.max_restarts)?;
            self.restarts += 1;
        }
        match action {
            Action::Campaign(index) => self.campaign(index, model.max_term)?,
            Action::Vote { voter, candidate } => self.vote(voter, candidate)?,
            Action::Win(index) => self.win(index)?,
            Action::Propose(index) => self.propose(index, model.max_entries)?,
            Action::Fsync(index) => {
                self.acknowledge(index, index, self.replicas[index].log.len())?
            }
            Action::Append { to, term, length } => self.append(to, term, length)?,
            Action::Lend { to, term, length } => self.lend(to, term, length)?,
            Action::Resume(index) => self.resume(index)?,
            Action::Commit(index) => self.commit(index)?,
            Action::Restart(index) => self.restart(index, model.rule),
            Action::LosePower => {
                (0..N).for_each(|index| self.restart(index, model.rule));
                self.lost_power = true;
                if N.is_multiple_of(2) {
                    self.replicas[N - 1].role = Role::Gone;
                }
            }
            Action::RollBack { replica, term, length } => {
                self.roll_back(replica, term, length, model.rule)?;
            }
            Action::Ask { asker, other } => self.ask(asker, other, model.rule)?,
            Action::Spare(asker) => self.end_round(asker, model.rule)?,
        }
        // A replica without the whole rule has no honest way to tell that it has caught up.
        let can_tell = !matches!(model.rule, Rule::NoFloor | Rule::NoLogFloor | Rule::NoTermFloor);
        for me in &mut self.replicas {
            if !me.is_out() && may_vote(me.floor_log, me.log.last()) {
                me.floor_log = (0, 0);
                let held = me.log.starts_with(self.committed).then(|| self.committed.last());
                me.awaited.take_if(|entry| *entry > (0, 0) && held >= Some(*entry));
                me.bad &= !can_tell || me.awaited.is_some();
            }
        }
        Some(())
    }

    /// The same state with its replicas renamed into order, so that most renamings are met once.
    pub fn sorted(&self) -> Self {
        let mut order: [usize; N] = std::array::from_fn(|index| index);
        order.sort_by_key(|&index| {
            let Replica { term, voted, log, role, floor_log, bad, .. } = self.replicas[index];
            let role = match role {
                Role::Follower => 0,
                Role::Candidate { .. } => 1,
                Role::Leader { .. } => 2,
                Role::Asking { rounds_done, .. } => 3 + rounds_done,
                Role::Gone => u8::MAX,
            };
            let led = self.sent.map(|sent| sent.is_some_and(|it| usize::from(it.0) == index));
            (role, term, voted, log.0, floor_log, bad, led)
        });
        let mut sorted = Self { replicas: order.map(|old| self.replicas[old]), ..*self };
        for replica in &mut sorted.replicas {
            match &mut replica.role {
                Role::Candidate { granted: marks } | Role::Asking { heard: marks, .. } => {
                    *marks = order.map(|old| marks[old]);
                }
                Role::Leader { fsynced } => *fsynced = order.map(|old| fsynced[old]),
                Role::Follower | Role::Gone => {}
            }
        }
        for (leader, _) in sorted.sent.iter_mut().flatten() {
            *leader = order.iter().position(|&old| old == usize::from(*leader)).unwrap_or(0) as u8;
        }
        sorted
    }

    pub fn has_lost_a_commit(&self) -> bool {
        self.lost_commit
    }
}

pub const ONE_LEADER: &str = "a term has one leader";
pub const NOTHING_LOST: &str = "what was committed stays committed";
pub const NO_DEADLOCK: &str = "someone leads after all restart at once";
pub const BAD_DISK_MATTERS: &str = "an old disk is behind what was committed";

impl<const N: usize> Model for Raft<N> {
    type State = State<N>;
    type Action = Action;

    fn init_states(&self) -> Vec<State<N>> {
        vec![State {
            replicas: [Replica::default(); N],
            sent: Default::default(),
            committed: Log::default(),
            restarts: 0,
            lost_power: false,
            led_after_power_loss: false,
            two_leaders: false,
            lost_commit: false,
        }]
    }

    fn actions(&self, _: &State<N>, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend(self.power_loss.then_some(LosePower));
        for me in 0..N {
            actions.extend(
                [Campaign, Win, Propose, Fsync, Commit, Restart, Resume, Spare]
                    .map(|make| make(me)),
            );
            for other in 0..N {
                actions.extend([Vote { voter: me, candidate: other }, Ask { asker: me, other }]);
            }
            for term in 0..=self.max_term {
                for length in 0..=self.max_entries {
                    actions.push(Append { to: me, term, length });
                    actions.push(Lend { to: me, term, length });
                    actions.push(RollBack { replica: me, term, length });
                }
            }
        }
    }

    fn next_state(&self, state: &State<N>, action: Action) -> Option<State<N>> {
        let mut next = state.clone();
        next.step(action, self)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER, |_, state: &State<N>| !state.two_leaders),
            Property::always(NOTHING_LOST, |_, state: &State<N>| !state.lost_commit),
            Property::sometimes(NO_DEADLOCK, |model: &Self, state: &State<N>| {
                state.led_after_power_loss || !model.power_loss
            }),
            Property::sometimes(BAD_DISK_MATTERS, |_, state: &State<N>| {
                state.replicas.iter().any(|it| it.bad && !it.log.starts_with(state.committed))
            }),
        ]
    }
}
