//! Finds and caches the holders of each pack, and the pack that has each object's root.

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
use kiln_catalog::{Location, PackPart, PackReport, Query};
use kiln_format::{Fingerprints, Hash, PackManifest, RecentMap};
use kiln_net::Call;
use kiln_types::{Handle, HoldEpoch, Home, NodeRef, Object, PackId};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::{Cluster, ReportedCopies};
use crate::{
    StoreError,
    error::Result,
    wire::MAX_DIRECTIONS,
    wire::{Describe, Description, GetFingerprints},
};

const MAX_HOLDERS: usize = 16;
const MAX_LOOKUPS: usize = 8;
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(10);

type HolderLookup = Shared<BoxFuture<'static, Result<()>>>;

pub(super) struct Locations {
    holders: Mutex<RecentMap<PackId, Vec<NodeRef>>>,
    lookups: Mutex<HashMap<PackId, HolderLookup>>,
    /// Each object's pack, the epoch of its hold, and until when that need not be renewed.
    roots: Mutex<RecentMap<Handle, (PackId, HoldEpoch, Instant)>>,
}

impl Default for Locations {
    fn default() -> Self {
        let (holders, roots) = (RecentMap::new(28_000).into(), RecentMap::new(3_500).into());
        Self { holders, lookups: Mutex::default(), roots }
    }
}

impl Cluster {
    /// Every node that is known to have held the pack, latest first. Some may no longer hold it.
    pub fn holders(&self, pack: PackId) -> Vec<NodeRef> {
        self.locations.holders.lock().get(&pack).cloned().unwrap_or_default()
    }

    /// Adds to what is known. Nothing is replaced, since a hint may be newer than the catalog.
    pub fn learn(&self, pack: PackId, holders: impl IntoIterator<Item = NodeRef>) {
        let mut all = self.locations.holders.lock();
        let mut holders = holders.into_iter().take(MAX_HOLDERS).peekable();
        let known = match all.get(&pack) {
            Some(known) => known,
            None if holders.peek().is_none() => return,
            None => all.insert(pack, Vec::new()),
        };
        for holder in holders {
            if known.iter().all(|it| (it.id, it.address) != (holder.id, holder.address)) {
                known.truncate(MAX_HOLDERS - 1);
                known.insert(0, holder);
            }
        }
    }

    /// Adds a peer's location hints for the children of a Merkle node.
    pub fn learn_directions(&self, directions: Vec<(PackId, Vec<NodeRef>)>) {
        for (pack, holders) in directions.into_iter().take(MAX_DIRECTIONS) {
            self.learn(pack, holders);
        }
    }

    /// Stops asking nodes that have said that they lack a pack. The catalog can name them again.
    pub(super) fn forget(&self, pack: PackId, lacking: &BTreeSet<SocketAddr>) {
        if let Some(known) = self.locations.holders.lock().get(&pack) {
            known.retain(|holder| !lacking.contains(&holder.address));
        }
    }

    /// Adds the catalog's holders to what is known, and returns the pack.
    pub fn learn_location(&self, location: &Location) -> PackId {
        self.learn(location.pack, location.holders.iter().map(|holder| holder.node));
        location.pack
    }

    /// Builds an object whose root is in `pack`, with up to three known holders as hints.
    pub fn hinted(&self, handle: Handle, pack: PackId) -> Object {
        let mut holders = self.holders(pack);
        holders.truncate(3);
        Object { handle, home: Home::Pack { pack, holders } }
    }

