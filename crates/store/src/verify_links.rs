//! Verifies that an object from outside the cluster is stored completely.
//!
//! A Merkle node's hash does not cover its links, so anyone can store a valid root with false
//! links. If the catalog ever listed such a copy under the object's handle, it would hide the real
//! copy and let that be collected. So each link is first checked by a holder of the pack that it
//! leads into. No chunk is read, since holders verify every chunk on arrival.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    hash::{BuildHasher, RandomState},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_catalog::{LiveNodes, Location, PackPart, PackSummary};
use kiln_disk::Condition;
use kiln_format::{Link, LinkedNode, RecordKind, RecordSlot};
use kiln_net::Call;
use kiln_objects::{Result, StoreError, read::inline_bytes, wire::VerifyError};
use kiln_types::{Home, Object, PackId, RecordSet};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::timeout};

use super::prune::is_as_listed;
use super::{Store, StoreNode};
use crate::wire::{VerifiedLinks, VerifyLinks};

const LINKS_PER_STEP: usize = 4096;
const LINKS_PER_CALL: usize = 256;
const CALLS_AT_ONCE: usize = 32;
const HOLDER_TIMEOUT: Duration = Duration::from_secs(3);

/// A holder reads at most this many nodes for one call, which bounds its reply to about 2 MB.
const NODES_PER_CALL: usize = 2 * LINKS_PER_CALL;

/// These two limits bound a walk's memory to about 150 MB. This many nodes make a blob of 4 TB, or
/// as many folders.
const MAX_NODES: usize = 4_000_000;
const MAX_WAITING_LINKS: usize = 1_000_000;

/// A walk is large once it has this many nodes and links in memory, which take about 3 MB.
const LARGE_FROM: usize = 32_000;
const WALKS_PER_USER: usize = 16;
const LARGE_WALKS_AT_ONCE: usize = 2;

/// Bounds the memory of the walks on one node. Each user has their own limit, and at most one of a
/// user's walks at a time competes with other users' to become a large walk.
pub(super) struct VerifyLimits {
    /// Has an entry for every user who has called. That is bounded, since only the certificate
    /// authority can create users.
    by_user: Mutex<BTreeMap<String, Arc<UserWalkLimits>>>,
    large: Semaphore,
}

struct UserWalkLimits {
    any: Semaphore,
    large: Semaphore,
}

impl Default for VerifyLimits {
    fn default() -> Self {
        Self { by_user: Mutex::default(), large: Semaphore::new(LARGE_WALKS_AT_ONCE) }
    }
}

impl VerifyLimits {
    fn of(&self, user: &str) -> Arc<UserWalkLimits> {
        let new = || {
            UserWalkLimits { any: Semaphore::new(WALKS_PER_USER), large: Semaphore::new(1) }.into()
        };
        self.by_user.lock().entry(user.into()).or_insert_with(new).clone()
    }
}

/// What a walk has reached of each pack.
#[derive(Default)]
pub(super) struct Reached {
    packs: BTreeMap<PackId, ReachedPack>,
    /// Why some part could not be reached, if the walk went on without it.
    pub gap: Option<VerifyError>,
}

/// What a walk must find.
#[derive(Clone, Copy)]
enum Walk<'a> {
    Whole(RequiredCopies<'a>),
    /// Whatever is not lost, or on holders that do not answer.
    Reachable,
}

#[derive(Default)]
struct ReachedPack {
    records: RecordSet,
    size_bytes: u32,
    writer: Option<Arc<str>>,
}

impl Reached {
    fn pass_over(&mut self, error: VerifyError, walk: Walk<'_>) -> Result<(), VerifyError> {
        match (walk, &error) {
            (Walk::Reachable, VerifyError::Missing(_) | VerifyError::Unavailable(_)) => {
                self.gap = Some(error);
                Ok(())
            }
            _ => Err(error),
        }
    }

    /// A reply may have both new records and some that were reached before, which then count twice.
    fn add(
        &mut self,
        pack: &PackSummary,
        VerifiedLinks { records, size_bytes, .. }: &VerifiedLinks,
    ) {
        let known = self.packs.entry(pack.location.pack).or_default();
        if !records.is_subset(&known.records) {
            known.records = known.records.union(records);
            known.size_bytes = known.size_bytes.saturating_add(*size_bytes).min(pack.size_bytes);
            known.writer.clone_from(&pack.writer);
        }
    }

    pub fn has(&self, pack: PackId) -> bool {
        self.packs.contains_key(&pack)
    }

