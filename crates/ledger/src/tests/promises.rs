//! The ledger's part in each promise.

use super::*;

fn publishing(name: &str) -> Action {
    let published = vec![Publication { name: name.into(), object: object(1) }];
    Action::Finish(Report { published, ..value(0).into() })
}

fn failure_code(rig: &Rig, task: TaskId) -> &'static str {
    match rig.ledger.outcome(task) {
        Some(Outcome::Failed(failure)) => failure.kind.code(),
        other => panic!("{task} has not failed: {other:?}"),
    }
}

#[test]
fn a_submit_that_is_repeated_makes_one_job() {
    let mut rig = Rig::new();
    rig.assign(JOB.root(), 0);
    assert_eq!(rig.submit(JOB, spec("root")), []);
}

#[test]
fn a_superseded_attempt_can_do_nothing() {
    let mut rig = Rig::new();
    let old = rig.assign(JOB.root(), 0);
    let child = rig.spawn(old, "child");
    rig.lose(0);
    let new = rig.assign(JOB.root(), 1);
    assert_eq!(rig.spawn_spec(old, spec("other")).1, []);
    assert_eq!(rig.act(old, Action::Cancel(child)), []);
    assert_eq!(rig.finish(old, value(1)), []);
    rig.finish(new, value(2));
    assert_eq!(rig.ledger.outcome(JOB.root()), Some(&value(2)));
}

#[test]
fn a_restarted_parent_hears_of_its_finished_child_at_once() {
    let mut rig = Rig::new();
    let old = rig.assign(JOB.root(), 0);
    let child = rig.spawn(old, "child");
    let attempt = rig.assign(child, 2);
    rig.finish(attempt, value(1));
    rig.lose(0);
    let new = rig.assign(JOB.root(), 1);
    let (_, effects) = rig.spawn_spec(new, spec("child"));
    assert!(effects.contains(&Effect::Tell { child, node: node(1).node }));
    assert!(!effects.contains(&Effect::Ready(child)));
}

#[test]
fn only_names_under_accepted_attempts_become_visible_and_only_on_success() {
    for (root_outcome, expected) in
        [(value(0), vec!["wanted"]), (Failure::new(FailureKind::Error, "no").into(), vec![])]
    {
        let mut rig = Rig::new();
        let old = rig.assign(JOB.root(), 0);
        for name in ["wanted", "unwanted"] {
            let middle = rig.spawn(old, name);
            let middle = rig.assign(middle, 2);
            let leaf = rig.spawn(middle, "leaf");
            let leaf = rig.assign(leaf, 2);
            rig.act(leaf, publishing(name));
            rig.finish(middle, value(0));
        }
        rig.lose(0);
        let new = rig.assign(JOB.root(), 1);
        rig.spawn(new, "wanted");
        assert!(rig.ledger.job(JOB).unwrap().published.is_empty());
        rig.finish(new, root_outcome);
        assert_eq!(Vec::from_iter(rig.ledger.job(JOB).unwrap().published.keys()), expected);
    }
}

#[test]
fn a_guests_cancel_is_disowned_by_later_attempts_and_a_clients_is_not() {
    let mut rig = Rig::new();
    let old = rig.assign(JOB.root(), 0);
    let (by_guest, by_client) = (rig.spawn(old, "a"), rig.spawn(old, "b"));
    rig.act(old, Action::Cancel(by_guest));
    rig.apply(Command::Cancel { task: by_client });
    assert_eq!(rig.ledger.task(JOB.root()).unwrap().disowned(), [by_guest]);
}

#[test]
fn only_attempts_that_missed_data_count_towards_its_loss_and_only_until_progress() {
    let mut rig = Rig::new();
    for action in [Action::Release, Action::Miss, Action::Release, Action::Miss] {
        let attempt = rig.assign(JOB.root(), 0);
        rig.act(attempt, action);
    }
    assert_eq!(rig.ledger.task(JOB.root()).unwrap().misses, 2);
    let attempt = rig.assign(JOB.root(), 0);
    rig.spawn(attempt, "child");
    assert_eq!(rig.ledger.task(JOB.root()).unwrap().misses, 0);
}

