//! The ledger's part in each promise.

use super::*;

fn publishing(name: &str) -> Action {
    let published = vec![Publication { name: name.into(), object: object(1) }];
    Action::Finish(AttemptReport { published, ..value(0).into() })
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
    assert_eq!(rig.send_event(old, cancel(child)), []);
    assert_eq!(rig.finish(old, value(1)), []);
    rig.skip_replay(new);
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
    assert!(effects.contains(&Effect::NotifyParent { child, node: node(1).node }));
    assert!(!effects.contains(&Effect::Ready(child)));
}

#[test]
fn only_names_under_accepted_attempts_become_visible_and_only_on_success() {
    for (root_outcome, expected) in
        [(value(0), vec!["wanted"]), (Failure::new(FailureKind::Error, "no").into(), vec![])]
    {
        let mut rig = Rig::new();
        let mut root = rig.assign(JOB.root(), 0);
        for name in ["unwanted", "wanted"] {
            let middle = rig.spawn(root, name);
            let middle = rig.assign(middle, 2);
            let leaf = rig.spawn(middle, "leaf");
            let leaf = rig.assign(leaf, 2);
            rig.send_event(leaf, publishing(name));
            rig.finish(middle, value(0));
            if name == "unwanted" {
                rig.send_event(root, Action::Diverge);
                root = rig.assign(JOB.root(), 1);
            }
        }
        assert!(rig.ledger.job(JOB).unwrap().published.is_empty());
        rig.finish(root, root_outcome);
        assert_eq!(Vec::from_iter(rig.ledger.job(JOB).unwrap().published.keys()), expected);
    }
}