    pub fn pack_ids(&self) -> Vec<PackId> {
        self.packs.keys().copied().collect()
    }

    pub fn size_bytes(&self) -> u64 {
        self.packs.values().map(|it| u64::from(it.size_bytes)).sum()
    }

    /// How much of it `user` did not write.
    pub fn bytes_of_others(&self, user: &str) -> u64 {
        let others = self.packs.values().filter(|it| it.writer.as_deref() != Some(user));
        others.map(|it| u64::from(it.size_bytes)).sum()
    }
}

/// If set, the live nodes, and how many copies on them each pack must have.
type RequiredCopies<'a> = Option<(&'a LiveNodes, u8)>;

impl Store {
    /// Like `resolve`, for an object from outside the cluster, whose hints may be wrong or hostile.
    /// It also finds objects that the catalog does not list by handle: inline blobs, and files
    /// inside trees. What it admits has had two whole copies, as anything with a name has.
    pub async fn admit(&self, user: &str, object: &Object) -> Result<Option<Object>> {
        if inline_bytes(object).is_some() {
            return Ok(Some(object.clone()));
        }
        if let Some(found) = self.resolve_for(Some(user), object.handle).await? {
            return Ok(Some(found));
        }
        let (node, Object { handle, home }) = (self.node.clone(), object.clone());
        let Home::Pack { pack, holders } = home else { return Ok(None) };
        let user = user.to_owned();
        self.while_awaited(|cluster| async move {
            if cluster.catalog.inspect(&[pack]).await?.is_empty() {
                cluster.learn(pack, holders);
                node.ask_to_vouch(&[(pack, cluster.holders(pack))]).await;
            }
            let verified = node.verify_links(&user, vec![Link::root(handle, pack)], None).await;
            match async { node.ensure_second_copies(&verified?).await }.await {
                Ok(()) => Ok(Some(cluster.hinted(handle, pack))),
                Err(VerifyError::Unavailable(reason)) => Err(StoreError::Unavailable(reason)),
                Err(_) => Ok(None),
            }
        })
        .await
    }

    /// Admits each of `objects`, whose hints may be long out of date. One that is no longer found by
    /// itself may be inside a later copy of one of `trees`. Fails with [`StoreError::Lost`] if any
    /// is nowhere.
    pub async fn admit_all(
        &self,
        user: &str,
        objects: Vec<Object>,
        trees: Vec<Object>,
    ) -> Result<Vec<Object>> {
        let distinct = BTreeMap::from_iter(objects.iter().map(|it| (it.handle, it.clone())));
        let mut wanted = BTreeSet::from_iter(distinct.keys().copied());
        let admit = |object: Object| async move { self.admit(user, &object).await };
        let admitted = stream::iter(distinct.into_values()).map(admit).buffered(CALLS_AT_ONCE);
        let admitted: Vec<_> = admitted.try_collect().await?;
        let mut found =
            BTreeMap::from_iter(admitted.into_iter().flatten().map(|it| (it.handle, it)));
        for tree in trees {
            wanted.retain(|handle| !found.contains_key(handle));
            if !wanted.is_empty()
                && let Some(tree) = self.admit(user, &tree).await?
            {
                let inside = self.find_within(&tree, &wanted).await?;
                found.extend(inside.into_iter().map(|it| (it.handle, it)));
            }
        }
        let take =
            |Object { handle, .. }| found.get(&handle).cloned().ok_or(StoreError::Lost { handle });
        objects.into_iter().map(take).collect()
    }
}

impl StoreNode {
    /// Follows every link under `roots`, holds the records that they lead to, and returns their packs.
    pub(super) async fn verify_links(
        &self,
        user: &str,
        roots: Vec<Link>,
        copies: RequiredCopies<'_>,
    ) -> Result<Vec<PackId>, VerifyError> {
        self.hold_reached(user, self.walk(user, roots, copies).await?).await
    }

    /// Verifies every link under `roots`. The records that it finds may still be collected until
    /// they are held.
    pub(super) async fn walk(
        &self,
        user: &str,
        roots: Vec<Link>,
        copies: RequiredCopies<'_>,
    ) -> Result<Reached, VerifyError> {
        let mut reached = Reached::default();
        self.walk_into(&mut reached, user, roots, Walk::Whole(copies)).await.map(|()| reached)
    }

