//! Faults after which an old request, or an old belief, meets a cluster that has moved on.

use anyhow::Result;

use super::{Scenario, WORKERS, with_pair};
use crate::{
    cluster::LONG_PAUSE_S,
    load::{Users, pinner},
    record::{Kind, now_s},
    trial::{Trial, sleep_until},
};

const LATE_ROUNDS: usize = 4;
/// Longer than a lease.
const CUT_S: f64 = 10.5;
const CALM_S: f64 = 2.0;

pub fn all() -> Vec<Scenario> {
    let (shape, busy) = (|| with_pair(WORKERS), &["pins compared", "jobs that succeeded"]);
    vec![
        Scenario::new("a_pause_of_several_holds_loses_nothing", shape(), long_pauses).needs(busy),
        Scenario::new("one_cut_link_loses_nothing", shape(), cut_links).needs(busy),
        Scenario::new("a_late_request_undoes_no_later_pin_or_unpin", shape(), late_requests)
            .needs(&["pins compared after an unanswered request"]),
    ]
}

async fn add_pinners(trial: &mut Trial) -> Result<()> {
    trial.load.add_users(0, Users { pins: true, ..Users::default() }).await?;
    sleep_until(now_s() + CALM_S).await;
    Ok(())
}

/// Shard 0's leader, which collects garbage, and then a node that only runs tasks and stores results.
async fn long_pauses(trial: &mut Trial) -> Result<()> {
    trial.load.mix(0, 2, false).await?;
    add_pinners(trial).await?;
    for node in [trial.cluster.leader(0).await?, WORKERS[0]] {
        let pause = trial.cluster.inflict(Kind::Pause, node).await?;
        sleep_until(pause.from_s + LONG_PAUSE_S).await;
        trial.cluster.heal(pause).await?;
        trial.cluster.until_well().await?;
        sleep_until(now_s() + CALM_S).await;
    }
    Ok(())
}

/// Between the two shards' leaders, and then between a leader and a node that has no replica.
async fn cut_links(trial: &mut Trial) -> Result<()> {
    trial.load.mix(0, 2, false).await?;
    add_pinners(trial).await?;
    for node in [trial.cluster.leader(1).await?, WORKERS[0]] {
        let cut = trial.cluster.inflict(Kind::CutLink, node).await?;
        sleep_until(cut.from_s + CUT_S).await;
        trial.cluster.heal(cut).await?;
        trial.cluster.until_well().await?;
        sleep_until(now_s() + CALM_S).await;
    }
    Ok(())
}

/// Each round is long enough for users to give up, and to have the opposite confirmed.
async fn late_requests(trial: &mut Trial) -> Result<()> {
    add_pinners(trial).await?;
    for _ in 0..LATE_ROUNDS {
        let stall = trial.cluster.inflict(Kind::LateRequests, 0).await?;
        sleep_until(stall.from_s + pinner::GIVES_UP_AFTER.as_secs_f64() + CALM_S).await;
        trial.cluster.heal(stall).await?;
        sleep_until(now_s() + CALM_S).await;
    }
    Ok(())
}
