//! A job with restarts gives what it could give with none.
//!
//! Random programs spawn equal and unequal children, pass them each other's handles, cancel some, and
//! publish the same few names. They are written so that they have only one right answer.

use std::collections::VecDeque;

use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IteratorRandom, SliceRandom},
};

use super::*;

/// Children are referred to by their order of spawning.
#[derive(Clone, Copy)]
enum Step {
    /// A child that `is_doomed` is cancelled before it can finish.
    Spawn {
        program: u8,
        given: Option<usize>,
        is_doomed: bool,
    },
    Cancel(usize),
    Join(usize),
}

fn program(seed: u64, entrypoint: &str) -> VecDeque<Step> {
    let rng = &mut StdRng::seed_from_u64(hash((seed, entrypoint)));
    let (mut steps, mut count) = (VecDeque::new(), 0);
    let waves = [3, rng.random_range(0..3), 0][entrypoint.len()];
    for _ in 0..waves {
        let (mut cancels, mut joins) = (Vec::new(), Vec::new());
        for _ in 0..rng.random_range(1..4) {
            let given = (0..count).choose(rng).filter(|_| rng.random_bool(0.3));
            let is_doomed = rng.random_bool(0.3);
            steps.push_back(Step::Spawn { program: rng.random_range(0..2), given, is_doomed });
            cancels.extend(is_doomed.then_some(Step::Cancel(count)));
            joins.push(Step::Join(count));
            count += 1;
        }
        joins.shuffle(rng);
        steps.extend(cancels.into_iter().chain(joins));
    }
    steps
}

/// A running attempt.
struct Guest {
    ids: ChildIds,
    steps: VecDeque<Step>,
    children: Vec<TaskId>,
    /// A hash of all that it has learnt, which becomes its result.
    seen: u64,
}

struct Farm {
    rig: Rig,
    seed: u64,
    guests: BTreeMap<AttemptId, Guest>,
    doomed: BTreeSet<TaskId>,
}

impl Farm {
    fn start(&mut self, id: TaskId, node: u8) {
        let attempt = self.rig.assign(id, node);
        let task = |id| self.rig.ledger.task(id).unwrap();
        // A guest's random numbers come from its id, which tells equal siblings apart.
        let seen = hash(id);
        let steps = program(self.seed, &task(id).spec.entrypoint);
        let guest = Guest { ids: self.rig.child_ids(id), steps, children: Vec::new(), seen };
        self.guests.insert(attempt, guest);
    }

    /// The attempt's next event, unless it joins a task or has to wait.
    fn next_action(&mut self, attempt: AttemptId) -> Option<Action> {
        let (ledger, guest) = (&self.rig.ledger, self.guests.get_mut(&attempt)?);
        let own = &ledger.task(attempt.task)?.spec;
        let join = |id| ledger.outcome(id).map(|outcome| format!("{outcome:?}"));
        let action = match guest.steps.front().copied() {
            Some(Step::Spawn { program, given, is_doomed }) => {
                let mut spec = spec(&format!("{}{program}", own.entrypoint));
                spec.args.tasks.extend(given.map(|index| guest.children[index]));
                let child = guest.ids.next(spec.hash());
                guest.children.push(child);
                self.doomed.extend(is_doomed.then_some(child));
                Some(Action::Spawn(Spawn::of(child, Arc::new(spec))))
            }
            Some(Step::Cancel(index)) => Some(cancel(guest.children[index])),
            Some(Step::Join(index)) => {
                guest.seen = hash((guest.seen, join(guest.children[index])?));
                None
            }
            None if self.doomed.contains(&attempt.task) => None,
            None => {
                let given =
                    own.args.tasks.iter().map(|&id| join(id)).collect::<Option<Vec<_>>>()?;
                let result = hash((guest.seen, &own.entrypoint, given));
                let name = (result % 4).to_string();
                let published = vec![Publication { name, object: object(result as u8) }];
                Some(Action::Finish(AttemptReport {
                    published,
                    ..value((result >> 8) as u8).into()
                }))
            }
        };
        guest.steps.pop_front();
        action
    }

    fn restart(&mut self, attempt: AttemptId, rng: &mut StdRng) {
        let ledger = &self.rig.ledger;
        let open =
            self.guests[&attempt].children.iter().filter(|&&it| ledger.outcome(it).is_none());
        let action = match rng.random_range(0..4) {
            0 => Action::Release,
            1 => Action::Evict { memory_bytes: 1 },
            2 => Action::Park {
                open_children: open.count() as u32,
                others: Vec::new(),
                deadline: None,
            },
            _ => {
                let number = rng.random_range(0..3);
                self.rig.lose(number);
                self.rig.apply(LedgerCommand::Join(node(number)));
                return;
            }
        };
        // A guest that is not waiting is never parked.
        let is_waiting = matches!(self.guests[&attempt].steps.front(), Some(Step::Join(_)));
        if is_waiting || !matches!(action, Action::Park { .. }) {
            self.rig.send_event(attempt, action);
        }
    }
}

/// Runs the program `seed` in a random order, and gives its result and its names.
fn run(seed: u64, mut restarts: u32) -> (Outcome, BTreeMap<String, Object>) {
    let rng = &mut StdRng::seed_from_u64(hash((seed, restarts)));
    let mut rig = Rig::new();
    let job = JobId([2; 16]);
    rig.apply(LedgerCommand::Cancel { task: JOB.root() });
    rig.submit(job, spec(""));
    let mut farm = Farm { rig, seed, guests: BTreeMap::new(), doomed: BTreeSet::new() };
    for _ in 0..100_000 {
        let Job { tasks, published, .. } = farm.rig.ledger.job(job).unwrap();
        let Some((&id, task)) = tasks.iter().filter(|it| it.1.outcome().is_none()).choose(rng)
        else {
            return (tasks[0].outcome().unwrap().clone(), published.clone());
        };
        let attempt = AttemptId { task: id, number: task.attempts };
        match task.state {
            TaskState::Waiting => farm.start(id, rng.random_range(0..3)),
            TaskState::Running(_)
                if restarts > 0 && task.has_children() && rng.random_bool(0.04) =>
            {
                restarts -= 1;
                farm.restart(attempt, rng);
            }
            TaskState::Running(_) => {
                // A node may send an event again.
                let action = farm.next_action(attempt);
                for action in action.iter().cycle().take(rng.random_range(1..3)) {
                    farm.rig.send_event(attempt, action.clone());
                }
            }
            _ => {}
        }
    }
    panic!("the job of seed {seed} did not end");
}

#[test]
fn a_job_with_restarts_gives_what_it_gives_with_none() {
    for seed in 0..300 {
        let expected = run(seed, 0);
        assert!(matches!(expected.0, Outcome::Succeeded(_)), "seed {seed}");
        for restarts in [1, 3, 9] {
            assert_eq!(run(seed, restarts), expected, "seed {seed}, with {restarts} restarts");
        }
    }
}
