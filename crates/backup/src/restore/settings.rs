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

use crate::manifest::{Manifest, SavedShare};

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

pub(super) async fn restore_settings(client: &Client, manifest: &Manifest) -> Result<(), Error> {
    let accounts = client.store().usage().await?.into_iter();
    let with_quotas = BTreeSet::from_iter(accounts.filter(|it| !it.is_default).map(|it| it.user));
    // Each change of a quota outdates any other that is under way.
    for (user, &quota_bytes) in manifest.quotas.iter().filter(|it| !with_quotas.contains(&**it.0)) {
        client.store().set_quota(user, Some(quota_bytes)).await?;
    }
    // Any change that an operator has made has a later version.
    let change = |shard, setting| ChangeSetting { shard, setting, version: 0 };
    let limits =
        manifest.limits.iter().map(|(name, &seats)| Setting::Limit { name: name.clone(), seats });
    // A share that the nodes' configuration gives must stay one that it can change.
    let in_force = client.settings().await?.shares;
    let shares = manifest.shares.iter().filter_map(|(user, &SavedShare { weight, priority })| {
        let share = UserShare { weight, priority };
        (in_force.get(user) != Some(&share))
            .then(|| Setting::Share { user: user.clone(), share: Some(share) })
    });
    // Shard 0 comes last, so that an interrupted restore does not take a share for done.
    let others = shares.clone().flat_map(|share| {
        let shards = ShardId::all(client.leaders().shard_count()).filter(|&it| it != SEATS_SHARD);
        shards.map(move |shard| change(shard, share.clone()))
    });
    call_all(client, others).await?;
    let had_room = call_all(client, shares.chain(limits).map(|it| change(SEATS_SHARD, it))).await?;
    if had_room.contains(&false) { Err(Error::TooManySettings) } else { Ok(()) }
}

async fn call_all<C: ShardCall>(
    client: &Client,
    calls: impl Iterator<Item = C>,
) -> Result<Vec<C::Answer>, Error> {
    let call = |it: C| async move { client.leaders().call(&it).await };
    Ok(stream::iter(calls).map(call).buffer_unordered(CALLS_AT_ONCE).try_collect().await?)
}
