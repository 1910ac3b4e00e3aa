//! Jobs stay within the room on the replicas' disks, and none fails for another user's.

use super::{bounds::heavy, *};

const MIB: usize = 1 << 20;

#[test]
fn work_that_the_disks_have_no_room_for_is_refused_and_leaves_room_for_others() {
    let mut rig = Rig::new();
    rig.apply(LedgerCommand::SetRoom { size_bytes: 100 << 20 });
    let (root, result) = (rig.assign(JOB.root(), 0), Outcome::Succeeded(Arc::new(heavy())));
    let children = Vec::from_iter((0..30).map(|number| rig.spawn(root, &number.to_string())));
    let attempts = Vec::from_iter(children.into_iter().map(|child| rig.assign(child, 1)));
    attempts.into_iter().for_each(|attempt| _ = rig.finish(attempt, result.clone()));
    let Some(Outcome::Failed(failure)) = rig.ledger.outcome(JOB.root()) else {
        panic!("the ledger holds 150 MB");
    };
    assert_eq!(failure.kind.code(), "too_much_live_work");

    let next = submission(JobId([2; 16]), Spec { args: heavy(), ..spec("root") });
    assert!(!rig.ledger.would_accept(&next));
    assert!(rig.ledger.would_accept(&Submission { user: "bob".into(), ..next.clone() }));
    rig.apply(LedgerCommand::Delete { job: JOB, user: "ada".into() });
    assert!(rig.ledger.would_accept(&next));
}

/// Starts a job of `user`'s that spawns `count` children with `size_bytes` of arguments each.
fn hoard(rig: &mut Rig, user: &str, job: JobId, count: u32, size_bytes: usize) -> Vec<TaskId> {
    let submission = Submission { user: user.into(), ..submission(job, spec("root")) };
    rig.apply(LedgerCommand::Submit(submission));
    let root = rig.assign(job.root(), 0);
    let args = Payload { value: vec![0; size_bytes].into(), ..Payload::default() };
    let specs = (0..count).map(|number| Spec { args: args.clone(), ..spec(&number.to_string()) });
    specs.map(|spec| rig.spawn_spec(root, spec).0).collect()
}

#[test]
fn small_results_cannot_take_a_job_past_the_disks_room() {
    let mut rig = Rig::new();
    rig.apply(LedgerCommand::SetRoom { size_bytes: 64 << 20 });
    let children = hoard(&mut rig, "eve", JobId([2; 16]), 900, 1);
    // The rest of the user's limit goes to arguments, all but 400 KB.
    hoard(&mut rig, "eve", JobId([3; 16]), 1, (48 << 20) - 800_000);
    assert_eq!(rig.ledger.live_job_count(), 3);
    let result = Payload { value: vec![0; 900].into(), ..Payload::default() };
    for child in children {
        if rig.ledger.outcome(child).is_none() {
            let attempt = rig.assign(child, 1);
            rig.finish(attempt, Outcome::Succeeded(Arc::new(result.clone())));
        }
    }
    let has_failed = |byte| rig.ledger.outcome(JobId([byte; 16]).root()).is_some();
    assert!(has_failed(2) || has_failed(3));
}

/// A job whose root spawns `count` children, and then has them all return. Each spec and result is a MiB.
struct Build {
    job: JobId,
    count: usize,
}

impl Build {
    fn submit(rig: &mut Rig, user: &str, byte: u8, count: usize) -> Self {
        let job = JobId([byte; 16]);
        let submission = Submission { user: user.into(), ..submission(job, spec("root")) };
        assert!(!rig.apply(LedgerCommand::Submit(submission)).is_empty(), "{user} was refused");
        Self { job, count }
    }

    /// The task's live attempt. One that waits is assigned first, as a scheduler would.
    fn attempt(rig: &mut Rig, task: TaskId) -> Option<AttemptId> {
        if !rig.ledger.is_held(task) {
            rig.apply(LedgerCommand::Assign { task, node: node(0).node });
        }
        Some(AttemptId { task, number: rig.ledger.task(task)?.live().first()?.number })
    }

