//! Changing users' shares, limits and jobs' priorities while the cluster runs.

use futures::future::try_join_all;
use kiln_protocol::settings::{
    ChangeSetting, GetSettings, SEATS_SHARD, SetPriority, Setting, Settings,
};
use kiln_types::{JobId, Priority, ShardId};

use crate::{Client, Error};

impl Client {
    /// The limits, and the shares that this client may see.
    pub async fn settings(&self) -> Result<Settings, Error> {
        Ok(self.leaders().call(&GetSettings { shard: SEATS_SHARD }).await?)
    }

    /// For operators. If this fails, some shards may have a user's new share, and it is safe to repeat.
    pub async fn change_setting(&self, setting: Setting) -> Result<(), Error> {
        let (leaders, setting) = (self.leaders(), &setting);
        let shards = Vec::from_iter(match setting {
            Setting::Share { .. } => ShardId::all(leaders.shard_count()),
            Setting::Limit { .. } => ShardId::all(SEATS_SHARD.0 + 1),
        });
        let read = |&shard| async move { leaders.call(&GetSettings { shard }).await };
        let versions =
            try_join_all(shards.iter().map(read)).await?.into_iter().map(|it| it.version);
        let version = versions.max().unwrap_or(0).saturating_add(1);
        let change = |&shard| async move {
            leaders.call(&ChangeSetting { shard, setting: setting.clone(), version }).await
        };
        let had_room = try_join_all(shards.iter().map(change)).await?;
        if had_room.contains(&false) { Err(Error::TooManySettings) } else { Ok(()) }
    }

    /// Changes a live job's rank among its user's jobs.
    pub async fn set_priority(&self, job: JobId, priority: Priority) -> Result<(), Error> {
        let answer = self.leaders().call(&SetPriority { job, priority }).await?;
        let was_live = answer.map_err(|refusal| Error::of_lookup(refusal, job.root()))?;
        if was_live { Ok(()) } else { Err(Error::JobHasEnded(job)) }
    }
}