    /// Finds all that can be reached of objects that were each verified once. Together they may be
    /// too large for one walk, and some may have been lost since.
    pub(super) async fn measure(
        &self,
        user: &str,
        roots: Vec<Link>,
    ) -> Result<Reached, VerifyError> {
        let (mut groups, mut reached) = (vec![roots], Reached::default());
        while let Some(mut group) = groups.pop() {
            match self.walk_into(&mut reached, user, group.clone(), Walk::Reachable).await {
                Err(VerifyError::TooLarge) if group.len() > 1 => {
                    groups.extend([group.split_off(group.len() / 2), group]);
                }
                outcome => outcome?,
            }
        }
        Ok(reached)
    }

    async fn walk_into(
        &self,
        reached: &mut Reached,
        user: &str,
        mut waiting: Vec<Link>,
        walk: Walk<'_>,
    ) -> Result<(), VerifyError> {
        let copies = if let Walk::Whole(copies) = walk { copies } else { None };
        let limits = self.verify_limits.of(user);
        let (_permit, mut large_permits) = (limits.any.acquire().await, None);
        // Shared subtrees are visited once. The hasher is keyed at random, so an attacker cannot
        // plan a collision.
        let (mut seen, hasher) = (HashSet::new(), RandomState::new());
        while !waiting.is_empty() {
            if large_permits.is_none() && seen.len() + waiting.len() > LARGE_FROM {
                large_permits =
                    Some((limits.large.acquire().await, self.verify_limits.large.acquire().await));
            }
            // One call's reply can have 32,000 links, so a small walk has few under way.
            let step_len =
                if large_permits.is_some() { LINKS_PER_STEP } else { 2 * LINKS_PER_CALL };
            let step = waiting.split_off(waiting.len().saturating_sub(step_len));
            let (calls, unlisted) = self.plan(step, copies).await?;
            if let Some(pack) = unlisted {
                reached.pass_over(VerifyError::Missing(pack), walk)?;
            }
            let verify_on_holder = |(summary, links)| self.verify_on_holder(summary, links, copies);
            let mut replies = stream::iter(calls).map(verify_on_holder).buffered(CALLS_AT_ONCE);
            while let Some(reply) = replies.next().await {
                let (summary, verified) = match reply {
                    Ok(reply) => reply,
                    Err(error) => {
                        reached.pass_over(error, walk)?;
                        continue;
                    }
                };
                reached.add(&summary, &verified);
                waiting.extend(verified.links.into_iter().filter(|link| {
                    link.record_kind() == RecordKind::Chunk || seen.insert(hasher.hash_one(link))
                }));
                if seen.len() > MAX_NODES || waiting.len() > MAX_WAITING_LINKS {
                    return Err(VerifyError::TooLarge);
                }
            }
        }
        Ok(())
    }

    /// Holds each reached record, and returns their packs. A hold on the root alone would not keep
    /// the other records from being pruned, nor from being collected if the root's pack is newer
    /// than the collector's scan.
    pub(super) async fn hold_reached(
        &self,
        user: &str,
        reached: Reached,
    ) -> Result<Vec<PackId>, VerifyError> {
        let packs = reached.pack_ids();
        let parts = reached
            .packs
            .into_iter()
            .map(|(pack, it)| (pack, PackPart::Records(it.records)))
            .collect();
        match self.cluster.catalog.hold_parts(Some(user), parts).await?.missing.first() {
            Some(&pack) => Err(VerifyError::Missing(pack)),
            None => Ok(packs),
        }
    }

    /// Sorts links into calls, each with what the catalog says of its pack. Also returns a pack
    /// that the catalog does not list, if there is one.
    async fn plan(
        &self,
        links: Vec<Link>,
        copies: RequiredCopies<'_>,
    ) -> Result<(Vec<(Arc<PackSummary>, Vec<Link>)>, Option<PackId>), VerifyError> {
        let mut by_pack = BTreeMap::<_, Vec<_>>::new();
        links.into_iter().for_each(|link| by_pack.entry(link.pack).or_default().push(link));
        let (packs, mut calls) = (Vec::from_iter(by_pack.keys().copied()), Vec::new());
        for summary in self.cluster.catalog.inspect(&packs).await?.into_iter().map(Arc::new) {
            let (pack, holders) = (summary.location.pack, &summary.location.holders);
            if let Some((live_nodes, least)) = copies
                && !live_nodes.is_durable(holders, least)
            {
                return Err(VerifyError::Unavailable(format!("pack {pack} is short of copies")));
            }
            let links = by_pack.remove(&pack).unwrap_or_default();
            calls.extend(links.chunks(LINKS_PER_CALL).map(|it| (summary.clone(), it.to_vec())));
        }
        Ok((calls, by_pack.into_keys().next()))
    }