#[test]
fn a_cancel_fences_the_whole_subtree_and_nothing_else() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let (middle, sibling) = (rig.spawn(root, "middle"), rig.spawn(root, "sibling"));
    let middle = rig.assign(middle, 1);
    let (running, waiting) = (rig.spawn(middle, "running"), rig.spawn(middle, "waiting"));
    let running = rig.assign(running, 2);
    let effects = rig.apply(Command::Cancel { task: middle.task });
    assert!(effects.contains(&Effect::Fenced { attempt: running, node: node(2).node }));
    assert_eq!(rig.apply(Command::Assign { task: waiting, node: node(0).node }), []);
    assert_eq!(rig.spawn_spec(middle, spec("late")).1, []);
    assert_eq!(rig.state(sibling), &State::Waiting);
}

#[test]
fn a_result_needs_two_current_holders_on_two_machines() {
    let neighbour = NodeInfo { machine: node(1).machine, ..node(3) };
    let crash = Command::Lose { node: node(2).node, health: Health::Crashed };
    for (holders, event, accepted) in [
        (vec![1, 2], Command::Join(node(2)), true),
        (vec![1], Command::Join(node(2)), false),
        (vec![1, 1], Command::Join(node(2)), false),
        (vec![1, 2], Command::Join(restarted(node(2), 1)), false),
        (vec![1, 2], crash, false),
        (vec![1, 3], Command::Join(neighbour), false),
    ] {
        let mut rig = Rig::new();
        let attempt = rig.assign(JOB.root(), 0);
        rig.apply(event);
        let receipts = vec![Receipt { holders: holders.iter().map(|&n| node(n).node).collect() }];
        rig.act(attempt, Action::Finish(Report { receipts, ..value(1).into() }));
        let expected = if accepted { State::Ended(value(1)) } else { State::Waiting };
        assert_eq!(rig.state(JOB.root()), &expected, "{holders:?}");
    }
}

#[test]
fn a_late_join_cannot_bring_back_an_old_incarnation() {
    let mut rig = Rig::new();
    rig.apply(Command::Join(restarted(node(0), 1)));
    rig.apply(Command::Join(node(0)));
    assert!(rig.ledger.roster().is_up(restarted(node(0), 1).node));
}

#[test]
fn the_first_twin_to_finish_or_spawn_fences_the_other() {
    for action in [0, 1] {
        let mut rig = Rig::new();
        let first = rig.assign(JOB.root(), 0);
        rig.apply(Command::Twin { of: first, node: node(1).node });
        let second = AttemptId { number: 2, ..first };
        let effects = match action {
            0 => rig.finish(second, value(2)),
            _ => rig.spawn_spec(second, spec("child")).1,
        };
        assert!(effects.contains(&Effect::Fenced { attempt: first, node: node(0).node }));
    }
}

#[test]
fn a_parked_parent_wakes_for_news_even_news_that_it_just_missed() {
    for missed in [false, true] {
        let mut rig = Rig::new();
        let root = rig.assign(JOB.root(), 0);
        let (child, _) = (rig.spawn(root, "a"), rig.spawn(root, "b"));
        let child = rig.assign(child, 1);
        let park = Action::Park { open_children: 2, others: Vec::new() };
        let mut steps = [(root, park), (child, Action::Finish(value(1).into()))];
        steps.rotate_left(missed.into());
        let [first, second] = steps.map(|(attempt, action)| rig.act(attempt, action));
        assert!(!first.contains(&Effect::Ready(JOB.root())));
        assert!(second.contains(&Effect::Ready(JOB.root())));
    }
}

#[test]
fn a_failure_is_retried_only_as_often_as_the_task_asks() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let flaky = Spec { options: Options { retries: 1, ..Options::default() }, ..spec("flaky") };
    let (child, _) = rig.spawn_spec(root, flaky);
    for _ in 0..2 {
        let attempt = rig.assign(child, 1);
        rig.finish(attempt, Failure::new(FailureKind::Panic, "oops").into());
    }
    assert_eq!(failure_code(&rig, child), "panic");
}

#[test]
fn a_task_that_keeps_killing_nodes_fails_and_says_so() {
    let mut rig = Rig::new();
    for times in 1..=10 {
        rig.assign(JOB.root(), 0);
        rig.apply(Command::Join(restarted(node(0), times)));
    }
    assert_eq!(failure_code(&rig, JOB.root()), "kills_nodes");
}

