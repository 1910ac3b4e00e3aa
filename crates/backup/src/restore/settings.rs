//! Restores names, revocations, quotas, shares and limits.

use std::{collections::BTreeSet, time::UNIX_EPOCH};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::{Client, Error};
use kiln_net::Principal;
use kiln_protocol::{
    ShardCall,
    backup::{Enrolment, ExportRegistry, RestoreName},
    settings::{ChangeSetting, SEATS_SHARD, Setting, UserShare},
    trust::{CopyRevocation, REGISTRY_SHARD},
};
use kiln_types::ShardId;

use crate::{
    Missing, MissingKind, listing,
    manifest::{Manifest, SavedShare},
};

const CALLS_AT_ONCE: usize = 64;
/// Leaves generations for later revocations, however wrong the clock is.
const MAX_FRESH: u64 = u32::MAX as u64 - (1 << 24);

/// Under another authority no old credential works, so the old nodes are of no interest, and a name that
/// the cluster knows is left as it is.
pub(super) async fn restore_names(
    client: &Client,
    manifest: &Manifest,
    is_same_authority: bool,
) -> Result<(), Error> {
    let known = client.leaders().call(&ExportRegistry).await?;
    let known = BTreeSet::from_iter(known.into_iter().map(|it| it.subject));
    let applies = |Enrolment { subject, .. }: &Enrolment| {
        is_same_authority || matches!(subject, Principal::Person(_)) && !known.contains(subject)
    };
    let (revoked, others): (Vec<_>, _) = manifest
        .names
        .iter()
        .map(Enrolment::from)
        .filter(applies)
        .partition(|it| it.generation > 0);
    // The lost cluster may have gone on to later generations than the backup has. It counted them in
    // ones, from 0 or from the time of its own restore, so it is far behind the clock.
    let fresh_generation = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().min(MAX_FRESH) as u32;
    let restore = |enrolment| RestoreName { enrolment, fresh_generation };
    call_all(client, revoked.into_iter().chain(others).map(restore)).await?;
    let names = client.leaders().call(&ExportRegistry).await?;
    let copies = names.into_iter().filter(|it| it.generation > 0).flat_map(|name| {
        let shards =
            ShardId::all(client.leaders().shard_count()).filter(|&it| it != REGISTRY_SHARD);
        let Enrolment { subject, generation, .. } = name;
        shards.map(move |shard| CopyRevocation { shard, subject: subject.clone(), generation })
    });
    call_all(client, copies).await.map(drop)
}

/// Returns the settings that the cluster has no room for.
pub(super) async fn restore_settings(
    client: &Client,
    manifest: &Manifest,
) -> crate::Result<Vec<Missing>> {
    let (authority, origin) = listing::identify(client).await?;
    // The backup's own cluster has had all of these, and unless it has lost commits, has nothing older.
    let was_forced =
        listing::forcings(client).await?.first() > manifest.forcings.first().or(Some(&0));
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

async fn call_all<C: ShardCall>(
    client: &Client,
    calls: impl Iterator<Item = C>,
) -> Result<Vec<C::Answer>, Error> {
    let call = |it: C| async move { client.leaders().call(&it).await };
    Ok(stream::iter(calls).map(call).buffered(CALLS_AT_ONCE).try_collect().await?)
}