    /// Takes one step, unless the job is over or must wait.
    fn step(&self, rig: &mut Rig) -> Option<()> {
        let root = Self::attempt(rig, self.job.root())?;
        rig.skip_replay(root);
        let payload = Payload { value: vec![0; MIB].into(), ..Payload::default() };
        let tasks = &rig.ledger.job(self.job)?.tasks;
        let open = tasks.iter().skip(1).find(|it| it.1.outcome().is_none()).map(|it| *it.0);
        if tasks.len() <= self.count {
            let spec = Spec { args: payload, ..spec(&tasks.len().to_string()) };
            rig.spawn_spec(root, spec);
        } else if let Some(child) = open {
            let child = Self::attempt(rig, child)?;
            rig.finish(child, Outcome::Succeeded(Arc::new(payload)));
        } else {
            rig.finish(root, value(1));
        }
        Some(())
    }

    fn run(&self, rig: &mut Rig) {
        while self.step(rig).is_some() {}
    }

    fn outcome(&self, rig: &Rig) -> Option<Outcome> {
        rig.ledger.outcome(self.job.root()).cloned()
    }
}

fn with_room(size_mib: u64) -> Rig {
    let mut rig = Rig::new();
    rig.apply(LedgerCommand::SetRoom { size_bytes: size_mib << 20 });
    rig
}

fn pass_a_minute(rig: &mut Rig) {
    let now = rig.ledger.retention_clock() + Duration::from_secs(60);
    rig.apply(LedgerCommand::Expire { now, keep: Duration::MAX });
}

fn remove(rig: &mut Rig, job: JobId) -> Vec<Effect> {
    rig.apply(LedgerCommand::Cancel { task: job.root() });
    rig.apply(LedgerCommand::Delete { job, user: "operator".into() })
}

#[test]
fn jobs_that_together_need_many_times_the_room_all_succeed_within_it() {
    let mut rig = with_room(64);
    let users = ["a", "b", "c", "d", "e"].into_iter().zip(2..);
    let mut builds = Vec::from_iter(users.map(|(user, at)| Build::submit(&mut rig, user, at, 20)));
    while !builds.is_empty() {
        let steps = builds.iter().filter_map(|it| it.step(&mut rig)).count();
        assert!(steps > 0, "they all wait for each other");
        assert!(rig.ledger.jobs.values().map(|it| it.size_bytes).sum::<u64>() <= 64 << 20);
        builds.retain(|build| {
            let Some(outcome) = build.outcome(&rig) else { return true };
            assert_eq!(outcome, value(1));
            remove(&mut rig, build.job);
            false
        });
    }
}

#[test]
fn users_who_take_all_that_they_can_fail_nobody_and_leave_room_for_a_small_build() {
    let mut rig = with_room(400);
    hoard(&mut rig, "eve", JobId([2; 16]), 290, MIB);
    for (user, byte) in ["a", "b", "c"].into_iter().zip(3..) {
        Build::submit(&mut rig, user, byte, 100).run(&mut rig);
    }
    let small = Build::submit(&mut rig, "bob", 9, 3);
    small.run(&mut rig);
    assert_eq!(small.outcome(&rig), Some(value(1)));
    assert_eq!((rig.ledger.live_job_count(), rig.ledger.short_job_count()), (5, 3));
}

#[test]
fn finished_jobs_that_cannot_be_stored_hold_up_only_what_does_not_fit_beside_them() {
    let mut rig = with_room(120);
    let builds = [("a", 2, 27), ("b", 3, 12), ("c", 4, 12), ("d", 5, 12), ("e", 6, 1)];
    let builds = builds.map(|(user, byte, count)| {
        let build = Build::submit(&mut rig, user, byte, count);
        build.run(&mut rig);
        build
    });
    let done = Some(value(1));
    assert_eq!(
        builds.each_ref().map(|it| it.outcome(&rig) == done),
        [true, true, true, false, true]
    );
    assert!(rig.ledger.jobs.values().map(|it| it.size_bytes).sum::<u64>() <= 120 << 20);
    remove(&mut rig, builds[0].job);
    builds[3].run(&mut rig);
    assert_eq!(builds[3].outcome(&rig), done);
}

#[test]
fn held_tasks_are_all_let_go_once_there_is_room_but_a_few_at_a_time() {
    let (mut rig, eve, bob) = (with_room(64), JobId([2; 16]), JobId([3; 16]));
    hoard(&mut rig, "eve", eve, 40, MIB);
    let children = hoard(&mut rig, "bob", bob, 100, 1);
    let result = Arc::new(Payload { value: vec![0; 10 * MIB].into(), ..Payload::default() });
    assert_eq!(
        rig.apply(LedgerCommand::Reuse { task: children[0], result, is_private: false }),
        []
    );
    assert!(children.iter().all(|&child| Build::attempt(&mut rig, child).is_none()));
    let mut first = rig.apply(LedgerCommand::Cancel { task: eve.root() });
    first.retain(|it| matches!(it, Effect::Ready(_)));
    let rest = rig.apply(LedgerCommand::Join(node(0)));
    assert_eq!((first.len(), rest.len(), rig.ledger.short_job_count()), (64, 36, 0));
    assert!(children.iter().all(|&child| Build::attempt(&mut rig, child).is_some()));
}

