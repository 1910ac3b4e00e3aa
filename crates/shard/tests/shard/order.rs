//! Which of a job's waiting tasks a leader starts first.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use kiln_protocol::events::Spawn;
use kiln_types::{Hint, Outcome, Stopped};
use kiln_worker::Attempt;

use crate::{
    node::{Node, join, next_child, payload, spawn, success},
    rig::{Rig, spec},
};

const SECOND: Duration = Duration::from_secs(1);

fn guest(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    async move {
        if attempt.spec().entrypoint != "root" {
            return attempt.sleep(SECOND).await.map(|()| success(0));
        }
        spawn(attempt, "short", payload(0), 10).await?;
        let (spec, path) = (Arc::new(spec("long")), (30 * SECOND).into());
        let child = next_child(attempt, &spec).await?;
        attempt
            .spawn(Spawn { hint: Hint { path, ..Hint::default() }, ..Spawn::of(child, spec) })?;
        join(attempt, 11).await.map(|_| success(0))
    }
    .boxed()
}

#[tokio::test(start_paused = true)]
async fn the_longest_path_starts_first_though_it_was_spawned_last() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 1).await;
    rig.finish(rig.submit(1, "root").await).await;
    let long = node.runs("long")[0].started;
    assert!(node.runs("short").iter().filter(|run| run.started < long).count() <= 1);
}
