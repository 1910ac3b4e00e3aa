//! The scheduler as a whole. Each row is something that happens, and all the decisions that follow.
//!
//! [`Shard`] stands in for the leader: it applies commands to a real ledger, and passes on the events
//! that a leader would. Nothing commits until a row says so.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use kiln_ledger::{Ledger, LedgerCommand, Submission};
use kiln_protocol::{
    KeyClaim, Liveness, TaskProgress,
    events::{Action, AttemptEvent, Spawn},
    session::NodeLoad,
};
use kiln_types::*;

use self::Step::*;
use crate::{Decision, Policy, Scheduler, SchedulerEvent, SearchResult};

#[test]
fn a_task_starts_only_once_its_assignment_has_committed() {
    check(&[
        (Connect("a", 2), &[]),
        (Submit("root"), &[]),
        (Schedule, &["assign root to a"]),
        (Schedule, &[]),
        (Commit, &["start root#1 on a"]),
        (CommitSpawn("root", "child"), &[]),
        (Schedule, &["assign child to a"]),
        (Commit, &["start child#1 on a"]),
    ]);
}

#[test]
fn a_task_waits_for_a_free_slot_and_nodes_are_told_of_the_backlog() {
    check(&[
        (Connect("a", 0), &[]),
        (Submit("root"), &[]),
        (Schedule, &["bid on a"]),
        (FreeSlots("a", 1), &[]),
        (Schedule, &["assign root to a"]),
        (Grant("a"), &["no bid on a"]),
        (Grant("a"), &[]),
    ]);
}

#[test]
fn room_that_is_offered_and_not_needed_is_declined() {
    check(&[
        (Connect("a", 0), &[]),
        (Submit("root"), &[]),
        (Schedule, &["bid on a"]),
        (Grant("a"), &["bid on a"]),
        (Offer("a", 3), &[]),
        (Schedule, &["assign root to a", "decline all but 1 on a"]),
        (Schedule, &[]),
    ]);
}

#[test]
fn beside_other_shards_a_task_is_assigned_only_once_its_node_has_promised_a_place() {
    check(&[
        (ShareFarm, &[]),
        (Connect("a", 2), &[]),
        (Connect("b", 1), &[]),
        (Submit("root"), &[]),
        (Schedule, &["ask a for root"]),
        (Schedule, &[]),
        (FreeSlots("a", 0), &[]),
        (Answer("a", "root", false), &[]),
        (Schedule, &["ask b for root"]),
        (Answer("b", "root", true), &[]),
        (Schedule, &["assign root to b"]),
        (Commit, &["start root#1 on b"]),
    ]);
}

#[test]
fn an_offer_needs_no_ask_and_none_is_used_after_it_has_been_declined() {
    check(&[
        (ShareFarm, &[]),
        (Connect("a", 0), &[]),
        (Submit("root"), &[]),
        (Offer("a", 3), &[]),
        (Schedule, &["assign root to a", "decline all but 1 on a"]),
        (Offer("a", 3), &[]),
        (Submit("other"), &[]),
        (Schedule, &["ask a for other"]),
    ]);
}

#[test]
fn an_ask_ends_with_its_nodes_session_or_with_its_task() {
    check(&[
        (ShareFarm, &[]),
        (Connect("a", 1), &[]),
        (Submit("root"), &[]),
        (Schedule, &["ask a for root"]),
        (Connect("b", 1), &[]),
        (Lose("a"), &[]),
        (Schedule, &["ask b for root"]),
        (Cancel("root"), &[]),
        (Offer("b", 1), &[]),
        (Answer("b", "root", true), &[]),
        (Schedule, &["decline all but 0 on b"]),
    ]);
}

