//! A finished job is kept for its whole time, whatever anyone does, and then leaves nothing behind.

use std::time::Duration;

use kiln_protocol::job_pins::PinChange;

use super::*;

const DAY: Duration = Duration::from_secs(24 * 3600);
const KEEP: Duration = Duration::from_secs(7 * 24 * 3600);

fn id(user: &str, number: u32) -> JobId {
    let mut id = [user.as_bytes()[0]; 16];
    id[..4].copy_from_slice(&number.to_le_bytes());
    JobId(id)
}

/// Runs a job under a key of its own, unless it is refused.
fn run(rig: &mut Rig, user: &str, number: u32, outcome: Outcome) -> Option<JobId> {
    let (job, key) = (id(user, number), Some(JobKey::new(user, &number.to_string())));
    rig.apply(LedgerCommand::Submit(Submission {
        user: user.into(),
        key,
        ..submission(job, spec("root"))
    }));
    rig.ledger.job(job)?;
    let root = rig.assign(job.root(), 0);
    rig.finish(root, outcome);
    Some(job)
}

fn archival(jobs: Vec<JobId>, owner: Option<Arc<str>>, now: Duration) -> Archival {
    let file = SegmentBlob {
        object: object(9),
        index: 0..1,
        blocks: Box::default(),
        needed: Default::default(),
        spare: Default::default(),
        lists_version: 0,
    };
    Archival { jobs, owner, file, receipts: Vec::new(), now }
}

/// Archives every finished job, as a leader would.
fn archive(rig: &mut Rig, now: Duration) {
    for owner in rig.ledger.busy_users().into_iter().map(Some).chain([None]) {
        let ArchiveBatch { owner, jobs } = rig.ledger.next_batch(owner, u64::MAX);
        let jobs = jobs.into_iter().map(|(id, _)| id).collect();
        rig.apply(LedgerCommand::Archive(Box::new(archival(jobs, owner, now))));
    }
}

fn expire(rig: &mut Rig, now: Duration) {
    rig.apply(LedgerCommand::Expire { now, keep: KEEP });
}

fn delete(job: JobId) -> LedgerCommand {
    LedgerCommand::Delete { job, user: "ada".into() }
}

#[test]
fn a_job_is_kept_for_its_time_and_then_says_for_as_long_again_that_it_expired() {
    let mut rig = Rig::new();
    let job = run(&mut rig, "ada", 0, value(7)).unwrap();
    archive(&mut rig, DAY);
    assert!(rig.ledger.job(job).is_none());
    let fates = [7, 8, 14, 15].map(|days| {
        expire(&mut rig, DAY * days);
        (rig.ledger.has_job(job), rig.ledger.gone(job))
    });
    let expired = (false, Some(JobGone::Expired));
    assert_eq!(fates, [(true, None), expired, expired, (false, None)]);
    assert!(rig.ledger.has_job(JOB), "a live job expired");
}

#[test]
fn a_job_that_cannot_be_archived_is_kept_for_its_time_and_then_expires() {
    let mut rig = Rig::new();
    let first = run(&mut rig, "ada", 0, value(7)).unwrap();
    (0..2).for_each(|_| expire(&mut rig, DAY));
    let second = run(&mut rig, "ada", 1, value(7)).unwrap();
    (0..2).for_each(|_| expire(&mut rig, DAY * 2));
    let fates = [7, 8, 9, 15].map(|days| {
        expire(&mut rig, DAY * days);
        (rig.ledger.has_job(first), rig.ledger.gone(first), rig.ledger.has_job(second))
    });
    let expired = Some(JobGone::Expired);
    assert_eq!(fates[..3], [(true, None, true), (false, expired, true), (false, expired, false)]);
    assert_eq!(fates[3], (false, None, false));
    assert!(rig.ledger.has_job(JOB), "a live job expired");
}

