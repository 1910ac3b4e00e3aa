//! The operator's one duty: to force a shard that has restarted beside a lost replica, and says so.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use kiln_client::{Client, Settings};
use kiln_consensus::status_at;
use tokio::time::{sleep, timeout};

use super::{Cluster, name};

const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Cluster {
    /// Runs `work`, and meanwhile forces each shard that cannot restart without the replica that
    /// `bad_disk` has lost. It accepts no loss, and forces nothing for any other reason.
    pub async fn forcing_beside<T>(
        &self,
        bad_disk: usize,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let client = Client::connect(Settings::read(&self.folder(), None)?).await?;
        let watch = async {
            let mut was_stuck = vec![false; self.shards.into()];
            loop {
                sleep(LOOK_EVERY).await;
                let ask = async |node| {
                    let status = status_at(client.leaders().network(), self.address(node));
                    let replicas = timeout(LOOK_EVERY, status).await.ok()?.ok()?;
                    Some(replicas.into_iter().map(move |it| (node, it)))
                };
                let answers = join_all((0..self.len()).filter(|&it| it != bad_disk).map(ask)).await;
                let replicas = Vec::from_iter(answers.into_iter().flatten().flatten());
                for (shard, was_stuck) in (0..).zip(&mut was_stuck) {
                    let own = replicas.iter().filter(|it| it.1.shard.0 == shard);
                    let is_stuck = own.clone().any(|it| it.1.misses_lost_replica());
                    if std::mem::replace(was_stuck, is_stuck) && is_stuck {
                        let (shard, nodes) = (shard.to_string(), own.map(|it| name(it.0)));
                        let nodes = Vec::from_iter(nodes);
                        let mut command = vec!["cluster", "force-recover", "--shard", &shard];
                        command.extend(nodes.iter().map(String::as_str));
                        // Another fault may get it refused, and it is then tried again.
                        _ = self.command(&command).await;
                    }
                }
            }
        };
        tokio::select! {
            outcome = work => outcome,
            never = watch => never,
        }
    }
}
