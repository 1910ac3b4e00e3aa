//! Model-checks changes of voters and forced recoveries, with old and empty disks.
//!
//! To leave room for chains of changes, an election is one step, and so is a recovery. `raft` has those
//! message by message. Each decision that is a pure function is made by the code that nodes run.

mod disks;
mod log;
mod progress;
mod racks;
mod state;
pub mod tests;

use stateright::Property;

use self::{
    log::{Id, Ids},
    state::{Disk, State},
};

const MOST_REPLICAS: usize = 7;

const NOTHING_LOST: &str = "what was committed stays committed";
const CARRIES_ON: &str = "after a power loss, sound disks elect a leader without a spare member";
const OUTLIVES_A_RACK: &str = "either rack alone has every command that was confirmed";
const ALL_CHANGES_END: &str = "every change can be finished";
const OLD_DISK_RUNS: &str = "an old disk that lacks a commit runs again";

/// A rule, which a test takes out to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// Two voters that stay hold the leader's log before a change begins.
    Witnesses,
    /// No change begins from a provisional membership.
    Announcing,
    /// Even a change by one voter goes through a joint membership.
    Joint,
    /// A leader changes nothing until it has committed an entry of its own term.
    OwnTermFirst,
    NeverUndoing,
    /// A leader that is leaving does not finish the change.
    HandingOver,
    /// The membership that ends a joint one still names the leaver.
    LeaverAsLearner,
    AskingLearners,
    /// No voter is spared beside an odd set while an answer comes from a leader.
    AwaitingResignation,
    /// A leader sends a membership only once that is on its own disk.
    WritingFirst,
    /// A replica that erases itself leaves a note of the members.
    Notes,
    /// A lost voter's answer is no proof that the voters have not changed.
    DoubtingLostVoters,
    Generations,
    /// A replica that enters a generation notes its voters at once.
    NoteOfForcing,
    /// A forcing is safe only if it keeps enough of both sets of a joint membership.
    BothSetsKept,
    /// A replica that is the only voter does not recover by itself.
    LoneWait,
    /// A member that is in no odd set may be spared although another set is odd. Only progress needs this.
    SparingBySet,
    /// A leader proposes no command while one rack has most of the voters.
    HoldingCommands,
    /// No change gives a rack most of the voters.
    StayingSpread,
}

/// The shard's size at first, and how many of each thing a history may have.
#[derive(Clone, Copy, Debug)]
struct Model {
    voters: usize,
    least_voters: usize,
    most_voters: usize,
    changes: u8,
    elections: u8,
    old_disks: u8,
    restarts: u8,
    wipes: u8,
    forcings: u8,
    /// Whether an append that ends a joint membership may arrive after its sender has stopped leading.
    has_late_append: bool,
    /// How many voters may come in one change, and how many may go.
    most_at_once: usize,
    /// In a farm of two racks, the replicas that are in the second, or will be once they are made.
    second_rack: Option<Ids>,
    /// Whether [`Rule::DoubtingLostVoters`] is out, besides the rule that the test takes out. It makes
    /// up for some others, at the price of a forced recovery each time.
    trusts_lost_voters: bool,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Elect(Id, Ids),
    Append {
        leader: Id,
        to: Id,
        length: u8,
    },
    Lend {
        from: Id,
        to: Id,
        length: u8,
    },
    AddLearners {
        leader: Id,
        count: usize,
    },
    Announce(Id),
    Begin {
        leader: Id,
        leavers: Ids,
    },
    Conclude(Id),
    Undo(Id),
    Erase {
        leader: Id,
        id: Id,
    },
    Wipe(Id),
    /// The replica `id` starts with the first entries of the log that `like` has now.
    RollBack {
        id: Id,
        like: Id,
        length: u8,
        generation: u8,
    },
    Restart(Id),
    /// A leader restarts without its last entry, which it has sent but not written.
    Crash(Id),
    /// The late append reaches this replica.
    Deliver(Id),
    Recover {
        id: Id,
        heard: Ids,
    },
    Force(Ids),
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Model {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule) && !(rule == Rule::DoubtingLostVoters && self.trusts_lost_voters)
    }

    fn list_leading(&self, state: &State, leader: Id, actions: &mut Vec<Action>) {
        let me = &state.replicas[leader];
        let Some(leading) = me.leading else { return };
        // A replica that is being removed is sent entries until that has committed.
        let earlier = me.log.prefix(leading.committed).members().all();
        for to in Ids(me.log.members().all().0 | earlier.0).without(leader).iter() {
            let least = (me.log.shared_length(&state.replicas[to].log) + 1).min(me.log.len());
            actions.extend((least..=me.log.len()).map(|length| Action::Append {
                leader,
                to,
                length,
            }));
        }
        let leavers = me.log.members().old.without(leader).subsets();
        let leavers = leavers.filter(|it| it.len() <= self.most_at_once);
        actions.extend(leavers.map(|leavers| Action::Begin { leader, leavers }));
        actions.extend((1..=self.most_at_once).map(|count| Action::AddLearners { leader, count }));
        actions.extend([Action::Announce(leader), Action::Conclude(leader), Action::Undo(leader)]);
        actions.extend((0..state.counts.replicas.into()).map(|id| Action::Erase { leader, id }));
    }

    /// Only the smallest quorums vote, since another vote only makes a replica wiser.
    fn list_elections(state: &State, id: Id, actions: &mut Vec<Action>) {
        let members = state.replicas[id].log.members();
        let is_quorum = |voters: Ids| voters.has(id) && members.has_quorum(|it| voters.has(it));
        let is_least = |voters: Ids| voters.iter().all(|it| !is_quorum(voters.without(it)));
        let quorums = members.voters().subsets().filter(|&it| is_quorum(it) && is_least(it));
        actions.extend(quorums.map(|voters| Action::Elect(id, voters)));
    }

    fn list_old_disks(state: &State, id: Id, actions: &mut Vec<Action>) {
        let logs = state.replicas.map(|it| it.log);
        for (like, log) in logs.iter().enumerate() {
            let is_new =
                |&length: &u8| !logs[..like].iter().any(|it| it.starts_with(&log.prefix(length)));
            let lengths = (1..=log.len()).filter(is_new);
            let lengths = lengths.filter(|&length| log.prefix(length).members().all().has(id));
            for (length, generation) in
                lengths.flat_map(|it| (0..=state.generation).map(move |g| (it, g)))
            {
                actions.push(Action::RollBack { id, like, length, generation });
            }
        }
    }
}