#[test]
fn a_flood_of_jobs_is_refused_and_shortens_nobodys_time() {
    let mut rig = Rig::new();
    let mut jobs = vec![run(&mut rig, "alice", 0, value(7)).unwrap()];
    for round in 0..10 {
        jobs.extend((0..5).filter_map(|it| run(&mut rig, "bob", 5 * round + it, value(0))));
        archive(&mut rig, DAY);
    }
    assert!(jobs.len() == 21 && jobs.iter().all(|&job| rig.ledger.has_job(job)));
    assert_eq!(rig.ledger.retention.check("bob").unwrap_err().code(), "too_many_finished_jobs");
    assert!(run(&mut rig, "alice", 1, value(0)).is_some());
    rig.apply(delete(jobs[1]));
    assert!(run(&mut rig, "bob", 100, value(0)).is_some());
}

#[test]
fn a_user_whose_jobs_cannot_be_archived_is_refused_until_they_are() {
    let mut rig = Rig::new();
    let heavy = Payload { value: vec![0; 16 << 20].into(), ..Payload::default() };
    let heavy = Outcome::Succeeded(Arc::new(heavy));
    assert_eq!((0..10).filter_map(|it| run(&mut rig, "bob", it, heavy.clone())).count(), 4);
    assert!(run(&mut rig, "alice", 0, value(0)).is_some());
    archive(&mut rig, DAY);
    assert!(run(&mut rig, "bob", 10, value(0)).is_some());
}

#[test]
fn a_job_stays_in_the_ledger_if_it_is_live_or_its_segment_has_lost_a_holder() {
    let mut rig = Rig::new();
    let job = run(&mut rig, "ada", 0, value(7)).unwrap();
    let receipts = vec![Receipt { holders: vec![node(1).node, node(2).node] }];
    let command = LedgerCommand::Archive(Box::new(Archival {
        receipts,
        ..archival(vec![JOB, job], None, DAY)
    }));
    let mut after_loss = Rig { ledger: rig.ledger.clone(), ..Rig::default() };
    after_loss.apply(LedgerCommand::Join(restarted(node(2), 1)));
    after_loss.apply(command.clone());
    assert!(after_loss.ledger.job(job).is_some());
    (0..2).for_each(|_| drop(rig.apply(command.clone())));
    assert!(rig.ledger.job(JOB).is_some() && rig.ledger.job(job).is_none());
    assert_eq!(rig.ledger.archive().segments(0..u32::MAX).count(), 1);
}

#[test]
fn a_key_finds_its_job_until_that_goes_and_an_id_is_not_used_twice() {
    let [first, second] = [1, 2].map(|number| id("ada", number));
    for (is_archived, removal, why) in [
        (false, delete(first), JobGone::Deleted),
        (true, delete(first), JobGone::Deleted),
        (true, LedgerCommand::Expire { now: DAY + KEEP, keep: KEEP }, JobGone::Expired),
    ] {
        let (mut rig, key) = (Rig::new(), Some(JobKey::new("ada", "nightly")));
        let submit =
            |job| LedgerCommand::Submit(Submission { key, ..submission(job, spec("root")) });
        rig.apply(submit(first));
        rig.apply(delete(first));
        assert!(rig.ledger.has_job(first), "a live job was removed");
        rig.apply(LedgerCommand::Cancel { task: first.root() });
        if is_archived {
            archive(&mut rig, DAY);
        }
        assert_eq!((rig.apply(submit(first)), rig.apply(submit(second))), (vec![], vec![]));
        assert_eq!(rig.ledger.find_job(second, key), Some(first));

        rig.apply(removal);
        assert_eq!((rig.apply(submit(first)), rig.ledger.gone(first)), (vec![], Some(why)));
        // A late copy of the submit that found the first job starts nothing, but a new one does.
        assert_eq!(rig.apply(submit(second)), []);
        assert_eq!(rig.ledger.gone_for_submit(second), Some(why));
        let third = id("ada", 3);
        assert_eq!(rig.apply(submit(third)), [Effect::Ready(third.root())]);
    }
}