    async fn verify_on_holder(
        &self,
        summary: Arc<PackSummary>,
        links: Vec<Link>,
        copies: RequiredCopies<'_>,
    ) -> Result<(Arc<PackSummary>, VerifiedLinks), VerifyError> {
        let request = VerifyLinks {
            pack: summary.location.pack,
            digest: summary.digest,
            dropped: summary.dropped(),
            links,
        };
        let verified = self.ask_holders(&summary.location, &request, copies).await?;
        Ok((summary, verified))
    }

    /// Asks a pack's holders in turn, until one has it.
    pub(super) async fn ask_holders<T>(
        &self,
        location: &Location,
        request: &impl Call<Reply = Result<T, VerifyError>>,
        copies: RequiredCopies<'_>,
    ) -> Result<T, VerifyError> {
        let (pack, mut holders) = (location.pack, location.holders.clone());
        if copies.is_none() {
            self.cluster.learn_location(location);
        }
        holders.sort_by_cached_key(|holder| {
            let counts = copies.is_none_or(|(live_nodes, _)| live_nodes.counts(holder));
            (!counts, self.cluster.is_suspect(holder.node.address))
        });
        let mut error = VerifyError::Missing(pack);
        let listed = Vec::from_iter(holders.iter().map(|holder| holder.node));
        let moved = stream::once(self.cluster.moved(&listed)).flat_map(stream::iter);
        let mut nodes = stream::iter(listed.clone()).chain(moved).boxed();
        while let Some(address) = nodes.next().await.map(|node| node.address) {
            match timeout(HOLDER_TIMEOUT, self.cluster.call(address, request)).await {
                Ok(Ok(Err(VerifyError::Missing(_)))) => {}
                Ok(Ok(verdict)) => return verdict,
                _ => {
                    self.cluster.suspect(address);
                    error = VerifyError::Unavailable(format!("no holder of pack {pack} answers"));
                }
            }
        }
        Err(error)
    }

    pub(super) async fn on_verify_links(
        self: Arc<Self>,
        request: VerifyLinks,
    ) -> Result<VerifiedLinks, VerifyError> {
        let VerifyLinks { pack, digest, dropped, links } = request;
        let copy = self.disk.copy(pack).filter(|copy| copy.manifest.digest() == digest);
        // No chunk is read, so a copy that is known to be damaged cannot vouch for any.
        let copy = copy.filter(|copy| copy.condition() != Condition::Damaged);
        let manifest = &copy.as_ref().ok_or(VerifyError::Missing(pack))?.manifest;
        if links.len() > LINKS_PER_CALL {
            return Err(VerifyError::TooLarge);
        }
        // This is a queue, so the requested links are checked first and none of them is returned as
        // unchecked.
        let (mut waiting, mut unchecked, mut node_count) = (VecDeque::from(links), Vec::new(), 0);
        let (find, mut records, mut size_bytes) = (manifest.index(), RecordSet::default(), 0);
        while let Some(link) = waiting.pop_front() {
            let is_node = link.record_kind() == RecordKind::Node;
            if link.pack != pack || is_node && node_count == NODES_PER_CALL {
                unchecked.push(link);
                continue;
            }
            let found = find(&link.part.hash).filter(|(_, slot)| fits(slot, &link));
            let (number, slot) =
                found.ok_or_else(|| match is_as_listed(manifest, digest, &dropped) {
                    true => VerifyError::FalseLink(pack),
                    false => VerifyError::Missing(pack),
                })?;
            if records.insert(number) {
                size_bytes += slot.size_bytes();
            }
            if is_node {
                node_count += 1;
                waiting.extend(self.read_node(&link).await?.children());
            }
        }
        // A tree may list one file thousands of times.
        let mut distinct = HashSet::new();
        unchecked.retain(|&link| distinct.insert(link));
        Ok(VerifiedLinks { records, size_bytes, links: unchecked })
    }

    async fn read_node(&self, link: &Link) -> Result<LinkedNode, VerifyError> {
        let Link { pack, part, .. } = *link;
        let record = self.disk.record(pack, RecordKind::Node, &part.hash).await;
        let linked = LinkedNode::decode(&part.hash, &record.ok_or(VerifyError::Missing(pack))?);
        linked.and_then(|it| link.admit(&it).map(|()| it)).or(Err(VerifyError::FalseLink(pack)))
    }
}

fn fits(slot: &RecordSlot, link: &Link) -> bool {
    let kind = link.record_kind();
    slot.kind() == kind
        && (kind == RecordKind::Node || u64::from(slot.len_bytes) == link.part.len_bytes)
}
