//! Checks that an object from outside is all there.
//!
//! Links lie outside a node's hash, so anyone can store a true root with false links. If such a copy
//! were ever given the object's name, it would hide the true one and let it be collected. So each
//! link is followed first, by a holder of the pack that it leads into. No chunk is read: a holder
//! verified them all as they came.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    hash::{BuildHasher, RandomState},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_catalog::{Census, Scanned};
use kiln_format::{Link, Linked, Manifest, RecordKind};
use kiln_types::{Home, Object, PackId};
use tokio::time::timeout;

use super::{Node, Store};
use crate::{
    StoreError,
    error::Result,
    read::inline_bytes,
    wire::{Flaw, Follow},
};

const LINKS_PER_STEP: usize = 4096;
const LINKS_PER_CALL: usize = 256;
const CALLS_AT_ONCE: usize = 32;
const HOLDER_TIMEOUT: Duration = Duration::from_secs(3);

/// A holder reads at most this many nodes for one call, which bounds its reply to about 2 MB.
const NODES_PER_CALL: usize = 2 * LINKS_PER_CALL;

/// These bound a walk's memory to about 150 MB. The first is a blob of 4 TB, or as many folders.
const MAX_NODES: usize = 4_000_000;
const MAX_WAITING_LINKS: usize = 1_000_000;

/// Whose copies count, and how many each pack must have.
type Copies<'a> = Option<(&'a Census, u8)>;

impl Store {
    /// Like `resolve`, for an object from outside, whose hints may be wrong or hostile. It also
    /// finds what has no name of its own: inline blobs, and files inside trees.
    pub async fn admit(&self, object: &Object) -> Result<Option<Object>> {
        if inline_bytes(object).is_some() {
            return Ok(Some(object.clone()));
        }
        if let Some(found) = self.resolve(object.handle).await? {
            return Ok(Some(found));
        }
        let (node, Object { handle, home }) = (self.node.clone(), object.clone());
        let Home::Pack { pack, holders } = home else { return Ok(None) };
        self.on_runtime(|cluster| async move {
            if cluster.catalog.inspect(&[pack]).await?.is_empty() {
                cluster.learn(pack, holders);
                cluster.hold_hinted(vec![pack]).await?;
            }
            match node.vet(Link::root(handle, pack), None).await {
                Ok(_) => Ok(Some(cluster.hinted(handle, pack))),
                Err(Flaw::Unavailable(reason)) => Err(StoreError::Unavailable(reason)),
                Err(_) => Ok(None),
            }
        })
        .await
    }
}

impl Node {
    /// Follows every link under `root`, and holds and returns the packs that they lead to.
    pub(super) async fn vet(&self, root: Link, copies: Copies<'_>) -> Result<Vec<PackId>, Flaw> {
        let (mut waiting, mut packs) = (vec![root], BTreeSet::new());
        // Shared parts are followed once. The hashes are keyed, so nobody can plan a collision.
        let (mut seen, hasher) = (HashSet::new(), RandomState::new());
        while !waiting.is_empty() {
            let step = waiting.split_off(waiting.len().saturating_sub(LINKS_PER_STEP));
            packs.extend(step.iter().map(|link| link.pack));
            let calls = self.plan(step, copies).await?;
            let follow = |(scanned, links)| self.ask_holders(scanned, links, copies);
            let mut replies = stream::iter(calls).map(follow).buffered(CALLS_AT_ONCE);
            while let Some(links) = replies.try_next().await? {
                waiting.extend(links.into_iter().filter(|link| {
                    link.record_kind() == RecordKind::Chunk || seen.insert(hasher.hash_one(link))
                }));
                if seen.len() > MAX_NODES || waiting.len() > MAX_WAITING_LINKS {
                    return Err(Flaw::TooLarge);
                }
            }
        }
        // The root's pack may be newer than the collector's scan, and so not yet protect the rest.
        let packs = Vec::from_iter(packs);
        match self.cluster.catalog.hold(packs.clone()).await?.missing.first() {
            Some(&pack) => Err(Flaw::Missing(pack)),
            None => Ok(packs),
        }
    }