#[test]
fn a_stranded_attempt_keeps_its_node_until_another_has_promised_a_place() {
    check(&[
        (ShareFarm, &[]),
        (Connect("a", 0), &[]),
        (Offer("a", 1), &[]),
        (Submit("root"), &[]),
        (Schedule, &["assign root to a"]),
        (Commit, &["start root#1 on a"]),
        (Connect("b", 1), &[]),
        (Stranded("root", "a"), &[]),
        (Schedule, &["ask b for root"]),
        (Answer("b", "root", false), &[]),
        (Schedule, &[]),
        (Stranded("root", "a"), &[]),
        (Schedule, &["ask b for root"]),
        (Answer("b", "root", true), &[]),
        (Schedule, &["release root#1", "assign root to b"]),
    ]);
}

#[test]
fn the_task_of_a_lost_node_starts_again_elsewhere() {
    check(&[
        (Connect("a", 1), &[]),
        (Submit("root"), &[]),
        (Schedule, &["assign root to a"]),
        (Commit, &["start root#1 on a"]),
        (Connect("b", 1), &[]),
        (Lose("a"), &[]),
        (Schedule, &["assign root to b"]),
        (Commit, &["start root#2 on b"]),
    ]);
}

#[test]
fn a_task_whose_assignment_the_ledger_refuses_is_placed_again() {
    check(&[
        (Connect("a", 1), &[]),
        (Submit("root"), &[]),
        (Schedule, &["assign root to a"]),
        (Connect("b", 1), &[]),
        (Lose("a"), &[]),
        (Commit, &[]),
        (Schedule, &["assign root to b"]),
        (Commit, &["start root#1 on b"]),
    ]);
}

#[test]
fn a_stranded_attempt_moves_only_to_a_slot_that_no_waiting_task_wants() {
    check(&[
        (Connect("a", 1), &[]),
        (Submit("root"), &[]),
        (Schedule, &["assign root to a"]),
        (Commit, &["start root#1 on a"]),
        (Stranded("root", "a"), &[]),
        (Schedule, &[]),
        (Connect("b", 1), &[]),
        (Submit("other"), &[]),
        (Stranded("root", "a"), &[]),
        (Schedule, &["assign other to b"]),
        (Commit, &["start other#1 on b"]),
        (Connect("c", 2), &[]),
        (Stranded("root", "a"), &[]),
        (Stranded("root", "a"), &[]),
        (Schedule, &["release root#1", "assign root to c"]),
        (Commit, &["start root#2 on c"]),
        (Stranded("root", "a"), &[]),
        (Schedule, &[]),
    ]);
}

#[test]
fn a_cancelled_task_is_never_placed() {
    check(&[(Connect("a", 1), &[]), (Submit("root"), &[]), (Cancel("root"), &[]), (Schedule, &[])]);
}

#[test]
fn a_cached_task_that_has_an_earlier_result_is_never_placed() {
    check(&[
        (Connect("a", 1), &[]),
        (Submit("cached"), &[]),
        (Schedule, &["search for cached"]),
        (Hit, &["reuse for cached"]),
        (Schedule, &[]),
        (Commit, &[]),
        (Schedule, &[]),
    ]);
}

#[test]
fn a_cached_task_is_placed_once_its_search_has_missed() {
    check(&[
        (Connect("a", 1), &[]),
        (Submit("cached"), &[]),
        (Schedule, &["search for cached"]),
        (Schedule, &[]),
        (Miss, &[]),
        (Schedule, &["assign cached to a"]),
    ]);
}

#[test]
fn a_jobs_longest_tasks_are_searched_for_first_and_pass_no_other_jobs() {
    check(&[
        (Connect("a", 1), &[]),
        (Submit("root"), &[]),
        (Schedule, &["assign root to a"]),
        (Commit, &["start root#1 on a"]),
        (CommitSpawn("root", "cached of 100"), &[]),
        (Submit("cached"), &[]),
        (CommitSpawn("root", "cached of 101"), &[]),
        (CommitSpawn("root", "cached of 9000"), &[]),
        (
            Schedule,
            &[
                "search for cached of 9000",
                "search for cached",
                "search for cached of 100",
                "search for cached of 101",
            ],
        ),
    ]);
}

