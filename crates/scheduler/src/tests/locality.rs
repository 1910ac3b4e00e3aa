//! Which tasks run near their inputs, and what they may give up for that.

use super::*;

/// Queues tasks that are each near one node, or none. Returns which of them node 1 is given, while
/// node 0 is full.
fn taken_by_node_1(tasks: &[(Hint, Option<(u8, u64)>)]) -> usize {
    let mut rig = Rig::new(&[1, 1], Policy::new());
    rig.placement.farm.report(id(0), NodeLoad::default());
    rig.placement.shares.tick(2, Instant::now());
    for (hint, near) in tasks {
        let near = near.map(|(node, bytes)| Near { node: id(node), bytes });
        rig.enqueue("ada", 1, 1, |task| {
            (task.length, task.near) = (PathEstimate::new(hint, 0), Vec::from_iter(near));
        });
    }
    let [(task, _)] = rig.placement.place(usize::MAX, Instant::now())[..] else {
        panic!("a slot was left idle")
    };
    let spawned = |at| JobId([1; 16]).root().child(SpecHash([0; 32]), at as u32 + 1);
    (0..tasks.len()).find(|&at| spawned(at) == task).unwrap()
}

#[test]
fn a_free_slot_takes_a_task_whose_inputs_are_there_unless_the_first_is_much_longer() {
    let (here, there) = (Some((1, 1 << 20)), Some((0, 1 << 20)));
    let known = |path_s: u64| hint(path_s * 1000, 0);
    assert_eq!(taken_by_node_1(&[(known(9), there), (known(5), here), (known(6), here)]), 2);
    assert_eq!(taken_by_node_1(&[(known(9), there), (known(3), here)]), 0);
    assert_eq!(taken_by_node_1(&[(known(9), None), (known(8), here)]), 0);
    assert_eq!(taken_by_node_1(&[(hint(0, 4 << 20), there), (hint(0, 1 << 20), here)]), 1);
    assert_eq!(taken_by_node_1(&[(hint(0, 400 << 20), there), (hint(0, 1 << 20), here)]), 0);
}

#[test]
fn of_new_tasks_a_node_takes_the_one_of_which_it_holds_most() {
    let new = hint(0, 8 << 20);
    let tasks = [(new, Some((1, 1 << 20))), (new, Some((0, 8 << 20))), (new, Some((1, 4 << 20)))];
    assert_eq!(taken_by_node_1(&tasks), 2);
}

#[test]
fn a_task_is_not_overtaken_by_an_equal_from_far_behind() {
    let lead = 2 * shares::MAX_LEAD_PER_SLOT as usize;
    for (behind, taken) in [(lead, lead), (lead + 1, 0)] {
        let mut tasks = vec![(hint(0, 0), Some((0, 1 << 20))); behind];
        tasks.push((hint(0, 0), Some((1, 1 << 20))));
        assert_eq!(taken_by_node_1(&tasks), taken);
    }
}

/// Node 0 has one slot, which a task of job 1 has just taken. Node 1 is idle.
struct Busy {
    rig: Rig,
    began: Instant,
    running: TaskId,
}

impl Busy {
    fn for_s(took_s: u64) -> Self {
        let (mut rig, began) = (Rig::new(&[1, 100], Policy::new()), Instant::now());
        rig.enqueue("ada", 1, 1, ran_on_node_0(took_s));
        let running = rig.placement.place(1, began)[0].0;
        Self { rig, began, running }
    }

    fn with_waiting(mut self, count: u32, took_s: u64) -> Self {
        self.rig.enqueue("ada", 1, count, ran_on_node_0(took_s));
        self
    }

    fn nodes_given_at_s(&mut self, at_s: u64) -> Vec<NodeId> {
        let placed = self.rig.placement.place(usize::MAX, self.began + Duration::from_secs(at_s));
        placed.into_iter().map(|(_, node)| node.id).collect()
    }
}

fn ran_on_node_0(took_s: u64) -> impl Fn(&mut WaitingTask) {
    let (span, after) = (Duration::from_secs(took_s).into(), Span::default());
    let run = LastRun { node: id(0), computed: span, span, after, children: None };
    move |task| {
        (task.last_run, task.length) = (Some(run), PathEstimate::new(&run.into(), 0));
        task.near = vec![Near { node: id(0), bytes: 1 << 20 }];
    }
}