#[test]
fn a_job_waits_for_its_users_finished_jobs_to_be_stored_but_not_for_ever() {
    for is_stored in [true, false] {
        let mut rig = with_room(64);
        let [first, second] = [2, 3].map(|byte| Build::submit(&mut rig, "bob", byte, 15));
        first.run(&mut rig);
        second.run(&mut rig);
        assert_eq!(second.outcome(&rig), None);
        if is_stored {
            remove(&mut rig, first.job);
        }
        for _ in 0..11 {
            pass_a_minute(&mut rig);
        }
        second.run(&mut rig);
        assert_eq!(second.outcome(&rig).unwrap() == value(1), is_stored);
    }
}

#[test]
fn a_job_does_not_fail_while_its_users_finished_jobs_wait_for_the_stores_to_come_back() {
    let mut rig = with_room(64);
    rig.apply(LedgerCommand::Join(NodeInfo { disk_bytes: 1 << 30, ..node(7) }));
    rig.apply(LedgerCommand::Lose { node: node(7).node, liveness: Liveness::Silent });
    let [first, second] = [2, 3].map(|byte| Build::submit(&mut rig, "bob", byte, 15));
    first.run(&mut rig);
    second.run(&mut rig);
    (0..60).for_each(|_| pass_a_minute(&mut rig));
    remove(&mut rig, first.job);
    second.run(&mut rig);
    assert_eq!(second.outcome(&rig), Some(value(1)));
}

#[test]
fn a_job_waits_without_growing_for_as_long_as_other_data_fills_the_disks() {
    let mut rig = with_room(400);
    let build = Build::submit(&mut rig, "bob", 2, 100);
    (0..150).for_each(|_| _ = build.step(&mut rig));
    let size_bytes = rig.ledger.job(build.job).unwrap().size_bytes;
    rig.apply(LedgerCommand::SetRoom { size_bytes: 64 << 20 });
    for _ in 0..24 * 60 {
        build.run(&mut rig);
        pass_a_minute(&mut rig);
    }
    assert_eq!(rig.ledger.job(build.job).unwrap().size_bytes, size_bytes);
    rig.apply(LedgerCommand::SetRoom { size_bytes: 400 << 20 });
    build.run(&mut rig);
    assert_eq!(build.outcome(&rig), Some(value(1)));
}

#[test]
fn a_job_whose_own_results_have_filled_the_disks_does_not_wait_for_ever() {
    let mut rig = with_room(400);
    let build = Build::submit(&mut rig, "bob", 2, 60);
    let root = Build::attempt(&mut rig, build.job.root()).unwrap();
    let writer = rig.spawn(root, "writer");
    let objects = vec![Handle { len_bytes: 1 << 30, ..object(1).handle }.into()];
    let attempt = rig.assign(writer, 1);
    rig.finish(attempt, Outcome::Succeeded(Arc::new(Payload { objects, ..Payload::default() })));
    rig.apply(LedgerCommand::SetRoom { size_bytes: 64 << 20 });
    build.run(&mut rig);
    (0..11).for_each(|_| pass_a_minute(&mut rig));
    assert!(
        matches!(build.outcome(&rig), Some(Outcome::Failed(it)) if it.message.contains("own results"))
    );
}

#[test]
fn a_shard_has_a_bound_on_all_users_work_however_large_its_disks_are() {
    let mut rig = with_room(1 << 30);
    let args = Payload { value: vec![0; 512 * MIB].into(), ..Payload::default() };
    let job = |byte: u8| {
        let spec = Spec { args: args.clone(), ..spec("root") };
        Submission { user: byte.to_string().into(), ..submission(JobId([byte; 16]), spec) }
    };
    let accepted = (2..100).filter(|&it| !rig.apply(LedgerCommand::Submit(job(it))).is_empty());
    assert!((16..=32).contains(&accepted.count()));
}

