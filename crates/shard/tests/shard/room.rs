//! Users' jobs that do not fit on the replicas' disks together wait for each other, and none fails.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use kiln_types::{Outcome, Stopped};
use kiln_worker::Attempt;
use tokio::time::sleep;

use crate::{
    node::{Node, join, payload, spawn, success},
    rig::Rig,
};

const CHILDREN: usize = 30;
const PART_BYTES: usize = 1 << 20;

fn guest(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    async move {
        if attempt.spec().entrypoint == "part" {
            return Ok(success(PART_BYTES));
        }
        attempt.sleep(Duration::from_secs(1)).await?;
        spawn(attempt, "part", payload(PART_BYTES), CHILDREN).await?;
        assert!(join(attempt, CHILDREN).await? == vec![success(PART_BYTES); CHILDREN]);
        attempt.sleep(Duration::from_secs(30)).await?;
        Ok(success(0))
    }
    .boxed()
}

#[tokio::test(start_paused = true)]
async fn jobs_that_together_are_larger_than_the_disk_all_succeed_and_stop_no_replica() {
    let rig = Rig::start().await;
    rig.disk.set_size(200 << 20);
    let _node = Node::start(&rig, guest).await;
    sleep(Duration::from_secs(3)).await;
    let (term, mut jobs) = (rig.term(), Vec::new());
    for (user, job) in ["ada", "bob", "eve", "mal"].into_iter().zip(1..) {
        jobs.push(rig.submit_as(user, job, "build").await);
    }
    for job in jobs {
        assert_eq!(rig.finish(job).await.outcome, success(0));
    }
    assert_eq!(rig.term(), term);
}
