//! Whose task goes next, and to which node.

use std::{collections::BTreeMap, num::NonZeroU32, time::Duration};

use kiln_types::*;

use super::*;

struct Rig {
    placement: Placement,
    spawned: u32,
}

fn id(node: u8) -> NodeId {
    NodeId::from_name(&node.to_string())
}

impl Rig {
    /// Each node has these free slots. The last also has the label `gpu`.
    fn new(free: &[u32], policy: Policy) -> Self {
        let mut placement = Placement::new(Arc::new(policy), 1);
        for (number, &slots) in free.iter().enumerate() {
            let (id, address) = (id(number as u8), ([127, 0, 0, 1], 1).into());
            placement.farm.add(NodeInfo {
                node: NodeRef { id, incarnation: Incarnation(0), address },
                name: String::new(),
                machine: String::new(),
                slots,
                memory_bytes: 0,
                labels: (number + 1 == free.len()).then(|| "gpu".into()).into_iter().collect(),
            });
            placement.farm.report(id, Load { free: slots as i32, ..Load::default() });
        }
        Self { placement, spawned: 0 }
    }

    fn enqueue(&mut self, user: &str, job: u8, count: u32, change: impl Fn(&mut Waiting)) {
        for _ in 0..count {
            self.spawned += 1;
            let task = JobId([job; 16]).root().child(SpecHash([0; 32]), self.spawned);
            let (needs, near, length) = Default::default();
            let mut waiting = Waiting { task, user: user.into(), needs, near, tier: 0, length };
            change(&mut waiting);
            self.placement.shares.enqueue(waiting);
        }
    }

    /// How many tasks each job had placed.
    fn place(&mut self) -> BTreeMap<u8, u32> {
        let mut counts = BTreeMap::new();
        for (task, _) in self.placement.place(usize::MAX) {
            *counts.entry(task.job.0[0]).or_default() += 1;
        }
        counts
    }

    /// Node 0 reports that all its slots are held by `job`.
    fn fill_with(&mut self, user: &str, job: u8, slots: u32) {
        self.enqueue(user, job, 100, |_| ());
        assert_eq!(self.place(), [(job, slots)].into());
        (0..slots).for_each(|_| self.placement.farm.settle(id(0)));
        let heaviest = Some((self.placement.shares.standing(user, JobId([job; 16])), slots));
        self.placement.farm.report(id(0), Load { heaviest, ..Load::default() });
    }
}

#[test]
fn an_idle_farm_gives_one_job_everything_and_the_rest_waits() {
    let mut rig = Rig::new(&[3, 3], Policy::new());
    rig.enqueue("ada", 1, 10, |_| ());
    assert_eq!(rig.place(), [(1, 6)].into());
    assert_eq!(rig.placement.shares.waiting(), 4);
}

#[test]
fn a_user_gains_nothing_by_splitting_work_into_jobs() {
    let mut rig = Rig::new(&[12], Policy::new());
    (1..4).for_each(|job| rig.enqueue("ada", job, 100, |_| ()));
    rig.enqueue("bob", 9, 100, |_| ());
    assert_eq!(rig.place(), [(1, 2), (2, 2), (3, 2), (9, 6)].into());
}

#[test]
fn slots_in_other_shards_count_towards_a_share() {
    let mut rig = Rig::new(&[6], Policy::new());
    let usage = Usage { user: "ada".into(), running: 4, waiting: 0 };
    rig.placement.shares.hear(ShardId(1), vec![usage]);
    rig.enqueue("ada", 1, 100, |_| ());
    rig.enqueue("bob", 2, 100, |_| ());
    assert_eq!(rig.place(), [(1, 1), (2, 5)].into());
}

#[test]
fn priority_comes_first_and_then_weight() {
    let heavy = Share { weight: NonZeroU32::new(3).unwrap(), priority: 0 };
    let urgent = Share { priority: 1, ..Share::default() };
    let mut rig = Rig::new(&[12], [("bob".into(), heavy), ("cy".into(), urgent)].into());
    rig.enqueue("ada", 1, 100, |_| ());
    rig.enqueue("bob", 2, 100, |_| ());
    rig.enqueue("cy", 3, 4, |_| ());
    assert_eq!(rig.place(), [(1, 2), (2, 6), (3, 4)].into());
}

#[test]
fn a_newcomer_preempts_up_to_its_share_and_no_further() {
    for (user, wanted, placed) in [("bob", 2, 2), ("bob", 100, 4), ("ada", 2, 2)] {
        let mut rig = Rig::new(&[8], Policy::new());
        rig.fill_with("ada", 1, 8);
        rig.enqueue(user, 2, wanted, |_| ());
        assert_eq!(rig.place(), [(2, placed)].into(), "{user} wanted {wanted}");
    }
}

#[test]
fn a_task_that_must_wait_for_a_label_holds_up_no_other() {
    let mut rig = Rig::new(&[4, 1], Policy::new());
    rig.enqueue("ada", 1, 3, |task| task.needs.labels = ["gpu".into()].into());
    rig.enqueue("ada", 1, 4, |_| ());
    assert_eq!(rig.place(), [(1, 5)].into());
}

#[test]
fn a_task_goes_to_its_data_only_while_a_slot_is_free_there() {
    let mut rig = Rig::new(&[1, 4], Policy::new());
    rig.enqueue("ada", 1, 2, |task| task.near = vec![id(0)]);
    let nodes: Vec<_> = rig.placement.place(9).into_iter().map(|(_, node)| node.id).collect();
    assert_eq!(nodes, [id(0), id(1)]);
}