#[test]
fn a_child_that_no_node_could_run_is_refused_but_one_for_a_node_that_is_down_waits() {
    let mut rig = Rig::new();
    rig.apply(Command::Join(NodeInfo { labels: ["gpu".into()].into(), ..node(2) }));
    rig.lose(2);
    let root = rig.assign(JOB.root(), 0);
    let [waits, refused] = ["gpu", "tpu"].map(|label| {
        let options = Options { labels: [label.into()].into(), ..Options::default() };
        rig.spawn_spec(root, Spec { options, ..spec("child") }).0
    });
    assert_eq!(rig.state(waits), &State::Waiting);
    assert_eq!(failure_code(&rig, refused), "no_eligible_node");
}

#[test]
fn a_job_that_spawns_without_end_fails_at_its_own_limit() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    (0..tree::MAX_JOB_TASKS).for_each(|number| _ = rig.spawn(root, &number.to_string()));
    assert_eq!(failure_code(&rig, JOB.root()), "job_too_large");
}

#[test]
fn finished_jobs_are_forgotten_oldest_first_and_live_ones_never() {
    let mut rig = Rig::new();
    let jobs: Vec<_> = (2..20).map(|byte| JobId([byte; 16])).collect();
    for &job in &jobs {
        rig.submit(job, spec("root"));
        rig.apply(Command::Cancel { task: job.root() });
    }
    let kept = |rig: &Rig| Vec::from_iter(rig.ledger.recall_from(JOB).map(|(id, _)| id));
    assert_eq!(kept(&rig), [&[JOB], &jobs[8..]].concat());
    rig.apply(Command::Expire { finished_before: rig.ledger.finished_jobs() - 1 });
    assert_eq!(kept(&rig), [JOB, jobs[17]]);
}

#[test]
fn only_results_from_after_a_clients_cancel_are_tainted() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let (early, cancelled) = (rig.spawn(root, "early"), rig.spawn(root, "cancelled"));
    let attempt = rig.assign(early, 1);
    rig.finish(attempt, value(1));
    rig.apply(Command::Cancel { task: cancelled });
    rig.finish(root, value(2));
    assert_eq!([early, root.task].map(|id| rig.ledger.task(id).unwrap().is_tainted), [false, true]);
}

#[test]
fn a_task_fails_and_says_why_once_the_last_node_with_its_label_returns_without_it() {
    let (mut rig, labels) = (Rig::new(), BTreeSet::from(["gpu".to_string()]));
    for number in [3, 4] {
        rig.apply(Command::Join(NodeInfo { labels: labels.clone(), ..node(number) }));
    }
    let root = rig.assign(JOB.root(), 0);
    let mut render = spec("render");
    render.options.labels = labels.clone();
    let (child, plain) = (rig.spawn_spec(root, render).0, rig.spawn(root, "plain"));
    rig.assign(child, 3);
    rig.lose(4);

    rig.apply(Command::Join(restarted(node(3), 1)));
    assert_eq!(rig.state(child), &State::Waiting, "the other may yet come back with it");
    rig.apply(Command::Join(restarted(node(4), 1)));
    let refusal = Failure::from(Refusal::NoNodeWithLabels { labels });
    assert_eq!(rig.state(child), &State::Ended(refusal.into()));
    assert_eq!(rig.state(plain), &State::Waiting);
}

#[test]
fn a_task_fails_and_says_why_once_the_last_node_with_its_label_is_removed() {
    let (mut rig, labels) = (Rig::new(), BTreeSet::from(["gpu".to_string()]));
    rig.apply(Command::Join(NodeInfo { labels: labels.clone(), ..node(3) }));
    let (job, mut render) = (JobId([2; 16]), spec("render"));
    render.options.labels = labels.clone();
    rig.submit(job, render);
    rig.lose(3);
    rig.apply(Command::Forget(node(3).node.id));
    let refusal = Failure::from(Refusal::NoNodeWithLabels { labels });
    assert_eq!(rig.state(job.root()), &State::Ended(refusal.into()));
}
