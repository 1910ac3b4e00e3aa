//! A parent asks the leader again for outcomes that it had no room to keep.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::Instant;

use crate::{
    node::{Guest, Node, join, payload, spawn, success},
    rig::Rig,
};

const SIBLING_TAKES: Duration = Duration::from_millis(200);

#[tokio::test(start_paused = true)]
async fn a_parent_that_recalls_outcomes_waits_behind_none_of_its_queued_children() {
    let guest: Guest = |attempt| {
        async move {
            match attempt.spec().entrypoint.as_str() {
                "parent" => {
                    let reports = spawn(attempt, "report", payload(0), 20).await?;
                    join(attempt, reports.len()).await?;
                    spawn(attempt, "sibling", payload(0), 100).await?;
                    attempt.sleep(Duration::from_millis(50)).await?;
                    let began = Instant::now();
                    for report in reports {
                        assert_eq!(attempt.outcome(report).await?, Some(success(2_000)));
                    }
                    return Ok(success(usize::from(began.elapsed() >= SIBLING_TAKES)));
                }
                "sibling" => attempt.sleep(SIBLING_TAKES).await?,
                _ => {}
            }
            Ok(success(2_000))
        }
        .boxed()
    };
    let rig = Rig::start().await;
    let _node = Node::with_slots(&rig, guest, 1).await;
    let ended = rig.finish(rig.submit(1, "parent").await).await;
    assert_eq!(ended.outcome, success(0), "it waited for a sibling");
}