/// A job of 40 children that are each given a tree. Their searches miss, and they claim their similarity keys.
fn large_build() -> Shard {
    large_build_by(CommitSpawn)
}

fn large_build_by(spawn: fn(&'static str, &'static str) -> Step) -> Shard {
    let mut shard = Shard::new();
    let children = (0..40).map(|number| &*format!("cached in a tree {number}").leak());
    let spawns = children.map(|child| spawn("root", child));
    let steps = [Connect("a", 1), Submit("root"), Schedule, Commit].into_iter().chain(spawns);
    steps.chain([Schedule, Miss, Schedule]).for_each(|step| shard.take(step));
    assert_eq!((shard.searched_for.len(), shard.scheduler.waiting()), (40, 0));
    shard
}

#[test]
fn a_large_builds_tasks_wait_for_similar_ones_and_then_take_their_results() {
    let mut shard = large_build();
    let steps =
        [Owner(COMPUTING), Wait, Schedule, Owner(|| TaskProgress::Recording), Wait, Schedule];
    // The first look comes before the owner's record has been stored.
    let looks = [Owner(GONE), Schedule, Owner(GONE), Wait, Schedule, Owner(GONE), Schedule, Hit];
    steps.into_iter().chain(looks).for_each(|step| shard.take(step));
    assert_eq!(shard.decided.iter().filter(|it| it.starts_with("reuse")).count(), 40);
    assert_eq!(shard.scheduler.waiting(), 0);
}

#[test]
fn they_run_if_nothing_comes_of_waiting_or_it_is_not_worthwhile() {
    let look = [Owner(GONE), Schedule, Owner(GONE), Wait, Schedule];
    let in_vain = [&[Owner(COMPUTING), Wait, Schedule][..], &look, &look, &look[..2], &[Miss]];
    let parent = || TaskProgress::Running { may_wait: true, is_foreign: false };
    let plenty = [Owner(COMPUTING), FreeSlots("a", 50), Wait, Schedule, Owner(COMPUTING)];
    let ended_before = [Owner(GONE), Schedule, Miss];
    for steps in [&in_vain.concat()[..], &[Owner(parent)], &plenty, &ended_before, &[Miss]] {
        let mut shard = large_build();
        steps.iter().for_each(|&step| shard.take(step));
        assert_eq!(shard.scheduler.waiting(), 40, "after {steps:?}");
    }
}

#[test]
fn a_build_is_large_before_its_spawns_have_committed() {
    let mut shard = large_build_by(ProposeSpawn);
    shard.take(Owner(COMPUTING));
    assert_eq!(shard.scheduler.waiting(), 0);
}

#[test]
fn they_wait_for_another_users_queue_only_while_that_is_at_work() {
    let queued = || TaskProgress::Queued {
        job_tasks: 40,
        labels: Default::default(),
        memory_bytes: 0,
        is_foreign: true,
    };
    for (first, patience_s) in [(Owner(queued), 2..6), (Owner(COMPUTING), 20..26)] {
        let (mut shard, mut waited_s) = (large_build(), 0);
        shard.take(first);
        while shard.scheduler.waiting() == 0 {
            [Wait, Schedule, Owner(queued)].into_iter().for_each(|step| shard.take(step));
            waited_s += 1;
        }
        assert!(patience_s.contains(&waited_s), "{waited_s} s after {first:?}");
    }
}

const COMPUTING: fn() -> TaskProgress =
    || TaskProgress::Running { may_wait: false, is_foreign: true };
const GONE: fn() -> TaskProgress = || TaskProgress::Gone;

