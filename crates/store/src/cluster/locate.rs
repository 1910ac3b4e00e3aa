//! Finds a pack's holders, and an object's pack, and remembers them.

use std::{
    collections::{BTreeSet, HashMap},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, Shared, try_join_all},
    stream::FuturesUnordered,
};
use kiln_catalog::{Added, Location, Query};
use kiln_format::{Manifest, Recent};
use kiln_types::{Handle, Home, NodeRef, Object, PackId};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::{Cluster, facts};
use crate::{StoreError, error::Result, wire::Describe};

const MAX_HOLDERS: usize = 16;

type Lookup = Shared<BoxFuture<'static, Result<()>>>;

pub(super) struct Locations {
    holders: Mutex<Recent<PackId, Vec<NodeRef>>>,
    lookups: Mutex<HashMap<PackId, Lookup>>,
    /// Each object's pack, and until when its hold need not be renewed.
    roots: Mutex<Recent<Handle, (PackId, Instant)>>,
}

impl Default for Locations {
    fn default() -> Self {
        let (holders, roots) = (Recent::new(28_000).into(), Recent::new(3_500).into());
        Self { holders, lookups: Mutex::default(), roots }
    }
}

impl Cluster {
    /// Every node that has been heard of as a holder, latest first. Some may be one no longer.
    pub fn holders(&self, pack: PackId) -> Vec<NodeRef> {
        self.locations.holders.lock().get(&pack).cloned().unwrap_or_default()
    }

    /// Adds to what is known. Nothing is replaced, since a hint may be newer than the catalog.
    pub fn learn(&self, pack: PackId, holders: impl IntoIterator<Item = NodeRef>) {
        let mut all = self.locations.holders.lock();
        for holder in holders.into_iter().take(MAX_HOLDERS) {
            match all.get(&pack) {
                Some(known) if known.iter().any(|it| it.address == holder.address) => {}
                Some(known) => {
                    known.truncate(MAX_HOLDERS - 1);
                    known.insert(0, holder);
                }
                None => _ = all.insert(pack, vec![holder]),
            }
        }
    }

    /// Stops asking nodes that have said that they lack a pack. The catalog can name them again.
    pub(super) fn forget(&self, pack: PackId, lacking: &BTreeSet<SocketAddr>) {
        if let Some(known) = self.locations.holders.lock().get(&pack) {
            known.retain(|holder| !lacking.contains(&holder.address));
        }
    }

    pub fn learn_location(&self, location: &Location) -> PackId {
        self.learn(location.pack, location.holders.iter().map(|holder| holder.node));
        location.pack
    }

    /// An object whose root is in `pack`, with what hints there are.
    pub fn hinted(&self, handle: Handle, pack: PackId) -> Object {
        let mut holders = self.holders(pack);
        holders.truncate(3);
        Object { handle, home: Home::Pack { pack, holders } }
    }

    /// Asks the catalog for a pack's holders, once however many want them.
    pub fn look_up(self: &Arc<Self>, pack: PackId) -> Lookup {
        let start = || {
            let this = self.clone();
            let task = self.runtime.spawn(async move {
                let found = this.catalog.locate(pack).await;
                found.iter().flatten().for_each(|location| _ = this.learn_location(location));
                this.locations.lookups.lock().remove(&pack);
                found.map(drop)
            });
            task.map(|outcome| outcome?).boxed().shared()
        };
        self.locations.lookups.lock().entry(pack).or_insert_with(start).clone()
    }

    /// The packs that any shard gives for `query`.
    pub async fn search(&self, query: Query) -> Result<Vec<PackId>> {
        let found = self.catalog.search(query).try_concat().await?;
        Ok(found.iter().map(|location| self.learn_location(location)).collect())
    }

    /// The packs that the catalog says have the object's root, best last.
    pub async fn named(&self, handle: Handle) -> Result<Vec<PackId>> {
        let searches = [Query::Superseded(handle), Query::Named(handle)].map(|it| self.search(it));
        Ok(try_join_all(searches).await?.concat())
    }

    /// A pack that has the object's root, if that is known and still held.
    pub fn held_root(&self, handle: Handle) -> Option<PackId> {
        let &mut (pack, until) = self.locations.roots.lock().get(&handle)?;
        (Instant::now() < until).then_some(pack)
    }

    /// Finds a pack that has the object's root, and holds it.
    pub async fn hold_root(&self, handle: Handle) -> Result<Option<PackId>> {
        match self.hold_first(handle, Query::Named(handle)).await? {
            None => self.hold_first(handle, Query::Superseded(handle)).await,
            found => Ok(found),
        }
    }

    async fn hold_first(&self, handle: Handle, query: Query) -> Result<Option<PackId>> {
        let (mut answers, mut outcome) = (self.catalog.search(query), Ok(None));
        while let Some(answer) = answers.next().await {
            for location in answer.iter().flatten() {
                let (pack, asked) = (self.learn_location(location), Instant::now());
                let held = self.catalog.hold(vec![pack]).await?;
                if held.missing.is_empty() {
                    let until =
                        asked + (held.valid.unwrap_or_default() / 4).min(Duration::from_secs(60));
                    self.locations.roots.lock().insert(handle, (pack, until));
                    return Ok(Some(pack));
                }
            }
            outcome = answer.and(outcome);
        }
        outcome
    }

    /// Asks a pack's known holders for its manifest, and which of them vouch for their copies.
    /// Once `enough` have, it does not wait for more.
    pub async fn describe(&self, pack: PackId, enough: usize) -> Option<(Manifest, Vec<NodeRef>)> {
        let ask = |holder: NodeRef| async move { self.call(holder.address, &Describe(pack)).await };
        let mut replies: FuturesUnordered<_> = self.holders(pack).into_iter().map(ask).collect();
        let (mut manifest, mut vouchers) = (None, Vec::new());
        while vouchers.len() < enough {
            let limit =
                if vouchers.is_empty() { Duration::MAX } else { self.health.fetches.hedge_delay() };
            let Ok(Some(reply)) = timeout(limit, replies.next()).await else { break };
            let Ok(Some(reply)) = reply else { continue };
            let agrees = manifest.as_ref().is_none_or(|first| *first == reply.manifest);
            if agrees && reply.manifest.id == pack && reply.manifest.check().is_ok() {
                vouchers.extend(reply.voucher.filter(|voucher| !vouchers.contains(voucher)));
                manifest = Some(reply.manifest);
            }
        }
        Some((manifest?, vouchers))
    }

    /// Holds packs that the caller has hints for. Those so new that their holders have not yet
    /// reported them are added, which only a node may do. Returns the packs that could not be found.
    pub async fn hold_hinted(&self, packs: Vec<PackId>) -> Result<Vec<PackId>> {
        let mut unfound = Vec::new();
        for batch in self.catalog.hold(packs).await?.missing.chunks(256) {
            let describe =
                |&pack| async move { Ok::<_, StoreError>((pack, self.describe(pack, 1).await)) };
            let mut found = Vec::new();
            for (pack, described) in try_join_all(batch.iter().map(describe)).await? {
                match described {
                    Some((manifest, holders)) => {
                        found.push(Added { facts: facts(&manifest), holders, names: Vec::new() });
                    }
                    None => unfound.push(pack),
                }
            }
            unfound.extend(self.catalog.add(found).await?);
        }
        Ok(unfound)
    }
}
