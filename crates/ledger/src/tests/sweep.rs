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
