//! Storage quotas hold on nodes that cannot reach shard 0, which keeps the accounts.

use anyhow::{Result, ensure};
use futures::future::join_all;

use super::{PAIR, Scenario, WORKERS, with_pair};
use crate::{
    history::History,
    load::quota::{QUOTA_BYTES, store},
    record::{Kind, now_s},
    trial::{Trial, sleep_until, within_patience},
};

const USER: &str = "thrifty";
/// The results of this many jobs fill the quota.
const FITTING_JOBS: usize = 4;
/// About half of these hash to shard 1, and so run during the cut.
const FURTHER_JOBS: usize = 32;
const CUT_S: f64 = 5.0;

pub fn all() -> Vec<Scenario> {
    let name = "a_quota_holds_on_nodes_that_are_cut_off_from_shard_0";
    vec![Scenario::new(name, with_pair(WORKERS), cut_off).needs(&["writes refused by a quota"])]
}

/// A user fills their quota, and then runs more jobs on two nodes that reach only shard 1.
async fn cut_off(trial: &mut Trial) -> Result<()> {
    let (caller, cluster) = (&trial.load.caller, &trial.cluster);
    ensure!(caller.client.store().set_quota(USER, Some(QUOTA_BYTES)).await?);
    for _ in 0..FITTING_JOBS {
        store(caller, USER, Some(PAIR)).await;
    }
    let replicas = Vec::from_iter(cluster.replicas(0).await?.into_iter().map(|it| it.0));
    let cut = cluster.sever(Kind::CutFromLedger, &WORKERS, &replicas);
    let heal = async {
        let have_run = |history: &History| {
            let attempts = history.attempts.iter().filter(|it| it.entrypoint == "stored");
            (attempts.count() >= FITTING_JOBS + 2).then_some(())
        };
        trial.until("jobs to run during the cut", have_run).await?;
        sleep_until(now_s() + CUT_S).await;
        cluster.heal(cut).await
    };
    let jobs = join_all((0..FURTHER_JOBS).map(|_| store(caller, USER, Some(PAIR))));
    tokio::try_join!(within_patience("the jobs to end", jobs), heal).map(drop)
}
