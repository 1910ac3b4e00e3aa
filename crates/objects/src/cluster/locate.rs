//! Finds and caches the holders of each pack.

use std::{
    collections::{BTreeSet, HashMap},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared},
    stream::FuturesUnordered,
};
use kiln_catalog::{Location, PackReport};
use kiln_format::{Fingerprints, Hash, PackManifest, RecentMap};
use kiln_net::{Call, express::PerClass};
use kiln_types::{Handle, HoldEpoch, Home, NodeRef, Object, PackId};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::{Cluster, ReportedCopies};
use crate::{
    error::Result,
    wire::MAX_DIRECTIONS,
    wire::{Describe, Description, GetFingerprints},
};

const MAX_HOLDERS: usize = 16;
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(10);

type HolderLookup = Shared<BoxFuture<'static, Result<()>>>;

pub(super) struct Locations {
    holders: Mutex<RecentMap<PackId, Vec<NodeRef>>>,
    lookups: PerClass<Mutex<HashMap<PackId, HolderLookup>>>,
    /// Each object's pack, the epoch of its hold, and until when that need not be renewed.
    pub roots: Mutex<RecentMap<Handle, (PackId, HoldEpoch, Instant)>>,
}

impl Default for Locations {
    fn default() -> Self {
        let (holders, roots) = (RecentMap::new(28_000).into(), RecentMap::new(3_500).into());
        Self { holders, lookups: PerClass::default(), roots }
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
            let task = self.runtime().spawn(async move {
                let found = this.catalog.locate(pack).await;
                found.iter().flatten().for_each(|location| _ = this.learn_location(location));
                this.locations.lookups.current().lock().remove(&pack);
                found.map(drop)
            });
            task.map(|outcome| outcome?).boxed().shared()
        };
        self.locations.lookups.current().lock().entry(pack).or_insert_with(start).clone()
    }

    /// As far as this process has been told.
    pub fn is_up(&self, node: &NodeRef) -> bool {
        !self.health.is_down(node.address)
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