#[test]
fn a_user_may_have_two_gibibytes_where_two_copies_of_that_fit() {
    let args = Payload { value: vec![0; 1_900 * MIB].into(), ..Payload::default() };
    let job = submission(JobId([2; 16]), Spec { args, ..spec("root") });
    assert!(with_room(2_300).ledger.would_accept(&job), "it was refused");
}

/// Has a job of Bob's wait for the room that Eve's has, while a day's periods pass.
fn outcome_beside(eves: impl FnOnce(&mut Rig)) -> Option<Outcome> {
    let mut rig = with_room(120);
    eves(&mut rig);
    let build = Build::submit(&mut rig, "bob", 9, 30);
    for _ in 0..24 * 60 {
        build.run(&mut rig);
        pass_a_minute(&mut rig);
        if let Some(Outcome::Failed(_)) = rig.ledger.outcome(JobId([2; 16]).root()) {
            remove(&mut rig, JobId([2; 16]));
        }
    }
    build.outcome(&rig)
}

#[test]
fn an_idle_job_does_not_fail_for_one_that_waits() {
    let idle = |rig: &mut Rig| _ = hoard(rig, "eve", JobId([2; 16]), 80, MIB);
    assert_eq!(outcome_beside(idle), None);
}

#[test]
fn a_job_does_not_fail_for_anothers_record_that_cannot_be_stored() {
    let unstored = |rig: &mut Rig| {
        let eves = Build::submit(rig, "eve", 2, 40);
        eves.run(rig);
        assert_eq!(eves.outcome(rig), Some(value(1)));
    };
    assert_eq!(outcome_beside(unstored), None);
}

#[test]
fn a_users_first_job_is_accepted_however_many_others_wait_for_room() {
    let mut rig = with_room(64);
    for byte in 2..100_u8 {
        let (user, job) = (byte.to_string(), JobId([byte; 16]));
        let first = Submission { user: user.as_str().into(), ..submission(job, spec("root")) };
        assert!(rig.ledger.would_accept(&first), "user {user} was refused");
        hoard(&mut rig, &user, job, if byte == 2 { 700 } else { 100 }, 60_000);
    }
}

#[test]
fn a_job_waits_for_as_long_as_a_larger_one_gets_on() {
    let mut rig = with_room(120);
    let eves = Build::submit(&mut rig, "eve", 2, 40);
    (0..40).for_each(|_| _ = eves.step(&mut rig));
    let bobs = Build::submit(&mut rig, "bob", 3, 30);
    while eves.step(&mut rig).is_some() {
        bobs.run(&mut rig);
        (0..9).for_each(|_| pass_a_minute(&mut rig));
        if eves.outcome(&rig).is_none() {
            assert_eq!(bobs.outcome(&rig), None);
        }
    }
    remove(&mut rig, eves.job);
    bobs.run(&mut rig);
    assert_eq!(bobs.outcome(&rig), Some(value(1)));
}

#[test]
fn a_job_does_not_fail_while_a_larger_one_takes_two_days_over_one_step_or_to_be_stored() {
    for has_ended in [false, true] {
        let mut rig = with_room(120);
        let eves = Build::submit(&mut rig, "eve", 2, 40);
        (0..if has_ended { 81 } else { 79 }).for_each(|_| _ = eves.step(&mut rig));
        assert_eq!(eves.outcome(&rig).is_some(), has_ended);
        let bobs = Build::submit(&mut rig, "bob", 3, 30);
        bobs.run(&mut rig);
        assert!(rig.ledger.is_short_of_room(bobs.job));
        (0..48 * 60).for_each(|_| pass_a_minute(&mut rig));
        eves.run(&mut rig);
        assert_eq!(eves.outcome(&rig), Some(value(1)));
        remove(&mut rig, eves.job);
        bobs.run(&mut rig);
        assert_eq!(bobs.outcome(&rig), Some(value(1)));
    }
}

#[test]
fn an_ordinary_disk_has_room_for_a_huge_job_and_ten_releases_at_once() {
    // A million tasks, and then 20,000, with a kilobyte each.
    let mut rig = with_room(4 << 10);
    hoard(&mut rig, "cook", JobId([2; 16]), 10, 100 * MIB);
    (3..13).for_each(|it| _ = hoard(&mut rig, &it.to_string(), JobId([it; 16]), 1, 20 * MIB));
    assert_eq!((rig.ledger.live_job_count(), rig.ledger.short_job_count()), (12, 0));
}
