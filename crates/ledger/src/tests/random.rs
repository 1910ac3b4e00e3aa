//! Random commands, stale and repeated ones among them, never break an invariant.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

pub(super) fn random_command(
    rng: &mut StdRng,
    ledger: &Ledger,
    past: &[LedgerCommand],
) -> LedgerCommand {
    let tasks: Vec<_> = ledger.jobs[&JOB].tasks.iter().collect();
    let (&task, record) = *tasks.choose(rng).unwrap();
    let attempt = AttemptId { task, number: record.attempts };
    let other = *tasks.choose(rng).unwrap().0;
    let info = restarted(node(rng.random_range(0..3)), rng.random_range(0..40) / 39);
    let event = |action| LedgerCommand::Attempt(AttemptEvent { attempt, action });
    match rng.random_range(0..40) {
        0 => LedgerCommand::Lose { node: info.node, liveness: Liveness::Silent },
        1..4 => LedgerCommand::Join(info),
        4 if !task.is_root() => LedgerCommand::Cancel { task },
        5 => LedgerCommand::Speculate { of: attempt, node: info.node },
        6 => event(Action::Release),
        7 => event(Action::Cancel(other)),
        8 => event(Action::Park {
            open_children: record.open_children,
            others: Vec::new(),
            is_crowded_out: false,
        }),
        9 => event(Action::Park {
            open_children: record.open_children,
            others: vec![other],
            is_crowded_out: false,
        }),
        10..13 if !task.is_root() => event(Action::Finish(value(rng.random()).into())),
        13..16 if !past.is_empty() => past.choose(rng).unwrap().clone(),
        16..28 => {
            let spec = Arc::new(spec("child"));
            let child = task.child(spec.hash(), rng.random_range(0..6));
            event(Action::Spawn(Spawn::of(child, spec)))
        }
        _ => LedgerCommand::Assign { task, node: info.node },
    }
}

#[test]
fn outcomes_never_change_and_a_snapshot_carries_on_alike() {
    let mut ended_in_all = 0;
    for seed in 0..200 {
        let (mut rig, mut copy, mut rng) = (Rig::new(), Rig::new(), StdRng::seed_from_u64(seed));
        let (mut past, mut outcomes) = (Vec::new(), BTreeMap::new());
        for step in 0..400 {
            if step % 50 == 0 {
                copy.ledger =
                    postcard::from_bytes(&postcard::to_stdvec(&rig.ledger).unwrap()).unwrap();
            }
            let command = random_command(&mut rng, &rig.ledger, &past);
            assert_eq!(rig.apply(command.clone()), copy.apply(command.clone()), "seed {seed}");
            past.push(command);
            for (&id, task) in rig.ledger.jobs[&JOB].tasks.iter() {
                let first = outcomes.entry(id).or_insert(None);
                *first = first.take().or(task.outcome().cloned());
                assert_eq!(first.as_ref(), task.outcome(), "seed {seed}");
            }
        }
        ended_in_all += outcomes.values().flatten().count();
    }
    assert!(ended_in_all > 500, "only {ended_in_all} tasks ended, so little was tested");
}
