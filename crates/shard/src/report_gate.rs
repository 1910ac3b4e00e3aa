//! Has the routine reports of packs share their commits.
//!
//! Both holders of each task's result report it, to any shard. So one shard's build would have every shard
//! commit for nearly every task. No task waits for such a report, so while they keep coming, they gather.

use std::{sync::Arc, time::Duration};

use kiln_catalog::Command;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const GATHER_FOR: Duration = Duration::from_millis(100);
/// A report of more copies is worth a commit of its own, and its sender may have more to send.
const FEW_COPIES: usize = 64;

/// When one shard's gate next opens, or last did.
#[derive(Clone, Default)]
pub(crate) struct ReportGate(Arc<Mutex<Option<Instant>>>);

impl ReportGate {
    /// Returns when `command` is to be proposed.
    pub(crate) async fn pass(&self, command: &Command) {
        let now = Instant::now();
        if let Some(opens) =
            is_routine(command).then(|| self.next_opening(now)).filter(|&it| it > now)
        {
            sleep_until(opens).await;
        }
    }

    fn next_opening(&self, now: Instant) -> Instant {
        let mut opens = self.0.lock();
        let next = opens.map_or(now, |it| if it >= now { it } else { now.max(it + GATHER_FOR) });
        *opens.insert(next)
    }
}

/// A client waits for the reports of its upload, and repair for those of damage.
fn is_routine(command: &Command) -> bool {
    let Command::Report { copies, .. } = command else { return false };
    copies.len() <= FEW_COPIES
        && copies.iter().all(|it| it.is_sound && !it.is_restored && !it.report.facts.is_upload)
}

#[test]
fn reports_that_keep_coming_pass_together_and_a_lone_one_does_not_wait() {
    let (gate, began) = (ReportGate::default(), Instant::now());
    let passes_ms =
        |at_ms| (gate.next_opening(began + Duration::from_millis(at_ms)) - began).as_millis();
    assert_eq!([0, 10, 90, 130, 400].map(passes_ms), [0, 100, 100, 200, 400]);
}