#[test]
fn only_attempts_that_missed_data_count_towards_its_loss_and_only_until_progress() {
    let mut rig = Rig::new();
    for action in [Action::Release, Action::DataNotFound, Action::Release, Action::DataNotFound] {
        let attempt = rig.assign(JOB.root(), 0);
        rig.send_event(attempt, action);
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
    let effects = rig.apply(LedgerCommand::Cancel { task: middle.task });
    assert!(effects.contains(&Effect::Fenced { attempt: running, node: node(2).node }));
    assert_eq!(rig.apply(LedgerCommand::Assign { task: waiting, node: node(0).node }), []);
    assert_eq!(rig.spawn_spec(middle, spec("late")).1, []);
    assert_eq!(rig.state(sibling), &TaskState::Waiting);
}

#[test]
fn a_result_needs_two_current_holders_on_two_machines() {
    let neighbour = NodeInfo { machine: node(1).machine, ..node(3) };
    let crash = LedgerCommand::Lose { node: node(2).node, liveness: Liveness::Crashed };
    for (holders, event, accepted) in [
        (vec![1, 2], LedgerCommand::Join(node(2)), true),
        (vec![1], LedgerCommand::Join(node(2)), false),
        (vec![1, 1], LedgerCommand::Join(node(2)), false),
        (vec![1, 2], LedgerCommand::Join(restarted(node(2), 1)), false),
        (vec![1, 2], crash, false),
        (vec![1, 3], LedgerCommand::Join(neighbour), false),
    ] {
        let mut rig = Rig::new();
        let attempt = rig.assign(JOB.root(), 0);
        rig.apply(event);
        let receipts = vec![Receipt { holders: holders.iter().map(|&n| node(n).node).collect() }];
        rig.send_event(attempt, Action::Finish(AttemptReport { receipts, ..value(1).into() }));
        let expected = if accepted { TaskState::Ended(value(1)) } else { TaskState::Waiting };
        assert_eq!(rig.state(JOB.root()), &expected, "{holders:?}");
    }
}

#[test]
fn a_late_join_cannot_bring_back_an_old_incarnation() {
    let mut rig = Rig::new();
    rig.apply(LedgerCommand::Join(restarted(node(0), 1)));
    rig.apply(LedgerCommand::Join(node(0)));
    assert!(rig.ledger.roster().is_up(restarted(node(0), 1).node));
}

#[test]
fn the_first_of_two_attempts_to_finish_or_spawn_fences_the_other() {
    for action in [0, 1] {
        let mut rig = Rig::new();
        let first = rig.assign(JOB.root(), 0);
        rig.apply(LedgerCommand::Speculate { of: first, node: node(1).node });
        let second = AttemptId { number: 2, ..first };
        let effects = match action {
            0 => rig.finish(second, value(2)),
            _ => rig.spawn_spec(second, spec("child")).1,
        };
        assert!(effects.contains(&Effect::Fenced { attempt: first, node: node(0).node }));
    }
}

#[test]
fn a_parked_parent_wakes_when_a_child_ends_even_if_that_was_just_before_it_parked() {
    for missed in [false, true] {
        let mut rig = Rig::new();
        let root = rig.assign(JOB.root(), 0);
        let (child, _) = (rig.spawn(root, "a"), rig.spawn(root, "b"));
        let child = rig.assign(child, 1);
        let park = Action::Park { open_children: 2, others: Vec::new(), deadline: None };
        let mut steps = [(root, park), (child, Action::Finish(value(1).into()))];
        steps.rotate_left(missed.into());
        let [first, second] = steps.map(|(attempt, action)| rig.send_event(attempt, action));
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
        let attempt = rig.assign(JOB.root(), 0);
        rig.send_event(attempt, Action::StandBy(false));
        rig.apply(LedgerCommand::Join(restarted(node(0), times)));
    }
    assert_eq!(failure_code(&rig, JOB.root()), "kills_nodes");
}

#[test]
fn a_child_that_no_node_could_run_is_refused_but_one_for_a_node_that_is_down_waits() {
    let mut rig = Rig::new();
    rig.apply(LedgerCommand::Join(NodeInfo { labels: ["gpu".into()].into(), ..node(2) }));
    rig.lose(2);
    let root = rig.assign(JOB.root(), 0);
    let [waits, refused] = ["gpu", "tpu"].map(|label| {
        let options = Options { labels: [label.into()].into(), ..Options::default() };
        rig.spawn_spec(root, Spec { options, ..spec("child") }).0
    });
    assert_eq!(rig.state(waits), &TaskState::Waiting);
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
fn a_task_is_tainted_if_its_attempt_says_so_or_its_outcome_was_imposed_on_it() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let (early, cancelled) = (rig.spawn(root, "early"), rig.spawn(root, "cancelled"));
    let attempt = rig.assign(early, 1);
    rig.finish(attempt, value(1));
    rig.apply(LedgerCommand::Cancel { task: cancelled });
    rig.send_event(root, Action::Finish(AttemptReport { is_tainted: true, ..value(2).into() }));
    let is_tainted = |id| rig.ledger.task(id).unwrap().is_tainted;
    assert_eq!([early, cancelled, root.task].map(is_tainted), [false, true, true]);
}

#[test]
fn a_task_fails_and_says_why_once_the_last_node_with_its_label_returns_without_it() {
    let (mut rig, labels) = (Rig::new(), BTreeSet::from(["gpu".to_string()]));
    for number in [3, 4] {
        rig.apply(LedgerCommand::Join(NodeInfo { labels: labels.clone(), ..node(number) }));
    }
    let root = rig.assign(JOB.root(), 0);
    let mut render = spec("render");
    render.options.labels = labels.clone();
    let (child, plain) = (rig.spawn_spec(root, render).0, rig.spawn(root, "plain"));
    rig.assign(child, 3);
    rig.lose(4);

    rig.apply(LedgerCommand::Join(restarted(node(3), 1)));
    assert_eq!(rig.state(child), &TaskState::Waiting, "the other may yet come back with it");
    rig.apply(LedgerCommand::Join(restarted(node(4), 1)));
    let refusal = Failure::from(Refusal::NoNodeWithLabels { labels });
    assert_eq!(rig.state(child), &TaskState::Ended(refusal.into()));
    assert_eq!(rig.state(plain), &TaskState::Waiting);
}

#[test]
fn a_task_fails_and_says_why_once_the_last_node_with_its_label_is_removed() {
    let (mut rig, labels) = (Rig::new(), BTreeSet::from(["gpu".to_string()]));
    rig.apply(LedgerCommand::Join(NodeInfo { labels: labels.clone(), ..node(3) }));
    let (job, mut render) = (JobId([2; 16]), spec("render"));
    render.options.labels = labels.clone();
    rig.submit(job, render);
    rig.lose(3);
    rig.apply(LedgerCommand::Forget(node(3).node.id));
    let refusal = Failure::from(Refusal::NoNodeWithLabels { labels });
    assert_eq!(rig.state(job.root()), &TaskState::Ended(refusal.into()));
}

#[test]
fn a_root_is_not_accepted_with_names_whose_copies_it_has_not_confirmed() {
    let mut rig = Rig::new();
    let report = |rig: &Rig, root: AttemptId| {
        let names = rig.ledger.job(JOB).unwrap().names_staged_under(Some(root.number));
        let confirmed_names = Some(NamesDigest::of(&names));
        Action::Finish(AttemptReport { confirmed_names, ..value(0).into() })
    };
    let first = rig.assign(JOB.root(), 0);
    let unwaited = rig.spawn(first, "unwaited");
    let unwaited = rig.assign(unwaited, 1);
    let leaf = rig.spawn(unwaited, "leaf");
    let leaf = rig.assign(leaf, 2);
    rig.send_event(leaf, publishing("asset"));
    let overtaken = report(&rig, first);
    rig.finish(unwaited, value(0));
    rig.send_event(first, overtaken);
    assert_eq!(*rig.state(JOB.root()), TaskState::Waiting);

    let second = rig.assign(JOB.root(), 0);
    rig.spawn(second, "unwaited");
    rig.send_event(second, report(&rig, second));
    assert_eq!(Vec::from_iter(rig.ledger.job(JOB).unwrap().published.keys()), ["asset"]);
}

#[test]
fn children_that_end_after_their_root_has_returned_are_cancelled_and_do_not_hold_it_up() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let [early, late] = ["early", "late"].map(|name| {
        let caps = Caps::from_iter([Cap::Publish]);
        let child = rig.spawn_spec(root, Spec { caps, ..spec(name) }).0;
        rig.assign(child, 1)
    });
    rig.send_event(early, publishing("early"));
    rig.send_event(root, Action::Return);
    let names = rig.ledger.job(JOB).unwrap().names_staged_under(Some(root.number));
    rig.send_event(late, publishing("late"));
    let confirmed_names = Some(NamesDigest::of(&names));
    rig.send_event(root, Action::Finish(AttemptReport { confirmed_names, ..value(0).into() }));
    assert_eq!(rig.ledger.outcome(JOB.root()), Some(&value(0)));
    assert_eq!(rig.ledger.outcome(late.task), Some(&Outcome::Cancelled));
    assert_eq!(Vec::from_iter(rig.ledger.job(JOB).unwrap().published.keys()), ["early"]);
}
