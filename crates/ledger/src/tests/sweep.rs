//! A large job is cancelled in steps, and ends as if it had been cancelled at once.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::{random::random_command, *};

/// Applies one command, and leaves any sweep where it is.
fn apply_alone(rig: &mut Rig, command: LedgerCommand) -> Vec<Effect> {
    let mut effects = Vec::new();
    rig.ledger.apply(command, &mut effects);
    effects
}

#[test]
fn a_large_job_is_cancelled_in_bounded_steps_and_can_do_nothing_meanwhile() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let children = Vec::from_iter((0..100).map(|number| rig.spawn(root, &number.to_string())));
    let running = rig.assign(children[0], 1);

    apply_alone(&mut rig, LedgerCommand::Cancel { task: JOB.root() });
    let finish = LedgerCommand::Attempt(AttemptEvent {
        attempt: running,
        action: Action::Finish(value(1).into()),
    });
    assert_eq!(apply_alone(&mut rig, finish), []);
    let assign = LedgerCommand::Assign { task: children[1], node: node(2).node };
    assert_eq!(apply_alone(&mut rig, assign), []);

    let mut effects = Vec::new();
    while rig.ledger.is_being_swept(JOB) {
        assert_eq!(rig.ledger.outcome(JOB.root()), None);
        let step = apply_alone(&mut rig, LedgerCommand::Sweep(JOB));
        assert!(step.len() < 10, "one step had {} effects", step.len());
        effects.extend(step);
    }
    rig.check_invariants();
    assert!(effects.contains(&Effect::Fenced { attempt: running, node: node(1).node }));
    assert_eq!(effects.last(), Some(&Effect::Ended(JOB.root())));
    assert!(children.iter().all(|&it| rig.ledger.outcome(it) == Some(&Outcome::Cancelled)));
}

/// Expected to fail. The shard does nothing else during one command.
#[test]
#[should_panic = "one step had"]
fn the_children_of_a_new_try_are_abandoned_in_bounded_steps() {
    let mut rig = Rig::new();
    let first = rig.assign(JOB.root(), 0);
    (0..200).for_each(|number| _ = rig.spawn(first, &number.to_string()));
    apply_alone(
        &mut rig,
        LedgerCommand::Attempt(AttemptEvent { attempt: first, action: Action::Diverge }),
    );
    let abandoned = rig.ledger.jobs[&JOB].tasks.values().filter(|it| !it.is_wanted()).count();
    assert!(abandoned < 100, "one step had {abandoned} tasks");
}

#[test]
fn whatever_happens_between_its_steps_a_sweep_leaves_nothing_open_below_an_ended_task() {
    let mut commands_in_sweeps = 0;
    for seed in 0..200 {
        let (mut rig, mut rng) = (Rig::new(), StdRng::seed_from_u64(seed));
        let root = rig.assign(JOB.root(), 0);
        (0..16).for_each(|number| _ = rig.spawn(root, &number.to_string()));
        for step in 0..800 {
            let command = match step {
                700 => LedgerCommand::Cancel { task: JOB.root() },
                _ if rng.random_ratio(1, 12) => LedgerCommand::Sweep(JOB),
                _ => random_command(&mut rng, &rig.ledger, &[]),
            };
            apply_alone(&mut rig, command);
            let tasks = &rig.ledger.job(JOB).unwrap().tasks;
            let has_open_children =
                |task: &Task| task.outcome().is_some() && task.has_open_children();
            assert!(!tasks.values().any(has_open_children), "seed {seed}");
            if rig.ledger.is_being_swept(JOB) {
                commands_in_sweeps += 1;
                assert_eq!(rig.ledger.outcome(JOB.root()), None, "seed {seed}");
            } else {
                rig.check_invariants();
            }
        }
        rig.ledger = postcard::from_bytes(&postcard::to_stdvec(&rig.ledger).unwrap()).unwrap();
        rig.apply(LedgerCommand::Sweep(JOB));
        assert_eq!(rig.ledger.outcome(JOB.root()), Some(&Outcome::Cancelled), "seed {seed}");
    }
    assert!(commands_in_sweeps > 10_000, "only {commands_in_sweeps} commands met a sweep");
}

/// A running child of `parent`, which has `width` waiting children.
fn subtree(rig: &mut Rig, parent: AttemptId, name: &str, width: usize) -> AttemptId {
    let top = rig.spawn(parent, name);
    let top = rig.assign(top, 1);
    (0..width).for_each(|number| _ = rig.spawn(top, &number.to_string()));
    top
}

fn has_ended_below(rig: &Rig, top: TaskId) -> bool {
    rig.ledger.task(top).unwrap().children.iter().all(|&it| rig.ledger.outcome(it).is_some())
}

#[test]
fn in_a_large_job_a_cancelled_task_ends_after_its_descendants_and_waits_for_no_other_sweep() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let [large, small, later] = [("large", 100), ("small", 6), ("later", 100)]
        .map(|(name, width)| subtree(&mut rig, root, name, width).task);
    for task in [large, small, later] {
        apply_alone(&mut rig, LedgerCommand::Cancel { task });
    }
    while rig.ledger.outcome(small).is_none() {
        apply_alone(&mut rig, LedgerCommand::Sweep(JOB));
    }
    assert!(has_ended_below(&rig, small));
    assert_eq!([large, later].map(|it| rig.ledger.outcome(it)), [None, None]);
    rig.apply(LedgerCommand::Sweep(JOB));
    rig.check_invariants();
    assert!([large, later].iter().all(|&it| rig.ledger.outcome(it) == Some(&Outcome::Cancelled)));
}

#[test]
fn a_cancelled_task_waits_for_the_sweep_of_a_child_that_had_just_succeeded() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let upper = subtree(&mut rig, root, "upper", 1);
    let lower = subtree(&mut rig, upper, "lower", 100);
    let finish = rig.event(lower, Action::Finish(value(1).into()));
    apply_alone(&mut rig, finish);
    apply_alone(&mut rig, LedgerCommand::Cancel { task: upper.task });
    while rig.ledger.outcome(upper.task).is_none() {
        assert!(rig.ledger.is_being_swept(JOB));
        apply_alone(&mut rig, LedgerCommand::Sweep(JOB));
    }
    assert!(has_ended_below(&rig, lower.task));
    assert_eq!(rig.ledger.outcome(lower.task), Some(&value(1)));
}