fn reading(entrypoint: &str, range: std::ops::Range<u64>) -> Spec {
    let blob = Object::from(Handle { kind: Kind::Blob, len_bytes: 1 << 30, hash: [1; 32] });
    Spec {
        module: blob.clone(),
        entrypoint: entrypoint.into(),
        args: Payload { objects: vec![blob], ..Payload::default() },
        caps: Caps::default(),
        grants: Caps::default(),
        options: Options::default(),
        reads: vec![Read { object: 0, range }],
    }
}

#[test]
fn a_task_with_the_same_reads_is_sent_where_they_are_cached() {
    let mut history = History::default();
    history.note(Run::new(&reading("compile", 0..1 << 20), id(3), Duration::ZERO).unwrap());
    assert_eq!(history.recall(&reading("lint", 0..1 << 20)).0, Some(id(3)));
    assert_eq!(history.recall(&reading("compile", 1 << 20..2 << 20)).0, None);
}

#[test]
fn whatever_may_be_longest_starts_first() {
    let mut rig = Rig::new(&[9], Policy::new());
    let [parent, large, small, long, short] =
        [0..0, 0..9_000, 0..90, 0..5, 0..7].map(|range| reading("compile", range));
    for (spec, took_s) in [(&long, 30), (&short, 2), (&reading("lint", 0..90), 1)] {
        rig.placement.history.note(Run::new(spec, id(0), Duration::from_secs(took_s)).unwrap());
    }
    for spec in [short, long, small, large, parent] {
        let (_, length) = rig.placement.history.recall(&spec);
        rig.enqueue("ada", 1, 1, |task| task.length = length);
    }
    let placed = rig.placement.place(9).into_iter().map(|(task, _)| task);
    let spawned = |number| JobId([1; 16]).root().child(SpecHash([0; 32]), number);
    assert!(placed.eq([5, 4, 3, 2, 1].map(spawned)));
}

#[test]
fn behind_a_deep_backlog_new_tasks_keep_the_order_in_which_they_were_spawned() {
    let mut rig = Rig::new(&[1], Policy::new());
    let (task, (needs, near, length)) = (JobId([1; 16]).root(), Default::default());
    let mut waiting = Waiting { task, user: "ada".into(), needs, near, tier: 0, length };
    for expected in [Length::Guessed { size_bits: 10 }, Length::Known { took_s: 0 }] {
        rig.placement.recall(&mut waiting, &reading("compile", 0..1024));
        assert_eq!(waiting.length, expected);
        rig.enqueue("ada", 1, DEEP_BACKLOG as u32 + 1, |_| ());
    }
}

#[test]
fn a_slow_node_gets_only_a_long_backlog_and_what_no_other_could_run() {
    let on_slow_node = |count, change: fn(&mut Waiting)| {
        let mut rig = Rig::new(&[1, 1, 4], Policy::new());
        rig.placement.farm.set_slow([id(2)].into());
        rig.enqueue("ada", 1, count, change);
        rig.placement.place(99).iter().filter(|(_, node)| node.id == id(2)).count()
    };
    assert_eq!(on_slow_node(5, |_| ()), 0);
    assert_eq!(on_slow_node(50, |_| ()), 4);
    assert_eq!(on_slow_node(1, |task| task.needs.labels = ["gpu".into()].into()), 1);
}

#[test]
fn each_shard_is_told_the_sum_of_all_the_others() {
    let mut rig = Rig::new(&[], Policy::new());
    rig.enqueue("ada", 1, 1, |_| ());
    let ada = |running, waiting| vec![Usage { user: "ada".into(), running, waiting }];
    rig.placement.shares.hear(ShardId(1), ada(10, 0));
    rig.placement.shares.hear(ShardId(2), ada(100, 0));
    let told = rig.placement.shares.usage_besides((1..4).map(ShardId));
    assert!(told.into_iter().map(|(_, usage)| usage).eq([ada(100, 1), ada(10, 1), ada(110, 1)]));
}

#[test]
fn a_job_whose_every_task_has_its_own_limit_on_memory_has_few_queues() {
    let mut shares = Shares::new(Arc::default());
    for number in 0..20_000 {
        let task = JobId([1; 16]).root().child(SpecHash([0; 32]), number);
        let needs = Needs { memory_bytes: u64::from(number) * 50_000, ..Needs::default() };
        shares.enqueue(Waiting {
            task,
            user: "ada".into(),
            needs,
            near: Vec::new(),
            tier: 0,
            length: Length::default(),
        });
    }
    assert!(shares.candidates("ada").count() < 200);
}

#[test]
fn a_load_is_news_only_if_the_leader_could_not_have_worked_it_out() {
    let job = |user, slots| Some((Standing { user, ..Standing::default() }, slots));
    let told = Load { starts_seen: 7, free: 1, ahead: 0, heaviest: job(1, 5) };
    let full = Load { starts_seen: 8, free: 0, heaviest: job(1, 6), ..told };
    assert!(!told.misleads(&full));
    // A slot was freed, another shard took one, or there is someone else to preempt.
    assert!(told.misleads(&Load { free: 1, ..full }));
    assert!(told.misleads(&Load { starts_seen: 7, ..full }));
    assert!(told.misleads(&Load { heaviest: job(2, 1), ..full }));
    assert!(Load { heaviest: None, ..told }.misleads(&full));
}
