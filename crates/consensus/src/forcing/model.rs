//! Model-checks forcings that are interrupted at any step, and then made again from other nodes.
//!
//! Plans and each replica's checks are made by the code that ships. No disk goes back here, and only a
//! forcing changes the voters. `tests/model/changes` has those, with a forcing that is one step.

use std::collections::BTreeMap;

use openraft::type_config::alias::CommittedLeaderIdOf;
use stateright::{Checker, Model, Property};

use super::*;
use crate::raft::{LogId, Types, Vote};

const NOTHING_LOST: &str = "no commit is lost without a warning";
const NOTE_PASSED_OVER: &str = "a generation that never began puts nothing at risk";
const MISSED_TAKEN_UP: &str = "a replica that an interrupted forcing missed is kept";

/// This many come before a leader that commits nothing, so its log outranks those of later generations.
const FAILED_CAMPAIGNS: u64 = 8;

/// One bit for each node.
type Nodes = u8;

fn each(nodes: Nodes) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |node| nodes >> node & 1 == 1)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u64,
    generation: usize,
    /// Whether it opens a generation of which the operator was warned.
    was_warned_of: bool,
}

/// The term and the length of a log.
type End = (u64, u64);

fn end_of(log: &[Entry]) -> End {
    (log[log.len() - 1].term, log.len() as u64)
}

fn log_id((term, index): End) -> Option<LogId> {
    Some(LogId::new(CommittedLeaderIdOf::<Types>::new(term), index))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Generation {
    parent: usize,
    kept: End,
    term: u64,
    voters: Nodes,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    generation: usize,
    term: u64,
    log: Vec<Entry>,
    /// The generation that its note names.
    noted: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    generations: Vec<Generation>,
    nodes: Vec<Node>,
    /// The latest generation that most of its voters have entered. All other nodes are fenced.
    in_charge: usize,
    committed: Vec<Entry>,
    appends: u8,
    has_lost_commit: bool,
    has_passed_over_note: bool,
    has_taken_up_missed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// The `quorum` elects `leader`, which appends an entry, and either commits it or sends it to nobody.
    Append { leader: usize, quorum: Nodes, commits: bool },
    /// A fenced node hears of the generation in charge.
    Hear(usize),
    /// The first `stopped` of the plan's replicas stop. If that is all of them, these enter.
    Force { heard: Nodes, stopped: usize, entered: Nodes },
}

fn member(node: usize) -> RaftMember {
    let (machine, address) = (node.to_string(), ([127, 0, 0, 1], node as u16).into());
    RaftMember { node: NodeId::from_name(&machine), address, machine }
}

impl State {
    fn lineage(&self, generation: usize) -> Lineage {
        if generation == 0 {
            return Lineage::default();
        }
        let Generation { parent, kept, .. } = self.generations[generation];
        let mut lineage = self.lineage(parent);
        lineage.forcings.push(Forcing { id: generation as u64, kept: log_id(kept) });
        lineage
    }

    fn note(&self, generation: usize) -> MembersNote {
        let Generation { kept, term, voters, .. } = self.generations[generation];
        let members = BTreeMap::from_iter(each(voters).map(|it| (it as u64, member(it)))).into();
        MembersNote {
            lineage: self.lineage(generation),
            members,
            committed: log_id((term, kept.1 + 1)),
        }
    }

    fn voters_in(&self, log: &[Entry]) -> Nodes {
        self.generations[log[log.len() - 1].generation].voters
    }

    fn is_shelved(&self, node: &Node) -> bool {
        self.lineage(node.noted).descends_from(&self.lineage(node.generation))
    }

    fn reply(&self, at: usize) -> ProbeReply {
        let node = &self.nodes[at];
        let progress = ReplicaProgress {
            id: at as u64,
            lineage: self.lineage(node.generation),
            vote: Some(Vote::new(node.term, 0)),
            last: log_id(end_of(&node.log)),
            members: self.note(node.log[node.log.len() - 1].generation).members,
            is_recovered: !self.is_shelved(node),
            ..ReplicaProgress::default()
        };
        let disk_state =
            if self.is_shelved(node) { DiskState::Shelved } else { DiskState::Replica };
        ProbeReply {
            from: member(at),
            disk_state: disk_state(progress),
            note: (node.noted > 0).then(|| self.note(node.noted)),
            removal: None,
            knows_shard: true,
            has_failed: false,
            nonce: 0,
        }
    }

    /// Fenced nodes may answer. If they have never been forced, the operator vouches for them too,
    /// provided that some node which answers knows of the generation in charge.
    fn plan(&self, heard: Nodes) -> Option<RecoveryPlan> {
        let replies = Vec::from_iter(each(heard).map(|it| self.reply(it)));
        let unfenced = heard & self.generations[self.in_charge].voters;
        let is_known =
            unfenced != 0 || each(heard).any(|it| self.nodes[it].noted == self.in_charge);
        let are_unforced = each(heard & !unfenced).all(|it| self.nodes[it].generation == 0);
        let vouched = if is_known && are_unforced { heard } else { unfenced };
        let vouched = each(vouched).map(|it| member(it).node);
        RecoveryPlan::new(ShardId(0), &replies, &Vec::from_iter(vouched)).ok()
    }

    fn append(&mut self, leader: usize, quorum: Nodes, commits: bool) -> Option<()> {
        let Node { generation, mut log, .. } = self.nodes[leader].clone();
        let voters = self.voters_in(&log);
        let votes = |it: &Node| {
            it.generation == generation && end_of(&it.log) <= end_of(&log) && !self.is_shelved(it)
        };
        // A later forcing lifts the fence of those that it keeps.
        let is_fenced =
            generation < self.in_charge && quorum & !self.generations[self.in_charge].voters != 0;
        let is_elected = log[log.len() - 1].generation == generation
            && !is_fenced
            && quorum & !voters == 0
            && 2 * quorum.count_ones() > voters.count_ones()
            && each(quorum).all(|it| votes(&self.nodes[it]));
        let term = 1 + each(quorum).map(|it| self.nodes[it].term).max().filter(|_| is_elected)?;
        let term = if commits { term } else { term + FAILED_CAMPAIGNS };
        log.push(Entry { term, generation, was_warned_of: false });
        for at in each(quorum) {
            self.nodes[at].term = term;
            if commits || at == leader {
                self.nodes[at].log = log.clone();
            }
        }
        if commits {
            let shared = log.iter().zip(&self.committed).take_while(|(a, b)| a == b).count();
            let is_excused = log[shared..].iter().any(|it| it.was_warned_of);
            self.has_lost_commit |= shared < self.committed.len() && !is_excused;
            self.committed = log;
        }
        self.appends += 1;
        Some(())
    }

    fn force(&mut self, heard: Nodes, stopped: usize, entered: Nodes) -> Option<()> {
        let RecoveryPlan { request, at_risk, .. } = self.plan(heard)?;
        let (mut force, generation) = (request.generation, self.generations.len());
        let forcings = &mut force.lineage.forcings;
        forcings.last_mut()?.id = generation as u64;
        let parent = forcings.iter().nth_back(1).map_or(0, |it| it.id as usize);
        let kept = end_of(&self.nodes[usize::from(request.seed.port())].log);
        let (term, voters) = (force.term, force.voters.keys().map(|id| 1 << id).sum());
        self.generations.push(Generation { parent, kept, term, voters });
        if at_risk.is_empty() {
            let was_missed = |it: usize| self.lineage(self.nodes[it].generation) != force.from;
            self.has_taken_up_missed |= each(voters).any(was_missed);
            self.has_passed_over_note |= self.lineage(parent) != force.from;
        }
        for at in request.places[..stopped].iter().map(|it| usize::from(it.port())) {
            force.check(self.reply(at).disk_state.log()).ok()?;
            self.nodes[at].noted = generation;
        }
        if 2 * entered.count_ones() > voters.count_ones() {
            self.in_charge = generation;
        }
        for at in each(entered) {
            let node = &mut self.nodes[at];
            (node.generation, node.term) = (generation, term);
            if end_of(&node.log) == kept {
                node.log.push(Entry { term, generation, was_warned_of: !at_risk.is_empty() });
            }
        }
        Some(())
    }

    fn list_forcings(&self, heard: Nodes, actions: &mut Vec<Action>) {
        let Some(RecoveryPlan { request, .. }) = self.plan(heard) else { return };
        let (count, seed) = (request.places.len(), 1 << request.seed.port());
        let kept: Nodes = request.places.iter().map(|it| 1 << it.port()).sum();
        actions.extend((1..=count).map(|stopped| Action::Force { heard, stopped, entered: 0 }));
        let sets = (1..=kept).filter(|it| it & !kept == 0 && it & seed != 0);
        actions.extend(sets.map(|entered| Action::Force { heard, stopped: count, entered }));
    }
}

/// How many of each thing a history may have.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    nodes: usize,
    forcings: usize,
    appends: u8,
}

