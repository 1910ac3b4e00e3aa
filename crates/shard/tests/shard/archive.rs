//! Archived jobs are listed, and keep their objects, however the pages fall.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kiln_protocol::{Delete, LiveObjects, watch::ListJobs};
use kiln_types::{Handle, JobId, Object, ObjectKind, Outcome, Payload, RootTags};
use tokio::time::{advance, sleep};

use crate::rig::{Rig, SHARD, submit};

/// Far more than fit on a page, once there are a hundred jobs.
const OBJECTS_PER_JOB: u64 = 300;

fn hash(job: u8) -> [u8; 32] {
    std::array::from_fn(|at| if at == 0 { job } else { 0 })
}

fn objects(job: u8, kind: ObjectKind) -> Vec<Object> {
    (0..OBJECTS_PER_JOB)
        .map(|len_bytes| Handle { kind, len_bytes, hash: hash(job) }.into())
        .collect()
}

/// Runs jobs that are given trees and return blobs. The first 120 share a segment, and each later one has
/// its own.
async fn archive_jobs(rig: &Rig) -> Vec<JobId> {
    let (mut worker, mut jobs) = (rig.worker().await, Vec::new());
    for job in 0..200 {
        worker.offer_slots(1_000);
        let mut call = submit(job, "root");
        call.args.objects = objects(job, ObjectKind::Tree);
        jobs.push(rig.call(&call).await.unwrap());
        let result = Payload { objects: objects(job, ObjectKind::Blob), ..Payload::default() };
        worker.run_next(Outcome::Succeeded(Arc::new(result))).await;
        if job >= 120 {
            worker.stay_up(Duration::from_secs(61)).await;
        }
    }
    jobs
}

/// How many distinct objects the collector is told are needed, and how many are spare.
async fn live_object_counts(rig: &Rig) -> [u64; 2] {
    let (mut call, mut found) = (
        LiveObjects { shard: SHARD, from: None, takes_leftovers: false },
        [(); 2].map(|()| BTreeSet::new()),
    );
    loop {
        let page = rig.peer.call(&call).await.unwrap();
        assert_eq!(page.lost, None);
        let needed = page.objects.iter().flat_map(|(_, objects)| objects).map(|it| it.handle);
        // The others are segments.
        found[0].extend(needed.filter(|handle| handle.len_bytes < OBJECTS_PER_JOB));
        found[1]
            .extend(page.spare.iter().map(|it| it.handle).filter(|it| it.kind == ObjectKind::Tree));
        call.from = page.next;
        if call.from.is_none() {
            return found.map(|handles| handles.len() as u64);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_archived_job_is_listed_once_and_keeps_its_objects_unless_it_was_deleted() {
    let rig = Rig::start().await;
    let mut jobs = archive_jobs(&rig).await;
    for place in [150, 70] {
        rig.call(&Delete { job: jobs.remove(place) }).await;
    }
    let (mut call, mut listed) = (ListJobs { shard: SHARD, user: None, from: None }, Vec::new());
    loop {
        let page = rig.call(&call).await;
        listed.extend(page.jobs.iter().map(|job| job.id));
        call.from = page.next;
        if call.from.is_none() {
            break;
        }
    }
    listed.reverse();
    assert_eq!(listed, jobs);

    let object_count = 198 * OBJECTS_PER_JOB;
    assert_eq!(live_object_counts(&rig).await, [object_count; 2]);
    for (days, expected) in [(6, [object_count, 0]), (1, [0, 0])] {
        advance(Duration::from_secs(days * 24 * 3600)).await;
        sleep(Duration::from_secs(70)).await;
        assert_eq!(live_object_counts(&rig).await, expected);
    }
}

/// The lost jobs' count, and the tags of what they need and of what is spare, from all pages.
async fn lost_jobs(rig: &Rig) -> (u64, Vec<RootTags>, Vec<RootTags>) {
    let (mut call, mut all) =
        (LiveObjects { shard: SHARD, from: None, takes_leftovers: false }, Vec::new());
    loop {
        let page = rig.peer.call(&call).await.unwrap();
        all.extend(page.lost);
        call.from = page.next;
        if call.from.is_none() {
            let needed = all.iter().flat_map(|it| it.needed.clone()).collect();
            let spare = all.iter().flat_map(|it| it.spare.clone()).collect();
            return (all.iter().map(|it| it.job_count).sum(), needed, spare);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_segment_keeps_its_objects_and_says_so_until_an_operator_deletes_its_jobs() {
    let rig = Rig::start().await;
    let jobs = archive_jobs(&rig).await;
    sleep(Duration::from_secs(70)).await;
    rig.blobs.lose_latest(2);
    // A job's module is spare, like its arguments.
    let tags = |job| {
        let spare =
            [objects(job, ObjectKind::Tree), vec![submit(job, "root").module.into()]].concat();
        (RootTags::of(objects(job, ObjectKind::Blob).iter()), RootTags::of(spare.iter()))
    };
    let (needed, spare) = [198, 199].map(tags).into_iter().unzip();
    assert_eq!(lost_jobs(&rig).await, (2, needed, spare));
    for &job in &jobs[198..] {
        rig.peer.call(&Delete { job }).await.unwrap();
    }
    assert_eq!(live_object_counts(&rig).await, [198 * OBJECTS_PER_JOB; 2]);
    rig.blobs.strand();
    assert!(lost_jobs(&rig).await.0 >= 198, "it does not wait for holders that are down");
}
