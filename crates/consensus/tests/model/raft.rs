//! Raft on three replicas, with restarts, old disks and the recovery rule.
//!
//! An entry is just its term. A leader's appends stay deliverable for ever, in any order, even
//! after it has died. Votes and acknowledgements are counted in a later step than they are given,
//! so a replica can forget one in between. A leader fsyncs its own log in a step of its own.

use stateright::{Model, Property};

const REPLICAS: usize = 3;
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
    AskOnlyAMajority,
    /// A replica does not answer while it is asking.
    SilentWhileAsking,
}

pub struct Raft {
    pub rule: Rule,
    pub max_term: u8,
    pub max_entries: usize,
    pub max_restarts: u8,
    /// Whether all three may restart at once, which counts as one restart.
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
enum Role {
    #[default]
    Follower,
    Candidate {
        granted: bool,
    },
    /// How much of its log each replica has said is fsynced, itself included.
    Leader {
        fsynced: [u8; REPLICAS],
    },
    /// Restarted. `heard` marks who has answered in this round.
    Asking {
        second_round: bool,
        heard: [bool; REPLICAS],
        floor_term: u8,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    voted: bool,
    log: Log,
    role: Role,
    floor_log: (u8, u8),
    /// Its disk is old and it has not caught up. Only the checker knows this.
    bad: bool,
}

impl Replica {
    fn is_asking(&self) -> bool {
        matches!(self.role, Role::Asking { .. })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; REPLICAS],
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
    Commit(usize),
    Restart(usize),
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
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl State {
    fn campaign(&mut self, index: usize, max_term: u8) -> Option<()> {
        let me = &mut self.replicas[index];
        require(matches!(me.role, Role::Follower | Role::Candidate { .. }))?;
        require(me.term < max_term && me.log.last() >= me.floor_log)?;
        (me.term, me.voted, me.role) = (me.term + 1, true, Role::Candidate { granted: false });
        Some(())
    }

    fn vote(&mut self, voter: usize, candidate: usize) -> Option<()> {
        let [me, other] = self.replicas.get_disjoint_mut([voter, candidate]).ok()?;
        require(other.role == Role::Candidate { granted: false } && !me.is_asking())?;
        require(other.term > me.term || other.term == me.term && !me.voted)?;
        require(other.log.last() >= me.log.last().max(me.floor_log))?;
        (me.term, me.voted, me.role) = (other.term, true, Role::Follower);
        other.role = Role::Candidate { granted: true };
        Some(())
    }

    fn win(&mut self, index: usize) -> Option<()> {
        let me = &mut self.replicas[index];
        require(me.role == Role::Candidate { granted: true })?;
        let mut fsynced = [0; REPLICAS];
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
        require(to != leader && length <= log.len() && term >= me.term && !me.is_asking())?;
        (me.term, me.voted, me.role) = (term, true, Role::Follower);
        if !me.log.starts_with(log.prefix(length)) {
            me.log = log.prefix(length);
        }
        if self.replicas[leader].term == term {
            self.acknowledge(leader, to, length);
        }
        Some(())
    }

    fn commit(&mut self, index: usize) -> Option<()> {
        let me = self.replicas[index];
        let Role::Leader { mut fsynced } = me.role else { return None };
        fsynced.sort();
        let agreed = me.log.prefix(fsynced[REPLICAS / 2].into());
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
            Rule::NoFloor => Role::Follower,
            _ => Role::Asking { second_round: false, heard: [false; REPLICAS], floor_term: 0 },
        };
    }

    fn roll_back(&mut self, index: usize, term: u8, length: usize, rule: Rule) -> Option<()> {
        // The assumption: one bad disk at a time.
        require((0..REPLICAS).all(|other| other == index || !self.replicas[other].bad))?;
        self.restart(index, rule);
        let me = &mut self.replicas[index];
        require(length <= me.log.len() && term <= me.term)?;
        me.log = me.log.prefix(length);
        require(me.log.last().0 <= term)?;
        (me.term, me.voted, me.bad) = (term, term > 0 && me.log.last().0 == term, true);
        Some(())
    }

    fn ask(&mut self, asker: usize, from: usize, rule: Rule) -> Option<()> {
        let [me, other] = self.replicas.get_disjoint_mut([asker, from]).ok()?;
        let Role::Asking { second_round, heard, floor_term } = &mut me.role else { return None };
        require(!(heard[from] || rule == Rule::SilentWhileAsking && other.is_asking()))?;
        heard[from] = true;
        *floor_term = other.term.max(*floor_term);
        if rule != Rule::NoLogFloor {
            me.floor_log = other.log.last().max(me.floor_log);
        }
        let needed = if rule == Rule::AskOnlyAMajority { REPLICAS / 2 } else { REPLICAS - 1 };
        if heard.iter().filter(|&&heard| heard).count() < needed {
            return Some(());
        }
        if !*second_round && rule != Rule::AskOnce {
            (*second_round, *heard) = (true, [false; REPLICAS]);
            return Some(());
        }
        if *floor_term >= me.term && rule != Rule::NoTermFloor {
            (me.term, me.voted) = (*floor_term, true);
        }
        me.role = Role::Follower;
        Some(())
    }

    fn step(&mut self, action: Action, model: &Raft) -> Option<()> {
        if matches!(action, Action::Restart(_) | Action::LosePower | Action::RollBack { .. }) {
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
            Action::Commit(index) => self.commit(index)?,
            Action::Restart(index) => self.restart(index, model.rule),
            Action::LosePower => {
                (0..REPLICAS).for_each(|index| self.restart(index, model.rule));
                self.lost_power = true;
            }
            Action::RollBack { replica, term, length } => {
                self.roll_back(replica, term, length, model.rule)?;
            }
            Action::Ask { asker, other } => self.ask(asker, other, model.rule)?,
        }
        // A replica without the whole rule has no honest way to tell that it has caught up.
        let can_tell = !matches!(model.rule, Rule::NoFloor | Rule::NoLogFloor | Rule::NoTermFloor);
        for me in &mut self.replicas {
            if !me.is_asking() && me.log.last() >= me.floor_log {
                me.floor_log = (0, 0);
                me.bad &= !can_tell;
            }
        }
        Some(())
    }
}

pub const ONE_LEADER: &str = "a term has one leader";
pub const NOTHING_LOST: &str = "what was committed stays committed";
pub const NO_DEADLOCK: &str = "someone leads after all restart at once";
pub const BAD_DISK_MATTERS: &str = "an old disk is behind what was committed";

impl Model for Raft {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend(self.power_loss.then_some(LosePower));
        for me in 0..REPLICAS {
            actions.extend([Campaign, Win, Propose, Fsync, Commit, Restart].map(|make| make(me)));
            for other in 0..REPLICAS {
                actions.extend([Vote { voter: me, candidate: other }, Ask { asker: me, other }]);
            }
            for term in 0..=self.max_term {
                for length in 0..=self.max_entries {
                    actions.push(Append { to: me, term, length });
                    actions.push(RollBack { replica: me, term, length });
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        next.step(action, self)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER, |_, state: &State| !state.two_leaders),
            Property::always(NOTHING_LOST, |_, state: &State| !state.lost_commit),
            Property::sometimes(NO_DEADLOCK, |model: &Self, state: &State| {
                state.led_after_power_loss || !model.power_loss
            }),
            Property::sometimes(BAD_DISK_MATTERS, |_, state: &State| {
                state.replicas.iter().any(|it| it.bad && !it.log.starts_with(state.committed))
            }),
        ]
    }
}