#[test]
fn the_ledger_levels_off_under_a_steady_load_and_empties_when_that_stops() {
    let mut rig = Rig::new();
    let size = |rig: &Rig| postcard::to_stdvec(&rig.ledger).unwrap().len();
    let (empty_bytes, mut sizes) = (size(&rig), Vec::new());
    for day in 0..75 {
        for user in ["alice", "bob", "carol"].into_iter().filter(|_| day < 60) {
            (0..2).for_each(|it| _ = run(&mut rig, user, 2 * day + it, value(0)).unwrap());
        }
        archive(&mut rig, DAY * day);
        rig.apply(delete(id("bob", 2 * day)));
        expire(&mut rig, DAY * day);
        sizes.push(size(&rig));
    }
    // Counters take a few bytes more once they have grown.
    assert!(sizes[59] < sizes[30] * 21 / 20 && sizes[74] < empty_bytes + 16, "{sizes:?}");
}

fn pin(rig: &mut Rig, job: JobId, change: PinChange) {
    rig.apply(LedgerCommand::Pin { job, owner: "ada".into(), change });
}

#[test]
fn a_pin_keeps_one_job_of_a_segment_for_its_time_and_then_leaves_nothing_behind() {
    for is_archived in [true, false] {
        let mut rig = Rig::new();
        let jobs = [0, 1, 2].map(|number| run(&mut rig, "ada", number, value(7)).unwrap());
        pin(&mut rig, jobs[0], PinChange::Keep(Some(DAY * 90)));
        pin(&mut rig, jobs[0], PinChange::Keep(Some(DAY)));
        pin(&mut rig, jobs[1], PinChange::Keep(None));
        if is_archived {
            archive(&mut rig, Duration::ZERO);
        }
        rig.apply(delete(jobs[0]));
        let on_day = |rig: &mut Rig, day| {
            rig.lead_until(DAY * day);
            (0..2).for_each(|_| expire(rig, DAY * day));
            jobs.map(|job| (rig.ledger.has_job(job), rig.ledger.gone(job)))
        };
        let (kept, expired, unknown) =
            ((true, None), (false, Some(JobGone::Expired)), (false, None));
        assert_eq!(on_day(&mut rig, 0), [kept; 3]);
        assert_eq!(on_day(&mut rig, 8), [kept, kept, expired]);
        assert_eq!(on_day(&mut rig, 89), [kept, kept, unknown]);
        assert_eq!(on_day(&mut rig, 90), [expired, kept, unknown]);

        let number = |rig: &Rig| rig.ledger.pins().get(jobs[1], DAY).unwrap().number;
        let earlier = number(&rig);
        pin(&mut rig, jobs[1], PinChange::Keep(None));
        pin(&mut rig, jobs[1], PinChange::End(earlier));
        let latest = number(&rig);
        pin(&mut rig, jobs[1], PinChange::End(latest));
        assert_eq!(on_day(&mut rig, 91), [expired, expired, unknown]);
        assert_eq!(on_day(&mut rig, 99), [unknown; 3]);
        let archive = rig.ledger.archive();
        assert_eq!(archive.ids_from(JobId([0; 16])).count() + archive.segments(0..9).count(), 0);
    }
}

#[test]
fn an_outage_takes_only_seconds_from_a_timed_pin() {
    let mut rig = Rig::new();
    let job = run(&mut rig, "ada", 0, value(7)).unwrap();
    pin(&mut rig, job, PinChange::Keep(Some(DAY)));
    rig.ledger.advance_clock(DAY * 2, &mut Vec::new());
    expire(&mut rig, Duration::ZERO);
    let left = rig.ledger.pins().get(job, rig.ledger.led_time()).and_then(|it| it.left);
    assert_eq!(left, Some(DAY - Duration::from_secs(6)));
}
