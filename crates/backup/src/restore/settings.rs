//! Restores quotas, shares and limits.

use kiln_client::{Client, Error};
use kiln_protocol::settings::{ChangeSetting, SEATS_SHARD, Setting, UserShare};
use kiln_types::ShardId;

use crate::{
    Missing, MissingKind,
    listing::{self, call_all},
    manifest::{Manifest, SavedShare},
};

/// Returns the settings that the cluster has no room for.
pub(super) async fn restore_settings(
    client: &Client,
    manifest: &Manifest,
) -> crate::Result<Vec<Missing>> {
    let (authority, origin) = listing::identify(client).await?;
    // The backup's own cluster has had all of these, and unless it has lost commits, has nothing older.
    let was_forced =
        manifest.cut_back_since(&listing::histories(client).await?).contains(&ShardId(0));
    if (authority, origin) == (manifest.authority, manifest.origin) && !was_forced {
        return Ok(Vec::new());
    }
    for (user, &quota_bytes) in &manifest.quotas {
        client.store().restore_quota(user, quota_bytes).await?;
    }
    // Any change that an operator has made has a later version.
    let change = |shard, setting| ChangeSetting { shard, setting, version: 0 };
    let limits =
        manifest.limits.iter().map(|(name, &seats)| Setting::Limit { name: name.clone(), seats });
    // A share that the nodes' configuration gives must stay one that it can change.
    let in_force = client.settings().await?.shares;
    let shares = manifest.shares.iter().filter_map(
        |(user, &SavedShare { weight, priority, is_configured })| {
            let share = UserShare { weight, priority };
            let is_settled = match in_force.get(user) {
                Some(present) => is_configured || *present == share,
                None => is_configured && authority == manifest.authority,
            };
            (!is_settled).then(|| Setting::Share { user: user.clone(), share: Some(share) })
        },
    );
    // Shard 0 comes last, so that an interrupted restore does not take a share for done.
    let others = shares.clone().flat_map(|share| {
        let shards = ShardId::all(client.leaders().shard_count()).filter(|&it| it != SEATS_SHARD);
        shards.map(move |shard| change(shard, share.clone()))
    });
    call_all(client, others).await?;
    let all = Vec::from_iter(shares.chain(limits));
    let had_room = call_all(client, all.iter().map(|it| change(SEATS_SHARD, it.clone()))).await?;
    let reason = Error::TooManySettings.to_string();
    let missing = all.iter().zip(had_room).filter(|it| !it.1).map(|(setting, _)| match setting {
        Setting::Share { user, .. } => {
            Missing::new(MissingKind::Setting, "share", user, "", &reason)
        }
        Setting::Limit { name, .. } => {
            Missing::new(MissingKind::Setting, "limit", "", name, &reason)
        }
    });
    Ok(missing.collect())
}