#[test]
fn a_task_that_waits_for_its_node_does_not_count_as_waiting_for_a_slow_one() {
    let (mut rig, began) = (Rig::new(&[1, 1, 4], Policy::new()), Instant::now());
    rig.placement.farm.set_slow([id(2)].into());
    rig.enqueue("ada", 1, 1, ran_on_node_0(60));
    assert_eq!(rig.placement.place(99, began).len(), 1);
    rig.enqueue("ada", 1, 1, ran_on_node_0(3));
    assert_eq!(rig.placement.place(99, began).len(), 0);
    rig.enqueue("ada", 1, 2, |_| ());
    let placed = rig.placement.place(99, began + Duration::from_secs(5));
    assert_eq!(Vec::from_iter(placed.iter().map(|(_, node)| node.id)), [id(1)]);
}

#[test]
fn a_short_task_waits_for_its_node_and_holds_up_no_other() {
    let mut busy = Busy::for_s(30).with_waiting(2, 3);
    busy.rig.enqueue("ada", 1, 1, |_| ());
    assert_eq!(busy.nodes_given_at_s(0), [id(1)]);
    assert_eq!(busy.rig.placement.shares.waiting(), 2);
    busy.rig.placement.farm.release_reservation(id(0));
    assert_eq!(busy.nodes_given_at_s(1), [id(0)]);
}

#[test]
fn a_task_stops_waiting_when_its_slack_runs_out_its_node_goes_or_the_long_task_ends() {
    type Change = fn(&mut Busy);
    let changes: [(u64, Change); 3] = [
        (23, |_| ()),
        (1, |busy| busy.rig.placement.farm.remove(id(0))),
        (1, |busy| busy.rig.placement.shares.release(busy.running, id(0))),
    ];
    for (at_s, change) in changes {
        let mut busy = Busy::for_s(30).with_waiting(1, 3);
        assert_eq!(busy.nodes_given_at_s(0), []);
        change(&mut busy);
        assert_eq!(busy.nodes_given_at_s(at_s), [id(1)]);
    }
}

#[test]
fn a_long_task_a_new_one_and_a_large_backlog_do_not_wait() {
    assert_eq!(Busy::for_s(30).with_waiting(1, 15).nodes_given_at_s(0), [id(1)]);
    let mut busy = Busy::for_s(30);
    busy.rig.enqueue("ada", 1, 1, |task| task.near = vec![Near { node: id(0), bytes: 1 << 20 }]);
    assert_eq!(busy.nodes_given_at_s(0), [id(1)]);
    // On the 19 slots that the job then has, twice the work of the other 82 fits in its slack.
    assert_eq!(Busy::for_s(30).with_waiting(100, 3).nodes_given_at_s(0).len(), 18);
}

#[test]
fn a_delayed_task_that_is_withdrawn_is_never_placed() {
    let mut busy = Busy::for_s(30).with_waiting(1, 3);
    assert_eq!(busy.nodes_given_at_s(0), []);
    assert!(busy.rig.placement.shares.withdraw(JobId([1; 16]).root().child(SpecHash([0; 32]), 2)));
    busy.rig.placement.farm.release_reservation(id(0));
    assert_eq!(busy.nodes_given_at_s(1), []);
}

/// Runs new tasks that are all given `tree` on four nodes of two slots, whose slots come free in
/// turn. Returns how often a task runs on another node than the one that was spawned before it.
fn changes_of_node(task_count: u32, tree: Option<u64>) -> usize {
    let mut rig = Rig::new(&[2; 4], Policy::new());
    rig.enqueue("ada", 1, task_count, |task| task.tree = tree);
    let mut nodes = BTreeMap::new();
    for turn in 0.. {
        let placed = rig.placement.place(usize::MAX, Instant::now());
        let free_count = if turn == 0 { 8 } else { 1 };
        assert_eq!(placed.len(), free_count.min(task_count as usize - nodes.len()), "idle slots");
        if placed.is_empty() {
            break;
        }
        for (task, node) in placed {
            rig.placement.farm.release_reservation(node.id);
            rig.placement.farm.report(node.id, NodeLoad::default());
            nodes.insert(task, node.id);
        }
        rig.placement
            .farm
            .report(id((turn % 4) as u8), NodeLoad { free: 1, ..NodeLoad::default() });
    }
    let spawned = |number| nodes[&JobId([1; 16]).root().child(SpecHash([0; 32]), number)];
    (1..task_count).filter(|&number| spawned(number) != spawned(number + 1)).count()
}

#[test]
fn new_siblings_that_share_a_tree_run_together_in_runs_and_leave_no_slot_idle() {
    assert!(changes_of_node(80, None) > 70);
    assert!(changes_of_node(80, Some(1)) < 25);
}
