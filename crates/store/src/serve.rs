//! Routes the calls of peers and clients, and answers those that only read.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use kiln_disk::Verify;
use kiln_format::{
    ChunkProof, Fingerprints, Hash, LinkedNode, PackManifest, RangeProof, RecordKind,
};
use kiln_net::{Call, Peer, Role, Router};
use kiln_objects::{
    FlushReports, GetStats, IsSettled, ReadThrough,
    wire::{
        CopyList, Describe, Description, FetchByProxy, FetchMode, FetchRangeProofs, FetchRecords,
        FetchReply, Fetched, FindRoom, GetFingerprints, ListCopies, MAX_DIRECTIONS,
        MAX_FETCH_RECORDS, MAX_LISTED_COPIES, MAX_PROVED_RANGE_BYTES, MAX_RANGE_PROOFS,
        RangeRequest,
    },
};
use kiln_types::{NodeRef, Object, PackId};

use super::{StoreNode, reports::facts_of_copy};
use crate::wire::{Archive, Prune, Replicate, Retire, Unarchive, Vouch};

const READ_BYTES: u64 = 1 << 20;

pub(super) fn add_routes(node: &Arc<StoreNode>, router: &mut Router) {
    route(node, router, |node, peer, fetch: FetchRecords| node.on_fetch(peer.role, fetch));
    route(node, router, |node, _, FetchRangeProofs(requests)| node.on_fetch_range_proofs(requests));
    route(node, router, |node, _, FetchByProxy(requests)| node.on_fetch_by_proxy(requests));
    route(node, router, |node, peer, keep| node.on_write_pack(peer, keep));
    route(node, router, |node, peer, commit| node.on_commit(peer, commit));
    route(node, router, |node, peer, pin| node.on_pin(peer, pin));
    route(node, router, |node, peer, find| node.on_find_whole_copy(peer, find));
    route(node, router, |node, _, follow| node.on_verify_links(follow));
    route(node, router, |node, _, trace| node.on_trace(trace));
    route(node, router, |node, _, Prune(packs)| async move { node.report_copies_now(packs) });
    route(node, router, |node, _, Vouch(packs)| node.on_vouch(packs));
    route(node, router, |node, _, request| node.on_report_again(request));
    route(node, router, |node, _, Describe(pack)| async move { node.on_describe(pack) });
    route(node, router, |node, _, request| async move { node.on_get_fingerprints(&request) });
    route(node, router, |node, _, ListCopies(packs)| async move { node.on_list_copies(&packs) });
    route(node, router, |node, _, Replicate { pack, source }| async move {
        // Trimming sends this to the holders that are to remain. Its plan may be older than a drain
        // of this node, so a closed store refuses.
        node.check_open()?;
        node.ensure_copy(pack, source).await
    });
    route(node, router, |node, _, release| node.on_release(release));
    route(node, router, |node, _, ReadThrough(blob)| node.on_read_through(blob));
    route(node, router, |_, _, _: kiln_objects::wire::Ballast| async {});
    route(node, router, |node, _, GetStats| async move { node.stats() });
    route(node, router, |node, _, FlushReports| async move {
        node.clone().flush_reports().await.then_some(node.me.node)
    });
    route(node, router, |node, _, IsSettled| async move { node.is_settled().await });
    route(node, router, |node, _, retire: Retire| async move { node.on_retire(retire) });
    route(node, router, |node, _, unarchive: Unarchive| node.on_unarchive(unarchive));
    route(node, router, |node, _, archive: Archive| node.on_archive(archive));
    route(node, router, |node, _, FindRoom| node.on_find_room());
}

fn route<C: Call, F: Future<Output = C::Reply> + Send + 'static>(
    node: &Arc<StoreNode>,
    router: &mut Router,
    handler: impl Fn(Arc<StoreNode>, Arc<Peer>, C) -> F + Send + Sync + 'static,
) {
    let node = node.clone();
    router.on_call(move |peer, call| handler(node.clone(), peer, call));
}

