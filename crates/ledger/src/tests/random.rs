//! Random commands, stale and repeated ones among them, never break an invariant.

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
    // Most commands follow on from the history, and a few contradict it.
    let commands = Commands { count: record.commands.count + 1, hash: rng.random() };
    let soon = ledger.clock() + Duration::from_millis(rng.random_range(0..1_000));
    match rng.random_range(0..44) {
        40 => event(Action::SetAlarm(soon)),
        41 => {
            let child = task.child(spec("child").hash(), rng.random());
            event(Action::Reserve { child, entrypoint: "child".into(), commands })
        }
        43 if ledger.awaits_spawn(other) => {
            let task = ledger.task(other).unwrap().parent.unwrap();
            let attempt = AttemptId { task, number: ledger.task(task).unwrap().attempts };
            let action = Action::Spawn(Spawn::of(other, Arc::new(spec("child"))));
            LedgerCommand::Attempt(AttemptEvent { attempt, action })
        }
        42 if rng.random_ratio(1, 8) && !task.is_root() => event(Action::Diverge),
        0 => LedgerCommand::Lose { node: info.node, liveness: Liveness::Silent },
        1..4 => LedgerCommand::Join(info),
        4 if !task.is_root() => LedgerCommand::Cancel { task },
        5 => LedgerCommand::Speculate { of: attempt, node: info.node },
        6 => event(Action::Release),
        7 => event(Action::Cancel { child: other, commands }),
        8 => event(park(record.open_children)),
        9 => event(Action::Park {
            open_children: record.open_children,
            others: vec![other],
            deadline: Some(soon),
        }),
        10..13 if !task.is_root() => {
            let commands = record.commands;
            event(Action::Finish(AttemptReport { commands, ..value(rng.random()).into() }))
        }
        13..16 if !past.is_empty() => past.choose(rng).unwrap().clone(),
        16..28 => {
            let spec = Arc::new(spec("child"));
            let child = task.child(spec.hash(), rng.random());
            event(Action::Spawn(Spawn { commands, ..Spawn::of(child, spec) }))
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
            let clock = Duration::from_millis(100) * step;
            [&mut rig, &mut copy]
                .into_iter()
                .for_each(|it| it.ledger.advance_clock(clock, &mut Vec::new()));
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