    /// Asks the catalog for a pack's holders. Concurrent callers share one query.
    pub fn look_up(self: &Arc<Self>, pack: PackId) -> HolderLookup {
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

    /// A pack that has the object's root, if that is known, and has been held since the latest epoch
    /// opened.
    pub fn held_root(&self, handle: Handle) -> Option<PackId> {
        let &mut (pack, epoch, until) = self.locations.roots.lock().get(&handle)?;
        let is_held = Instant::now() < until && epoch == self.epoch();
        (is_held && self.holders(pack).iter().any(|it| self.is_up(it))).then_some(pack)
    }

    /// As far as this process has been told.
    pub fn is_up(&self, node: &NodeRef) -> bool {
        !self.health.is_down(node.address)
    }

    /// Finds a pack that has the object's root, and holds it at `user`'s expense. A copy none of
    /// whose holders `is_up` is only a last resort.
    pub async fn hold_root(
        &self,
        user: Option<&str>,
        handle: Handle,
        is_up: impl Fn(&NodeRef) -> bool,
    ) -> Result<Option<PackId>> {
        // A shard lists only a few copies. If those all go before they can be held, it may have more.
        for _ in 0..MAX_LOOKUPS {
            let mut has_listed_any = false;
            let found = self.hold_listed(user, handle, &is_up, &mut has_listed_any).await?;
            if found.is_some() || !has_listed_any {
                return Ok(found);
            }
        }
        Err(StoreError::Unavailable(format!("copies of {handle} are being collected")))
    }

    async fn hold_listed(
        &self,
        user: Option<&str>,
        handle: Handle,
        is_up: &impl Fn(&NodeRef) -> bool,
        has_listed_any: &mut bool,
    ) -> Result<Option<PackId>> {
        let mut last_resorts = Vec::new();
        for query in [Query::Named(handle), Query::Superseded(handle)] {
            let (mut answers, mut outcome) = (self.catalog.search(query), Ok(()));
            while let Some(answer) = answers.next().await {
                for location in answer.iter().flatten() {
                    let pack = self.learn_location(location);
                    *has_listed_any = true;
                    if !location.holders.iter().any(|it| is_up(&it.node)) {
                        last_resorts.push(pack);
                    } else if self.hold_name(user, handle, pack).await? {
                        return Ok(Some(pack));
                    }
                }
                outcome = answer.and(outcome);
            }
            outcome?;
        }
        for pack in last_resorts {
            if self.hold_name(user, handle, pack).await? {
                return Ok(Some(pack));
            }
        }
        Ok(None)
    }

    /// Returns false if the pack no longer has that name.
    async fn hold_name(&self, user: Option<&str>, handle: Handle, pack: PackId) -> Result<bool> {
        let (epoch, asked) = (self.epoch(), Instant::now());
        let held = self.catalog.hold_parts(user, vec![(pack, PackPart::Name(handle))]).await?;
        if held.missing.is_empty() {
            let until = asked + (held.valid.unwrap_or_default() / 4).min(Duration::from_secs(60));
            self.locations.roots.lock().insert(handle, (pack, epoch, until));
        }
        Ok(held.missing.is_empty())
    }

    /// Fetches the manifest of a pack from the first known holder that has a sound copy, or else
    /// from any, among those that `fit`. Only nodes may ask.
    pub async fn manifest(
        &self,
        pack: PackId,
        fit: impl Fn(&PackManifest) -> bool,
    ) -> Option<PackManifest> {
        let digest = |it: &PackManifest| {
            (it.id == pack && it.check().is_ok() && fit(it)).then(|| it.digest())
        };
        Some(self.describe(pack, &Describe(pack), digest, 1).await?.0)
    }

    /// Fetches the fingerprints of a pack that has `known_record`. Also returns the holders whose
    /// copies are sound.
    pub async fn fingerprints(
        &self,
        pack: PackId,
        known_record: Hash,
        enough: usize,
    ) -> Option<(Fingerprints, Vec<NodeRef>)> {
        let digest = |it: &Fingerprints| (it.pack == pack).then_some(it.digest);
        self.describe(pack, &GetFingerprints { pack, known_record }, digest, enough).await
    }

    /// Asks a pack's known holders what is in it, until `enough` of them have reported a sound
    /// copy. An answer is used only if it has a `digest`, and the same one as the first answer.
    async fn describe<T>(
        &self,
        pack: PackId,
        request: &impl Call<Reply = Option<Description<T>>>,
        digest: impl Fn(&T) -> Option<[u8; 16]>,
        enough: usize,
    ) -> Option<(T, Vec<NodeRef>)> {
        let ask = |holder: NodeRef| self.call(holder.address, request);
        let mut replies: FuturesUnordered<_> = self.holders(pack).into_iter().map(ask).collect();
        let (mut contents, mut agreed, mut sound_holders) = (None, None, Vec::new());
        while sound_holders.len() < enough {
            let limit = if sound_holders.is_empty() {
                Duration::MAX
            } else {
                self.health.fetches.hedge_delay()
            };
            let Ok(Some(reply)) = timeout(limit, replies.next()).await else { break };
            let Ok(Some(reply)) = reply else { continue };
            if digest(&reply.contents).is_some_and(|digest| *agreed.get_or_insert(digest) == digest)
            {
                sound_holders.extend(
                    reply.sound_holder.filter(|sound_holder| !sound_holders.contains(sound_holder)),
                );
                contents = Some(reply.contents);
            }
        }
        Some((contents?, sound_holders))
    }

    /// Holds packs that the caller has hints for. Any that are too new for their holders to have
    /// reported them are added to the catalog, which only a node may do. Returns the packs that
    /// could not be found.
    pub async fn hold_hinted(&self, packs: Vec<PackId>) -> Result<Vec<PackId>> {
        let unreported = self.catalog.hold(packs).await?.missing;
        let (mut found, mut unfound) = (Vec::new(), Vec::new());
        let has_one = |copies: &ReportedCopies| !copies.sound.is_empty();
        for (pack, copies) in self.count_copies(&unreported, HOLDERS_TIMEOUT, has_one).await {
            match (copies.holders(), copies.facts) {
                (holders, Some(facts)) => found.push(PackReport::unnamed(facts, holders)),
                (_, None) => unfound.push(pack),
            }
        }
        unfound.extend(self.catalog.add(found).await?.missing);
        Ok(unfound)
    }
}