#[test]
fn a_child_that_is_assigned_before_its_spawn_commits_is_assigned_only_once() {
    check(&[
        (Connect("a", 3), &[]),
        (Submit("root"), &[]),
        (Schedule, &["assign root to a"]),
        (Commit, &["start root#1 on a"]),
        (ProposeSpawn("root", "child"), &[]),
        (Schedule, &["assign child to a"]),
        (CommitSpawn("root", "child"), &[]),
        (Schedule, &[]),
        (Commit, &["start child#1 on a"]),
    ]);
}

#[test]
fn a_child_does_not_overtake_a_sibling_whose_spawn_has_yet_to_commit() {
    check(&[
        (Connect("a", 5), &[]),
        (Submit("root"), &[]),
        (Schedule, &["assign root to a"]),
        (Commit, &["start root#1 on a"]),
        (ProposeSpawn("root", "first"), &[]),
        (ProposeSpawn("root", "second"), &[]),
        (Schedule, &["assign first to a"]),
        (ProposeSpawn("root", "third"), &[]),
        (Schedule, &[]),
        (CommitSpawn("root", "first"), &[]),
        (CommitSpawn("root", "second"), &[]),
        (Schedule, &["assign second to a"]),
        (CommitSpawn("root", "third"), &[]),
        (Schedule, &["assign third to a"]),
        (ProposeSpawn("root", "fourth"), &[]),
        (Schedule, &["assign fourth to a"]),
    ]);
}

#[test]
fn a_new_leader_places_the_waiting_tasks_and_leaves_the_running_ones() {
    check(&[
        (Connect("a", 1), &[]),
        (Submit("running"), &[]),
        (Schedule, &["assign running to a"]),
        (Commit, &["start running#1 on a"]),
        (Submit("waiting"), &[]),
        (NewLeader, &[]),
        (Connect("b", 2), &[]),
        (Schedule, &["assign waiting to b"]),
    ]);
}

#[test]
fn a_new_leader_claims_the_keys_of_the_cached_tasks_that_have_begun() {
    check(&[
        (Connect("a", 1), &[]),
        (Submit("cached"), &[]),
        (Schedule, &["search for cached"]),
        (Miss, &[]),
        (Schedule, &["assign cached to a"]),
        (Commit, &["start cached#1 on a"]),
        (NewLeader, &["claim for cached"]),
    ]);
}

#[test]
fn a_job_takes_nothing_from_a_refused_submit_that_had_its_id() {
    check(&[
        (Connect("a", 1), &[]),
        (ProposeSubmit("job", "cached"), &[]),
        (Schedule, &["search for job"]),
        (ProposeSubmit("job", "plain"), &[]),
        (ProposeSubmit("job", "cached"), &[]),
        (Schedule, &[]),
        (Hit, &[]),
        (RefuseSubmit("job"), &[]),
        (CommitSubmit("job", "plain"), &[]),
        (RefuseSubmit("job"), &[]),
        (Schedule, &["assign job to a"]),
    ]);
    // The search outlasts the submit that it was for.
    check(&[
        (Connect("a", 1), &[]),
        (ProposeSubmit("job", "cached"), &[]),
        (Schedule, &["search for job"]),
        (RefuseSubmit("job"), &[]),
        (ProposeSubmit("job", "cached too"), &[]),
        (CommitSubmit("job", "cached too"), &[]),
        (Hit, &[]),
        (Schedule, &["search for job"]),
        (Hit, &["reuse for job"]),
    ]);
}