impl Model for Bounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let log = vec![Entry { term: 0, generation: 0, was_warned_of: false }];
        let voters = (1 << self.nodes) - 1;
        vec![State {
            generations: vec![Generation { parent: 0, kept: (0, 0), term: 0, voters }],
            nodes: vec![Node { generation: 0, term: 0, log: log.clone(), noted: 0 }; self.nodes],
            in_charge: 0,
            committed: log,
            appends: 0,
            has_lost_commit: false,
            has_passed_over_note: false,
            has_taken_up_missed: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.in_charge > 0
            && state.generations.len() <= self.forcings
            && state.appends < self.appends
        {
            actions
                .extend((0..self.nodes).filter(|&it| state.nodes[it].noted == 0).map(Action::Hear));
        }
        for nodes in 1..1 << self.nodes {
            if state.generations.len() <= self.forcings && state.appends < self.appends {
                state.list_forcings(nodes, actions);
            }
            if state.appends < self.appends {
                let append = |leader| {
                    [false, true].map(|commits| Action::Append { leader, quorum: nodes, commits })
                };
                actions.extend(each(nodes).flat_map(append));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Hear(at) => next.nodes.get_mut(at).map(|it| it.noted = state.in_charge),
            Action::Append { leader, quorum, commits } => next.append(leader, quorum, commits),
            Action::Force { heard, stopped, entered } => next.force(heard, stopped, entered),
        }?;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, it: &State| !it.has_lost_commit),
            Property::sometimes(NOTE_PASSED_OVER, |_, it: &State| it.has_passed_over_note),
            Property::sometimes(MISSED_TAKEN_UP, |_, it: &State| it.has_taken_up_missed),
        ]
    }
}

fn check(bounds: Bounds) {
    let checker = bounds.checker().threads(4).spawn_bfs().join();
    println!("{} states in {bounds:?}", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn forcings_that_are_interrupted_and_made_again_lose_nothing_without_a_warning() {
    check(Bounds { nodes: 4, forcings: 2, appends: 2 });
    check(Bounds { nodes: 3, forcings: 3, appends: 3 });
}
