//! Whose task goes next, and to which node.

mod locality;
mod scenarios;

use std::{
    collections::BTreeMap,
    num::NonZeroU32,
    time::{Duration, Instant},
};

use kiln_protocol::{UserDemand, session::NodeLoad};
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
        let mut placement = Placement::new(Arc::new(policy), 1, false);
        for (number, &slots) in free.iter().enumerate() {
            let (id, address) = (id(number as u8), ([127, 0, 0, 1], 1).into());
            placement.farm.add(NodeInfo {
                node: NodeRef { id, incarnation: Incarnation(0), address },
                name: String::new(),
                machine: String::new(),
                rack: None,
                is_transient: false,
                slots,
                memory_bytes: 0,
                disk_bytes: 0,
                labels: (number + 1 == free.len()).then(|| "gpu".into()).into_iter().collect(),
            });
            placement.farm.report(id, NodeLoad { free: slots as i32, ..NodeLoad::default() });
        }
        Self { placement, spawned: 0 }
    }

    fn enqueue(&mut self, user: &str, job: u8, count: u32, change: impl Fn(&mut WaitingTask)) {
        for _ in 0..count {
            self.spawned += 1;
            let task = JobId([job; 16]).root().child(SpecHash([0; 32]), self.spawned);
            let user = user.into();
            let mut waiting = WaitingTask {
                task,
                user,
                needs: Default::default(),
                cores: 1,
                near: Vec::new(),
                tree: None,
                avoided: Vec::new(),
                last_run: None,
                tier: 0,
                length: Default::default(),
                refusals: 0,
            };
            change(&mut waiting);
            self.placement.shares.enqueue(waiting);
        }
    }

    /// How many tasks each job had placed.
    fn place(&mut self) -> BTreeMap<u8, u32> {
        let mut counts = BTreeMap::new();
        for (task, _) in self.placement.place(usize::MAX, Instant::now()) {
            *counts.entry(task.job.0[0]).or_default() += 1;
        }
        counts
    }

    /// Node 0 reports that all its slots are held by `job`.
    fn fill_with(&mut self, user: &str, job: u8, slots: u32) {
        self.enqueue(user, job, 100, |_| ());
        assert_eq!(self.place(), [(job, slots)].into());
        (0..slots).for_each(|_| self.placement.farm.release_reservation(id(0)));
        let heaviest = Some((self.placement.shares.share_rank(user, JobId([job; 16])), slots));
        self.placement.farm.report(id(0), NodeLoad { heaviest, ..NodeLoad::default() });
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
fn a_task_no_longer_counts_as_waiting_once_it_has_left_whatever_its_memory_limit() {
    let mut rig = Rig::new(&[1], Policy::new());
    rig.enqueue("ada", 1, 1, |it| it.needs.memory_bytes = 1_000_000);
    let shares = &mut rig.placement.shares;
    assert_eq!(shares.waiting_if(|needs| needs.memory_bytes == 1_000_000), 1);
    assert!(shares.withdraw(JobId([1; 16]).root().child(SpecHash([0; 32]), 1)));
    assert_eq!(shares.waiting_by_labels(), BTreeMap::new());
}

#[test]
fn a_jobs_priority_orders_its_users_jobs_and_takes_nothing_from_others() {
    let mut rig = Rig::new(&[12], Policy::new());
    for (user, job, priority) in
        [("ada", 1, Priority::Normal), ("ada", 2, Priority::High), ("bob", 3, Priority::Low)]
    {
        rig.enqueue(user, job, 100, |_| ());
        rig.placement.shares.set_priority(&user.into(), JobId([job; 16]), priority);
    }
    assert_eq!(rig.place(), [(2, 6), (3, 6)].into());
    let [normal, high, bobs] = [("ada", 1), ("ada", 2), ("bob", 3)]
        .map(|(user, job)| rig.placement.shares.share_rank(user, JobId([job; 16])));
    assert!(high.preempts(&normal) && !normal.preempts(&high) && !high.preempts(&bobs));
}

#[test]
fn a_user_gains_nothing_by_splitting_work_into_jobs() {
    let mut rig = Rig::new(&[12], Policy::new());
    (1..4).for_each(|job| rig.enqueue("ada", job, 100, |_| ()));
    rig.enqueue("bob", 9, 100, |_| ());
    assert_eq!(rig.place(), [(1, 2), (2, 2), (3, 2), (9, 6)].into());
}

#[test]
fn a_command_of_several_cores_takes_that_much_of_its_users_share() {
    let mut rig = Rig::new(&[16], Policy::new());
    rig.enqueue("ada", 1, 100, |it| it.cores = 4);
    rig.enqueue("bob", 2, 100, |_| ());
    assert_eq!(rig.place(), [(1, 2), (2, 8)].into());
}

#[test]
fn a_command_of_several_cores_keeps_its_room_until_its_node_has_counted_it() {
    let mut rig = Rig::new(&[4], Policy::new());
    rig.enqueue("ada", 1, 2, |it| it.cores = 64);
    let [(task, node)] = rig.placement.place(9, Instant::now())[..] else { panic!() };
    rig.placement.farm.sent(node.id, task);
    rig.placement.farm.release_extra_cores(node.id, task);
    rig.placement.farm.release_reservation(node.id);
    let placed = [0, 1].map(|starts_seen| {
        rig.placement.farm.report(node.id, NodeLoad { free: 4, starts_seen, ..Default::default() });
        rig.place().len()
    });
    assert_eq!(placed, [0, 1]);
}

/// Which of these users' three jobs get the only slot, the first six times that it is free.
fn turns_at_one_slot(users: [&str; 3]) -> Vec<u8> {
    let mut rig = Rig::new(&[1], Policy::new());
    for (job, user) in (1..).zip(users) {
        rig.enqueue(user, job, 100, |_| ());
    }
    let run_one = |_| {
        let (task, node) = rig.placement.place(1, Instant::now())[0];
        rig.placement.farm.release_reservation(node.id);
        rig.placement.shares.release(task, node.id);
        task.job.0[0]
    };
    (0..6).map(run_one).collect()
}

#[test]
fn users_take_turns_at_slots_that_are_too_few_to_share() {
    assert_eq!(turns_at_one_slot(["ada", "bob", "cy"]), [1, 2, 3, 1, 2, 3]);
}

#[test]
fn one_users_jobs_take_turns_at_slots_that_are_too_few_to_share() {
    assert!(turns_at_one_slot(["ada"; 3]).contains(&3), "the newest job got no turn");
}

#[test]
fn slots_in_other_shards_count_towards_a_share() {
    let mut rig = Rig::new(&[6], Policy::new());
    let usage = UserDemand { user: "ada".into(), slots: 4, waiting: 0, jobs: 1, low_jobs: 0 };
    rig.placement.shares.set_remote_demand(ShardId(1), vec![usage]);
    rig.enqueue("ada", 1, 100, |_| ());
    rig.enqueue("bob", 2, 100, |_| ());
    assert_eq!(rig.place(), [(1, 1), (2, 5)].into());
}

#[test]
fn priority_comes_first_and_then_weight() {
    let heavy = UserShare { weight: NonZeroU32::new(3).unwrap(), priority: 0 };
    let urgent = UserShare { priority: 1, ..UserShare::default() };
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
fn a_queue_that_a_node_has_just_offered_adds_nothing_to_a_share() {
    let mut rig = Rig::new(&[8], Policy::new());
    rig.fill_with("ada", 1, 8);
    let heaviest = Some((rig.placement.shares.share_rank("ada", JobId([1; 16])), 8));
    // The queue is already full, so only preemption can place a task.
    let load = NodeLoad { free: -4, ahead: 4, heaviest, ..NodeLoad::default() };
    rig.placement.farm.report(id(0), load);
    rig.enqueue("bob", 2, 100, |_| ());
    assert_eq!(rig.place(), [(2, 4)].into());
}

#[test]
fn up_to_half_of_a_users_tasks_do_not_count_while_their_last_ones_were_without_a_slot() {
    // Each row has how many of 100 tasks have ended, the slot time of each in the second that it
    // took, how long ago that was, and what the other tasks then count for.
    for (ended_count, used_ms, ago_s, slots) in
        [(20, 1_000, 0, 80), (20, 500, 0, 75), (20, 500, 10, 80), (80, 0, 0, 10)]
    {
        let (mut rig, began) = (Rig::new(&[100], Policy::new()), Instant::now());
        rig.enqueue("ada", 1, 100, |_| ());
        let placed = rig.placement.place(usize::MAX, began);
        let (shares, ended) = (&mut rig.placement.shares, began + Duration::from_secs(1));
        shares.tick(100, ended);
        for &(task, node) in &placed[..ended_count] {
            shares.note_end(task, node.id, Duration::from_millis(used_ms), ended);
            shares.release(task, node.id);
        }
        shares.tick(100, ended + Duration::from_secs(ago_s));
        assert_eq!(shares.usage()[0].slots, slots, "{ended_count} used {used_ms} ms {ago_s} s ago");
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
    rig.enqueue("ada", 1, 2, |task| task.near = vec![Near { node: id(0), bytes: 1 << 20 }]);
    let nodes: Vec<_> =
        rig.placement.place(9, Instant::now()).into_iter().map(|(_, node)| node.id).collect();
    assert_eq!(nodes, [id(0), id(1)]);
}

/// Queues a task for each hint and stage on one slot, and gives their places in order of starting.
fn order_of(tasks: &[(Hint, u32)]) -> Vec<usize> {
    let mut rig = Rig::new(&[1], Policy::new());
    for (hint, stage) in tasks {
        rig.enqueue("ada", 1, 1, |task| task.length = PathEstimate::new(hint, *stage));
    }
    rig.placement.farm.report(id(0), NodeLoad { free: i32::MAX, ..NodeLoad::default() });
    let spawned = |at| JobId([1; 16]).root().child(SpecHash([0; 32]), at as u32 + 1);
    let placed = rig.placement.place(usize::MAX, Instant::now()).into_iter();
    placed.filter_map(|(task, _)| (0..tasks.len()).find(|&at| spawned(at) == task)).collect()
}

fn hint(path_ms: u64, largest_input_bytes: u64) -> Hint {
    Hint { path: Duration::from_millis(path_ms).into(), largest_input_bytes, ..Hint::default() }
}

#[test]
fn the_longest_path_starts_first_then_the_latest_stage_and_then_whatever_may_be_longest() {
    let [small, large, parent] = [90, 9_000, 0].map(|size_bytes| (hint(0, size_bytes), 0));
    let (later, short, long) = ((hint(0, 1), 1), (hint(2_000, 0), 0), (hint(30_000, 0), 0));
    assert_eq!(order_of(&[small, large, parent, later, short, long]), [5, 4, 3, 2, 1, 0]);
}

#[test]
fn a_larger_input_starts_first_however_deep_the_backlog() {
    let mut tasks = vec![(hint(0, 16_000), 0); 100];
    tasks.push((hint(0, 24_000), 0));
    assert_eq!(order_of(&tasks), Vec::from_iter([100].into_iter().chain(0..100)));
}

#[test]
fn a_slow_node_gets_only_a_long_backlog_and_what_no_other_could_run() {
    let on_slow_node = |count, change: fn(&mut WaitingTask)| {
        let mut rig = Rig::new(&[1, 1, 4], Policy::new());
        rig.placement.farm.set_slow([id(2)].into());
        rig.enqueue("ada", 1, count, change);
        rig.placement.place(99, Instant::now()).iter().filter(|(_, node)| node.id == id(2)).count()
    };
    assert_eq!(on_slow_node(5, |_| ()), 0);
    assert_eq!(on_slow_node(50, |_| ()), 4);
    assert_eq!(on_slow_node(1, |task| task.needs.labels = ["gpu".into()].into()), 1);
}

#[test]
fn tasks_wait_beside_an_idle_slow_node_for_only_a_small_part_of_the_time() {
    let (mut rig, began) = (Rig::new(&[1, 1, 4], Policy::new()), Instant::now());
    rig.placement.farm.set_slow([id(2)].into());
    let place = |rig: &mut Rig, count, at_s| {
        rig.enqueue("ada", 1, count, |_| ());
        let placed = rig.placement.place(99, began + Duration::from_secs(at_s));
        placed.iter().filter(|(_, node)| node.id == id(2)).count()
    };
    assert_eq!(place(&mut rig, 4, 0), 0);
    assert_eq!(place(&mut rig, 0, 3), 0);
    assert_eq!(place(&mut rig, 0, 5), 2);
    assert_eq!(place(&mut rig, 1, 6), 1);
    assert_eq!(place(&mut rig, 1, 40), 0, "it is avoided again");
}

#[test]
fn a_task_that_the_slow_node_could_not_run_does_not_count_as_waiting_for_it() {
    let (mut rig, began) = (Rig::new(&[4, 1, 1], Policy::new()), Instant::now());
    rig.placement.farm.set_slow([id(0)].into());
    rig.enqueue("ada", 1, 2, |task| task.needs.labels = ["gpu".into()].into());
    assert_eq!(rig.placement.place(99, began).len(), 1);
    rig.enqueue("ada", 1, 2, |_| ());
    let placed = rig.placement.place(99, began + Duration::from_secs(5));
    assert_eq!(Vec::from_iter(placed.iter().map(|(_, node)| node.id)), [id(1)]);
}

#[test]
fn a_slow_node_takes_the_last_of_a_long_backlog_of_small_jobs() {
    let on_slow_node = |user: fn(u8) -> String| {
        let mut rig = Rig::new(&[1, 1, 4], Policy::new());
        rig.placement.farm.set_slow([id(2)].into());
        (1..=30).for_each(|job| rig.enqueue(&user(job), job, 1, |_| ()));
        let placed = rig.placement.place(99, Instant::now());
        placed.iter().filter(|(_, node)| node.id == id(2)).count()
    };
    assert_eq!(on_slow_node(|_| "ada".into()), 4);
    assert_eq!(on_slow_node(|job| format!("user {job}")), 4);
}

#[test]
fn a_quarantined_node_gets_only_what_no_other_could_run_and_most_of_a_farm_is_never_left_idle() {
    use Restriction::*;
    let placed = |restricted: &[(u8, Restriction)], needs_gpu: bool| {
        let mut rig = Rig::new(&[1, 1, 4], Policy::new());
        restricted.iter().for_each(|&(node, it)| rig.placement.farm.restrict(id(node), Some(it)));
        rig.enqueue("ada", 1, 50, |task| task.needs.labels.extend(needs_gpu.then(|| "gpu".into())));
        rig.placement.place(99, Instant::now()).len()
    };
    assert_eq!(placed(&[(2, LastResort)], false), 2, "not even on a full farm");
    assert_eq!(placed(&[(2, LastResort)], true), 4);
    assert_eq!(placed(&[(2, Barred)], true), 0);
    assert_eq!(placed(&[(1, LastResort), (2, LastResort)], false), 6);
    assert_eq!(placed(&[(1, LastResort), (2, Barred)], false), 2);
}

#[test]
fn each_shard_is_told_the_sum_of_all_the_others() {
    let mut rig = Rig::new(&[], Policy::new());
    rig.enqueue("ada", 1, 1, |_| ());
    let ada = |slots, waiting| {
        vec![UserDemand { user: "ada".into(), slots, waiting, jobs: slots + waiting, low_jobs: 0 }]
    };
    rig.placement.shares.set_remote_demand(ShardId(1), ada(10, 0));
    rig.placement.shares.set_remote_demand(ShardId(2), ada(100, 0));
    let told = rig.placement.shares.usage_besides((1..4).map(ShardId));
    assert!(told.into_iter().map(|(_, usage)| usage).eq([ada(100, 1), ada(10, 1), ada(110, 1)]));
}

#[test]
fn a_job_whose_every_task_has_its_own_limit_on_memory_has_few_queues() {
    let mut shares = Shares::new(Arc::default());
    for number in 0..20_000 {
        let task = JobId([1; 16]).root().child(SpecHash([0; 32]), number);
        let needs = Needs { memory_bytes: u64::from(number) * 50_000, ..Needs::default() };
        shares.enqueue(WaitingTask {
            avoided: Vec::new(),
            task,
            user: "ada".into(),
            needs,
            cores: 1,
            near: Vec::new(),
            tree: None,
            last_run: None,
            tier: 0,
            length: PathEstimate::default(),
            refusals: 0,
        });
    }
    assert!(shares.candidates("ada", Instant::now()).count() < 200);
}

#[test]
fn a_load_is_reported_at_once_only_if_the_leader_could_not_have_worked_it_out() {
    let rank = |user| FairShareRank { user, user_load: 1_000 * user, ..FairShareRank::default() };
    let job = |user, slots| Some((rank(user), slots));
    let told = NodeLoad { starts_seen: 7, free: 1, heaviest: job(1, 5), ..NodeLoad::default() };
    let full = NodeLoad { starts_seen: 8, free: 0, heaviest: job(1, 6), ..told };
    assert!(!told.is_outdated_by(&full));
    // A slot was freed, another shard took one, or there is someone much heavier to preempt.
    assert!(told.is_outdated_by(&NodeLoad { free: 1, ..full }));
    assert!(told.is_outdated_by(&NodeLoad { starts_seen: 7, ..full }));
    assert!(told.is_outdated_by(&NodeLoad { heaviest: job(2, 1), ..full }));
    assert!(NodeLoad { heaviest: None, ..told }.is_outdated_by(&full));
    // Neither a longer queue nor a victim much like the last changes any placement.
    let full = NodeLoad { heaviest: job(8, 1), ..full };
    assert!(!full.is_outdated_by(&NodeLoad { free: -1, heaviest: job(9, 1), ..full }));
}

#[test]
fn a_leader_that_asks_for_its_places_is_told_only_good_news_at_once() {
    let free = NodeLoad { free: 1, ..NodeLoad::default() };
    let [light, heavy] = [1, 100].map(|user| {
        let rank = FairShareRank { user, user_load: 1_000 * user, ..FairShareRank::default() };
        NodeLoad { heaviest: Some((rank, 1)), ..NodeLoad::default() }
    });
    assert!(heavy.needs_report_of(&free) && light.needs_report_of(&heavy));
    assert!(!heavy.needs_report_of(&light));
    let taken = NodeLoad { free: 0, ..free };
    assert!(!free.needs_report_of(&taken));
    assert!(NodeLoad { spare: 1, ..free }.needs_report_of(&taken));
}

#[test]
fn thousands_of_jobs_that_fit_no_node_cost_a_round_little_and_hide_no_other() {
    let mut rig = Rig::new(&[4, 0], Policy::new());
    for number in 0..5_000_u32 {
        let mut job = JobId([1; 16]);
        job.0[1..5].copy_from_slice(&number.to_le_bytes());
        rig.enqueue("eve", 1, 1, |it| {
            (it.task, it.needs.labels) = (job.root(), ["gpu".into()].into())
        });
    }
    rig.enqueue("eve", 2, 1, |_| ());
    let placed = |rig: &mut Rig| {
        assert!(rig.placement.shares.candidates("eve", Instant::now()).count() < 1_000);
        rig.place().into_keys()
    };
    assert_eq!(Vec::from_iter((0..10).flat_map(|_| placed(&mut rig))), [2]);
    assert_eq!(Vec::from_iter(rig.placement.shares.waiting_by_labels().into_values()), [5_000]);
}

#[test]
fn a_task_that_fits_no_node_hides_none_that_needs_a_little_less_memory() {
    let mut rig = Rig::new(&[], Policy::new());
    let (id, address) = (id(0), ([127, 0, 0, 1], 1).into());
    rig.placement.farm.add(NodeInfo {
        node: NodeRef { id, incarnation: Incarnation(0), address },
        name: String::new(),
        machine: String::new(),
        rack: None,
        is_transient: false,
        slots: 9,
        memory_bytes: 1000 << 20,
        disk_bytes: 0,
        labels: Default::default(),
    });
    rig.placement.farm.report(id, NodeLoad { free: 9, ..NodeLoad::default() });
    for size_mib in [1020, 1010, 990, 970, 1000] {
        rig.enqueue("ada", 1, 1, |task| task.needs.memory_bytes = size_mib << 20);
    }
    assert_eq!(rig.place(), [(1, 3)].into());
}

#[test]
fn a_task_that_no_node_suits_does_not_keep_its_users_others_from_preempting() {
    for unplaceable_job in [2, 3] {
        let mut rig = Rig::new(&[8], Policy::new());
        rig.fill_with("bob", 1, 8);
        rig.enqueue("ada", unplaceable_job, 1, |task| task.needs.labels = ["down".into()].into());
        rig.enqueue("ada", 3, 1, |_| ());
        assert_eq!(rig.place(), [(3, 1)].into());
    }
}

#[test]
fn an_overdue_task_is_not_sent_back_to_a_node_that_keeps_releasing_it() {
    let mut rig = Rig::new(&[1, 1], Policy::new());
    rig.enqueue("ada", 1, 1, |task| task.avoided = vec![id(0)]);
    let Placement { farm, shares, .. } = &mut rig.placement;
    let (waiting, _) = shares.candidates("ada", Instant::now()).next().unwrap();
    assert_eq!(farm.reserve_busy(waiting, |node| node == id(0)).unwrap().id, id(1));
}