/// Tasks and nodes go by their names. A task whose name begins with "cached" is marked `cache`.
#[derive(Clone, Copy, Debug)]
enum Step {
    /// A node joins, and reports this many free slots.
    Connect(&'static str, i32),
    FreeSlots(&'static str, i32),
    /// The node keeps this many free slots for this shard alone.
    Offer(&'static str, i32),
    /// The node says whether it keeps a place for the task.
    Answer(&'static str, &'static str, bool),
    /// The cluster has another shard too. This must come first.
    ShareFarm,
    Grant(&'static str),
    /// The task's first attempt has waited long for a slot on the node.
    Stranded(&'static str, &'static str),
    /// A node's session ends, and its loss commits.
    Lose(&'static str),
    /// A job with this root commits.
    Submit(&'static str),
    /// The leader is about to propose a job of this name, with this entrypoint.
    ProposeSubmit(&'static str, &'static str),
    CommitSubmit(&'static str, &'static str),
    /// The job's oldest submit commits, and the ledger drops it.
    RefuseSubmit(&'static str),
    /// The leader is about to propose a parent's spawn of a child.
    ProposeSpawn(&'static str, &'static str),
    /// A child whose name ends in " of N" has an input of N bytes.
    CommitSpawn(&'static str, &'static str),
    Cancel(&'static str),
    /// The leader ends a round of messages.
    Schedule,
    /// Every assignment and reuse that has been decided commits.
    Commit,
    /// The search that is under way finds a result.
    Hit,
    Miss,
    /// It finds that another job's task has the key, and has got this far.
    Owner(fn() -> TaskProgress),
    /// A second passes.
    Wait,
    NewLeader,
}

#[track_caller]
fn check(rows: &[(Step, &[&str])]) {
    let mut shard = Shard::new();
    for (index, &(step, expected)) in rows.iter().enumerate() {
        shard.take(step);
        assert_eq!(mem::take(&mut shard.decided), expected, "after row {index}, {step:?}");
    }
}

struct Shard {
    ledger: Ledger,
    scheduler: Scheduler,
    now: Instant,
    tasks: BTreeMap<&'static str, TaskId>,
    /// The decisions of the current row, in words.
    decided: Vec<String>,
    uncommitted: Vec<Decision>,
    searched_for: Vec<KeyClaim>,
}

impl Shard {
    fn new() -> Self {
        let (ledger, now) = (Ledger::default(), Instant::now());
        Self {
            scheduler: scheduler(1, &ledger, now),
            ledger,
            now,
            tasks: BTreeMap::new(),
            decided: Vec::new(),
            uncommitted: Vec::new(),
            searched_for: Vec::new(),
        }
    }

    fn take(&mut self, step: Step) {
        match step {
            Connect(name, free) => {
                self.apply(LedgerCommand::Join(node(name)));
                let member = self.ledger.roster().current(node(name).node).unwrap().clone();
                let uptime = Duration::from_secs(3_600);
                self.handle(SchedulerEvent::NodeConnected { member: &member, uptime });
                self.take(FreeSlots(name, free));
            }
            FreeSlots(name, free) => self.report(name, free, 0),
            Offer(name, free) => self.report(name, free, free as u32),
            Answer(node, task, is_kept) => {
                let answers = vec![(self.tasks[task], is_kept)];
                self.handle(SchedulerEvent::Answers { node: NodeId::from_name(node), answers });
            }
            ShareFarm => self.scheduler = scheduler(2, &self.ledger, self.now),
            Grant(name) => self.handle(SchedulerEvent::Granted(vec![NodeId::from_name(name)])),
            Stranded(task, node) => {
                let attempts = vec![AttemptId { task: self.tasks[task], number: 1 }];
                self.handle(SchedulerEvent::Stranded { node: NodeId::from_name(node), attempts });
            }
            Lose(name) => {
                let node = node(name).node;
                self.handle(SchedulerEvent::NodeDisconnected(node.id));
                self.apply(LedgerCommand::Lose { node, liveness: Liveness::Silent });
            }
            Submit(name) => {
                let job = self.submission(name, name);
                self.apply(LedgerCommand::Submit(job));
            }
            ProposeSubmit(name, entrypoint) => {
                let job = self.submission(name, entrypoint);
                self.handle(SchedulerEvent::SubmitProposed(&job));
            }
            CommitSubmit(name, entrypoint) => {
                let job = self.submission(name, entrypoint);
                self.apply(LedgerCommand::Submit(job));
                self.handle(SchedulerEvent::CreationCommitted(self.tasks[name]));
            }
            RefuseSubmit(name) => self.handle(SchedulerEvent::CreationCommitted(self.tasks[name])),
            ProposeSpawn(parent, child) => {
                let (parent, spawn) = self.spawn(parent, child);
                self.handle(SchedulerEvent::SpawnProposed { parent, spawn: &spawn });
            }
            CommitSpawn(parent, child) => {
                let (attempt, mut spawn) = self.spawn(parent, child);
                let earlier = self.ledger.task(attempt.task).map_or(0, |it| it.children().len());
                spawn.commands.count = earlier as u64 + 1;
                let action = Action::Spawn(spawn);
                self.apply(LedgerCommand::Attempt(AttemptEvent { attempt, action }));
                self.handle(SchedulerEvent::CreationCommitted(self.tasks[child]));
            }
            Cancel(name) => self.apply(LedgerCommand::Cancel { task: self.tasks[name] }),
            Schedule => self.handle(SchedulerEvent::Schedule),
            Commit => mem::take(&mut self.uncommitted).into_iter().for_each(|it| self.commit(it)),
            Hit => self.end_search(|| SearchResult::Result(Arc::default(), false)),
            Miss => self.end_search(|| SearchResult::Nothing),
            Owner(progress) => {
                self.end_search(|| SearchResult::Owner(JobId([99; 16]).root(), progress()))
            }
            Wait => {
                self.now += Duration::from_secs(1);
                self.handle(SchedulerEvent::Tick { node_count: 1 });
            }
            NewLeader => {
                self.scheduler = scheduler(1, &self.ledger, self.now);
                self.handle(SchedulerEvent::Adopt);
            }
        }
    }

    fn report(&mut self, name: &str, free: i32, kept: u32) {
        let load = NodeLoad { free, kept, ..NodeLoad::default() };
        self.handle(SchedulerEvent::Load { node: NodeId::from_name(name), load });
    }

    fn submission(&mut self, name: &'static str, entrypoint: &str) -> Submission {
        let new = JobId([self.tasks.len() as u8; 16]).root();
        let job = self.tasks.entry(name).or_insert(new).job;
        let (user, spec) = (USER.into(), spec(entrypoint));
        Submission {
            job,
            key: None,
            user,
            spec,
            reuse: true,
            default_quota_bytes: 0,
            stand_ins: Vec::new(),
            secret: Default::default(),
            options: Default::default(),
        }
    }

    fn spawn(&mut self, parent: &str, child: &'static str) -> (AttemptId, Spawn) {
        let (task, spec) = (self.tasks[parent], spec(child));
        let id = task.child(spec.hash(), 0);
        self.tasks.insert(child, id);
        let input_bytes = child.split_once(" of ").map_or(0, |(_, it)| it.parse().unwrap());
        let hint = Hint::default().of_new_child(input_bytes);
        (AttemptId { task, number: 1 }, Spawn { hint, ..Spawn::of(id, spec) })
    }

    fn end_search(&mut self, result: impl Fn() -> SearchResult) {
        let found = self.searched_for.drain(..).map(|claim| (claim, result())).collect();
        self.handle(SchedulerEvent::SearchFinished { user: USER.into(), found });
    }

    fn commit(&mut self, decision: Decision) {
        match decision {
            Decision::Assign(placed) => {
                for &(task, node) in &placed {
                    self.apply(LedgerCommand::Assign { task, node });
                }
                self.handle(SchedulerEvent::AssignCommitted(placed));
            }
            Decision::Reuse(hits) => {
                let tasks = hits.iter().map(|&(task, ..)| task).collect();
                for (task, result, is_private) in hits {
                    self.apply(LedgerCommand::Reuse { task, result, is_private });
                }
                self.handle(SchedulerEvent::ReuseCommitted(tasks));
            }
            Decision::Release { attempts, .. } => {
                for attempt in attempts {
                    let action = Action::Release;
                    self.apply(LedgerCommand::Attempt(AttemptEvent { attempt, action }));
                }
            }
            _ => {}
        }
    }

    fn apply(&mut self, command: LedgerCommand) {
        let mut effects = Vec::new();
        self.ledger.apply(command, &mut effects);
        effects.iter().for_each(|effect| self.handle(SchedulerEvent::Effect(effect)));
    }

    fn handle(&mut self, event: SchedulerEvent) {
        let mut decisions = Vec::new();
        self.scheduler.handle(&self.ledger, event, self.now, &mut decisions);
        for decision in decisions {
            self.decided.extend(self.describe(&decision));
            if let Decision::Search { queries, .. } = &decision {
                self.searched_for.extend(queries.iter().map(|query| query.claim));
            }
            self.uncommitted.push(decision);
        }
    }

    fn describe(&self, decision: &Decision) -> Vec<String> {
        let task = |id: TaskId| self.tasks.iter().find(|it| *it.1 == id).unwrap().0;
        let node = |id: NodeId| &self.ledger.roster().member(id).unwrap().info.name;
        match decision {
            Decision::Assign(placed) => Vec::from_iter(
                placed.iter().map(|(id, to)| format!("assign {} to {}", task(*id), node(to.id))),
            ),
            Decision::Start { node: on, start } => {
                let AttemptId { task: id, number } = start.attempt;
                vec![format!("start {}#{number} on {}", task(id), node(*on))]
            }
            Decision::Search { queries, .. } => {
                queries.iter().map(|it| format!("search for {}", task(it.claim.task))).collect()
            }
            Decision::Reuse(hits) => {
                hits.iter().map(|(id, ..)| format!("reuse for {}", task(*id))).collect()
            }
            Decision::Release { attempts, .. } => attempts
                .iter()
                .map(|it| format!("release {}#{}", task(it.task), it.number))
                .collect(),
            Decision::Claim(claim) => vec![format!("claim for {}", task(claim.task))],
            Decision::Bid { node: on, rank: Some(_) } => vec![format!("bid on {}", node(*on))],
            Decision::Bid { node: on, rank: None } => vec![format!("no bid on {}", node(*on))],
            Decision::Ask { node: on, ask } => {
                vec![format!("ask {} for {}", node(*on), task(ask.task))]
            }
            Decision::Decline { node: on, starts_promised } => {
                vec![format!("decline all but {starts_promised} on {}", node(*on))]
            }
            _ => vec!["something else".into()],
        }
    }
}

const USER: &str = "ada";

fn scheduler(shard_count: u16, ledger: &Ledger, now: Instant) -> Scheduler {
    Scheduler::new(ShardId(0), shard_count, Arc::new(Policy::new()), ledger, now)
}

fn node(name: &str) -> NodeInfo {
    let address = ([127, 0, 0, 1], 1).into();
    NodeInfo {
        node: NodeRef { id: NodeId::from_name(name), incarnation: Incarnation(0), address },
        name: name.into(),
        machine: name.into(),
        rack: None,
        is_transient: false,
        slots: 64,
        memory_bytes: 16 << 30,
        disk_bytes: 0,
        labels: BTreeSet::new(),
    }
}

fn spec(name: &str) -> Arc<Spec> {
    let entrypoint = Entrypoint {
        name: name.into(),
        params: Vec::new(),
        caps: Default::default(),
        grants: Default::default(),
        options: Options { cache: name.starts_with("cached"), ..Options::default() },
    };
    let module = Handle { kind: ObjectKind::Blob, len_bytes: 1, hash: [0; 32] };
    let tree = name.contains("tree").then(|| Handle { kind: ObjectKind::Tree, ..module }.into());
    let args = Payload { objects: Vec::from_iter(tree), ..Payload::default() };
    Arc::new(entrypoint.spec(module.into(), args))
}