impl StoreNode {
    pub(super) async fn on_fetch(
        self: Arc<Self>,
        role: Role,
        mut fetch: FetchRecords,
    ) -> FetchReply {
        fetch.hashes.truncate(MAX_FETCH_RECORDS);
        let FetchRecords { pack, kind, hashes, mode, verify } = fetch;
        let server = self.me.node.id;
        // A damaged disk could give another user's bytes in place of those that were asked for.
        let verify = if verify || role != Role::Node {
            Verify::BeforeSending
        } else {
            Verify::LeaveToReceiver
        };
        let mut referrals = match (mode, self.disk.copy(pack)) {
            (FetchMode::Sharing(reader), Some(copy))
                if role == Role::Node && kind == RecordKind::Chunk =>
            {
                let len_bytes = |hash| copy.manifest.slot(hash).map_or(0, |slot| slot.len_bytes);
                let chunks: Vec<_> = hashes.iter().map(|hash| (*hash, len_bytes(hash))).collect();
                self.spread.current().route(reader, &chunks).into_iter()
            }
            _ => Vec::new().into_iter(),
        };
        let mut answers = Vec::with_capacity(hashes.len());
        for &hash in &hashes {
            let flight =
                (mode == FetchMode::Referred).then(|| self.reader.records.flight(pack, hash));
            answers.push(match (referrals.next().flatten(), flight.flatten()) {
                (Some(peer), _) => Some(Fetched::Ask(peer)),
                (None, Some(flight)) => Some(
                    flight
                        .await
                        .ok()
                        .and_then(Result::ok)
                        .map_or(Fetched::Missing, Fetched::Record),
                ),
                (None, None) => None,
            });
        }
        let on_disk = hashes.iter().zip(&answers).filter(|it| it.1.is_none()).map(|it| *it.0);
        let on_disk = Vec::from_iter(on_disk);
        let mut read = self.disk.records(pack, kind, &on_disk, verify).await.into_iter();
        let or_read = |it: Option<Fetched>| {
            it.unwrap_or_else(|| read.next().flatten().map_or(Fetched::Missing, Fetched::Record))
        };
        let answers = Vec::from_iter(answers.into_iter().map(or_read));
        if role == Role::Node {
            let len_bytes = |it: &_| if let Fetched::Record(it) = it { it.len() as u64 } else { 0 };
            self.cluster.sent_bytes.fetch_add(answers.iter().map(len_bytes).sum(), Relaxed);
        }
        if kind == RecordKind::Chunk {
            return FetchReply { answers, directions: Vec::new(), below: Vec::new(), server };
        }
        let decode = |(hash, answer): (&Hash, &Fetched)| match answer {
            Fetched::Record(record) => LinkedNode::decode(hash, record).ok(),
            Fetched::Ask(_) | Fetched::Missing => None,
        };
        let mut nodes = Vec::from_iter(hashes.iter().zip(&answers).filter_map(decode));
        let below = self.find_descendants(pack, &mut nodes).await;
        if role == Role::Node {
            let len_bytes = below.iter().map(|(_, record)| record.len() as u64).sum();
            self.cluster.sent_bytes.fetch_add(len_bytes, Relaxed);
        }
        FetchReply { answers, directions: self.directions(pack, &nodes).await, below, server }
    }

    async fn directions(&self, pack: PackId, nodes: &[LinkedNode]) -> Vec<(PackId, Vec<NodeRef>)> {
        let children = nodes.iter().flat_map(LinkedNode::children);
        let linked = BTreeSet::from_iter(children.map(|it| it.pack).filter(|&it| it != pack));
        let Some(copy) = self.disk.copy(pack).filter(|_| !linked.is_empty()) else {
            return Vec::new();
        };
        let linked: Vec<_> = linked.into_iter().take(MAX_DIRECTIONS).collect();
        self.location_hints.directions(&self.cluster, &copy.manifest, &linked).await
    }

    async fn on_fetch_range_proofs(
        self: Arc<Self>,
        requests: Vec<RangeRequest>,
    ) -> Vec<Option<RangeProof>> {
        let mut range_proofs = Vec::new();
        for request in requests.into_iter().take(MAX_RANGE_PROOFS) {
            range_proofs.push(self.proof(request).await);
        }
        let size_bytes: usize = range_proofs.iter().flatten().map(RangeProof::size_bytes).sum();
        self.cluster.sent_bytes.fetch_add(size_bytes as u64, Relaxed);
        range_proofs
    }

    pub(super) async fn proof(
        &self,
        RangeRequest { pack, node: hash, range }: RangeRequest,
    ) -> Option<RangeProof> {
        range.end.checked_sub(range.start).filter(|&it| it <= MAX_PROVED_RANGE_BYTES)?;
        let node = self.disk.record(pack, RecordKind::Node, &hash).await?;
        let chunks: Vec<_> = LinkedNode::decode(&hash, &node).ok()?.overlapping(range).collect();
        let mut chunk_proofs = Vec::new();
        for (link, within) in chunks {
            let chunk = self.disk.record(link.pack, RecordKind::Chunk, &link.part.hash).await?;
            chunk_proofs.push(ChunkProof::new(&chunk, within.start as usize..within.end as usize));
        }
        Some(RangeProof { node, chunk_proofs })
    }

    async fn on_read_through(self: Arc<Self>, blob: Object) -> Result<(), String> {
        let (ahead, len_bytes) = (self.reader.read_ahead(), blob.handle.len_bytes);
        ahead.start(&[(blob.clone(), 0..len_bytes)]).await;
        for start in (0..len_bytes).step_by(READ_BYTES as usize) {
            let range = start..start.saturating_add(READ_BYTES).min(len_bytes);
            ahead.note_read(&blob, &range);
            let read = self.reader.read(&blob, range).await;
            read.map_err(|error| error.to_string())?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn on_list_copies(&self, packs: &[PackId]) -> CopyList {
        let copy =
            |&pack| self.disk.copy(pack).map(|it| (facts_of_copy(&it), self.disk.is_sound(&it)));
        let loss_count = self.disk.loss_count();
        let copies = packs.iter().take(MAX_LISTED_COPIES).map(copy).collect();
        CopyList { info: self.me.clone().into(), copies, loss_count }
    }

    fn on_describe(&self, pack: PackId) -> Option<Description<PackManifest>> {
        Some(self.description(pack, self.disk.copy(pack)?.manifest.clone()))
    }

    fn on_get_fingerprints(&self, request: &GetFingerprints) -> Option<Description<Fingerprints>> {
        let copy = self.disk.copy(request.pack)?;
        copy.manifest.slot(&request.known_record)?;
        Some(self.description(request.pack, copy.manifest.fingerprints()))
    }

    fn description<T>(&self, pack: PackId, contents: T) -> Description<T> {
        Description { contents, sound_holder: self.disk.has_sound(pack).then_some(self.me.node) }
    }
}
