//! A user whose jobs each begin with a guest that fills nearly 4 GiB. Those are otherwise jobs like
//! any other, so every promise is checked for them.

use std::time::Duration;

use kiln_audit_plan::{Plan, Work};
use kiln_client::JobRequest;
use rand::{Rng, rngs::StdRng};
use tokio::{sync::watch, time::sleep};

use super::Caller;

/// Filling the memory keeps a core busy, so the jobs do not follow each other at once.
const PAUSE: Duration = Duration::from_secs(2);

pub async fn run(caller: Caller, mut rng: StdRng, stopping: watch::Receiver<bool>) {
    while !*stopping.borrow() {
        let plan = Plan {
            depth: 1,
            width: 2,
            work: Work::Read,
            parent_ms: rng.random_range(0..3_000),
            // Large enough to be allocated at the top of the memory, where addresses pass 2³¹.
            output_bytes: 300_000,
            ..Plan::default()
        };
        let job = caller.job("large_step", &("top", plan, &caller.input));
        let top = caller.submit(&JobRequest { user: Some("giant".into()), ..job }, false).await;
        if rng.random_ratio(1, 3) {
            sleep(Duration::from_millis(rng.random_range(0..4_000))).await;
            caller.cancel(top).await;
        }
        if let Some(report) = caller.join(top).await {
            caller.read_all(&report).await;
        }
        sleep(PAUSE).await;
    }
}