    /// Sorts links into calls, each with what the catalog says of its pack.
    async fn plan(
        &self,
        links: Vec<Link>,
        copies: Copies<'_>,
    ) -> Result<Vec<(Arc<Scanned>, Vec<Link>)>, Flaw> {
        let mut by_pack = BTreeMap::<_, Vec<_>>::new();
        links.into_iter().for_each(|link| by_pack.entry(link.pack).or_default().push(link));
        let (packs, mut calls) = (Vec::from_iter(by_pack.keys().copied()), Vec::new());
        for scanned in self.cluster.catalog.inspect(&packs).await?.into_iter().map(Arc::new) {
            let (pack, holders) = (scanned.location.pack, &scanned.location.holders);
            if copies.is_some_and(|(census, least)| !census.is_durable(holders, least)) {
                return Err(Flaw::Unavailable(format!("pack {pack} is short of copies")));
            }
            let links = by_pack.remove(&pack).unwrap_or_default();
            calls.extend(links.chunks(LINKS_PER_CALL).map(|it| (scanned.clone(), it.to_vec())));
        }
        by_pack.into_keys().next().map_or(Ok(calls), |pack| Err(Flaw::Missing(pack)))
    }

    async fn ask_holders(
        &self,
        scanned: Arc<Scanned>,
        links: Vec<Link>,
        copies: Copies<'_>,
    ) -> Result<Vec<Link>, Flaw> {
        let (pack, mut holders) = (scanned.location.pack, scanned.location.holders.clone());
        if copies.is_none() {
            self.cluster.learn_location(&scanned.location);
        }
        holders.sort_by_cached_key(|holder| {
            let counts = copies.is_none_or(|(census, _)| census.counts(holder));
            (!counts, self.cluster.is_suspect(holder.node.address))
        });
        let (request, mut flaw) =
            (Follow { pack, digest: scanned.digest, links }, Flaw::Missing(pack));
        for address in holders.iter().map(|holder| holder.node.address) {
            match timeout(HOLDER_TIMEOUT, self.cluster.call(address, &request)).await {
                Ok(Ok(Err(Flaw::Missing(_)))) => {}
                Ok(Ok(verdict)) => return verdict,
                _ => {
                    self.cluster.suspect(address);
                    flaw = Flaw::Unavailable(format!("no holder of pack {pack} answers"));
                }
            }
        }
        Err(flaw)
    }

    pub(super) async fn on_follow(self: Arc<Self>, request: Follow) -> Result<Vec<Link>, Flaw> {
        let Follow { pack, digest, links } = request;
        let copy = self.disk.copy(pack).filter(|copy| copy.manifest.digest() == digest);
        let manifest = &copy.as_ref().ok_or(Flaw::Missing(pack))?.manifest;
        if links.len() > LINKS_PER_CALL {
            return Err(Flaw::TooLarge);
        }
        // Oldest first, so that none of those that were asked about is handed back.
        let (mut waiting, mut unchecked, mut node_count) = (VecDeque::from(links), Vec::new(), 0);
        while let Some(link) = waiting.pop_front() {
            let is_node = link.record_kind() == RecordKind::Node;
            if link.pack != pack || is_node && node_count == NODES_PER_CALL {
                unchecked.push(link);
            } else if !has(manifest, &link) {
                return Err(Flaw::FalseLink(pack));
            } else if is_node {
                node_count += 1;
                waiting.extend(self.read_node(&link).await?.children());
            }
        }
        Ok(unchecked)
    }

    async fn read_node(&self, link: &Link) -> Result<Linked, Flaw> {
        let Link { pack, part, .. } = *link;
        let record = self.disk.record(pack, RecordKind::Node, &part.hash).await;
        let linked = Linked::decode(&part.hash, &record.ok_or(Flaw::Missing(pack))?);
        linked.and_then(|it| link.admit(&it).map(|()| it)).or(Err(Flaw::FalseLink(pack)))
    }
}

fn has(manifest: &Manifest, link: &Link) -> bool {
    manifest.slot(&link.part.hash).is_some_and(|slot| match link.record_kind() {
        RecordKind::Node => slot.kind() == RecordKind::Node,
        kind => slot.kind() == kind && u64::from(slot.len_bytes) == link.part.len_bytes,
    })
}