impl stateright::Model for Model {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.lost_commit {
            return;
        }
        let made = Ids::first(state.counts.replicas.into());
        // A replica that is asking does nothing else, so it may as well have gone back just now.
        if let Some(id) = made.iter().find(|&id| state.replicas[id].disk == Disk::Asking) {
            let heard = made.subsets().filter(|it| it.has(id));
            return actions.extend(heard.map(|heard| Action::Recover { id, heard }));
        }
        for id in made.iter() {
            self.list_leading(state, id, actions);
            Self::list_elections(state, id, actions);
            for to in made.iter().filter(|&to| state.replicas[to].floor > (0, 0)) {
                let lengths = 1..=state.replicas[id].log.len();
                actions.extend(lengths.map(|length| Action::Lend { from: id, to, length }));
            }
            actions.extend((state.counts.wipes < self.wipes).then_some(Action::Wipe(id)));
            actions.extend((state.counts.restarts < self.restarts).then_some(Action::Restart(id)));
            if state.late_append.is_some() {
                actions.push(Action::Deliver(id));
                actions
                    .extend((state.counts.restarts < self.restarts).then_some(Action::Crash(id)));
            }
            if state.counts.old_disks < self.old_disks {
                Self::list_old_disks(state, id, actions);
            }
        }
        if state.counts.forcings < self.forcings {
            actions.extend(made.subsets().map(Action::Force));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Elect(candidate, voters) => next.elect(candidate, voters, self),
            Action::Append { leader, to, length } => next.append(leader, to, length),
            Action::AddLearners { leader, count } => next.add_learners(leader, count, self),
            Action::Lend { from, to, length } => next.lend(from, to, length),
            Action::Announce(leader) => next.announce(leader, self),
            Action::Begin { leader, leavers } => next.begin(leader, leavers, self),
            Action::Conclude(leader) => next.conclude(leader, self),
            Action::Undo(leader) => next.undo(leader, self),
            Action::Erase { leader, id } => next.erase(leader, id, self),
            Action::Wipe(id) => next.wipe(id),
            Action::RollBack { id, like, length, generation } => {
                next.roll_back(id, state.replicas[like].log.prefix(length), generation)
            }
            Action::Restart(id) => next.restart(id),
            Action::Crash(id) => next.crash(id, self),
            Action::Deliver(to) => next.deliver(to),
            Action::Recover { id, heard } => next.recover(id, heard, self),
            Action::Force(kept) => next.force(kept, self),
        }?;
        next.note_progress();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, state: &State| !state.lost_commit),
            Property::always(CARRIES_ON, |model: &Self, state: &State| {
                model.old_disks + model.wipes + model.forcings > 0
                    || state.outlives_power_loss(model)
            }),
            Property::always(OUTLIVES_A_RACK, |model: &Self, state: &State| {
                state.outlives_either_rack(model)
            }),
            Property::sometimes(ALL_CHANGES_END, |model: &Self, state: &State| {
                state.committed.changes_after(0) >= model.changes.into()
            }),
            Property::sometimes(OLD_DISK_RUNS, |model: &Self, state: &State| {
                model.old_disks == 0
                    || state
                        .replicas
                        .iter()
                        .any(|it| it.floor > (0, 0) && it.log.len() < state.committed.len())
            }),
        ]
    }
}
