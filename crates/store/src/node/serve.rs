//! Answers peers and clients.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use kiln_format::{Cut, Excerpt, Hash, Linked, RecordKind};
use kiln_net::{Call, Peer, Role, Router};
use kiln_types::{NodeRef, Object, PackId};

use super::Node;
use crate::{
    GetStats, IsSettled, ReadThrough,
    wire::{
        Adopt, Describe, Description, Fetch, FetchExcerpts, Fetched, MAX_DIRECTIONS,
        MAX_EXCERPT_BYTES, MAX_EXCERPTS, MAX_FETCH_RECORDS, Manner, Passage, Recheck, Served,
    },
};

const READ_BYTES: u64 = 1 << 20;

pub(super) fn add_routes(node: &Arc<Node>, router: &mut Router) {
    route(node, router, |node, peer, fetch: Fetch| node.on_fetch(peer.role, fetch));
    route(node, router, |node, _, FetchExcerpts(passages)| node.on_fetch_excerpts(passages));
    route(node, router, |node, peer, keep| node.on_keep(peer.role, keep));
    route(node, router, |node, _, commit| node.on_commit(commit));
    route(node, router, |node, _, follow| node.on_follow(follow));
    route(node, router, |node, _, Describe(pack)| async move { node.on_describe(pack) });
    route(node, router, |node, _, Adopt(pack)| async move {
        // Trimming asks this of the holders that are to stay, and its plan may predate a drain.
        node.check_open()?;
        node.obtain(pack).await
    });
    route(node, router, |node, _, release| node.on_release(release));
    route(node, router, |node, _, ReadThrough(blob)| node.on_read_through(blob));
    route(node, router, |node, _, GetStats| async move { node.stats() });
    route(node, router, |node, _, IsSettled| async move { node.is_settled().await });
    route(node, router, |node, _, Recheck(packs)| async move {
        packs.into_iter().for_each(|pack| node.report_copy(pack));
    });
}

fn route<C: Call, F: Future<Output = C::Reply> + Send + 'static>(
    node: &Arc<Node>,
    router: &mut Router,
    handler: impl Fn(Arc<Node>, Arc<Peer>, C) -> F + Send + Sync + 'static,
) {
    let node = node.clone();
    router.on_call(move |peer, call| handler(node.clone(), peer, call));
}

impl Node {
    async fn on_fetch(self: Arc<Self>, role: Role, mut fetch: Fetch) -> Served {
        fetch.hashes.truncate(MAX_FETCH_RECORDS);
        let Fetch { pack, kind, hashes, manner } = fetch;
        let mut referrals = match (manner, self.disk.copy(pack)) {
            (Manner::Sharing(reader), Some(copy))
                if role == Role::Node && kind == RecordKind::Chunk =>
            {
                let len_bytes = |hash| copy.manifest.slot(hash).map_or(0, |slot| slot.len_bytes);
                let chunks: Vec<_> = hashes.iter().map(|hash| (*hash, len_bytes(hash))).collect();
                self.spread.route(reader, &chunks).into_iter()
            }
            _ => Vec::new().into_iter(),
        };
        let mut answers = Vec::with_capacity(hashes.len());
        for &hash in &hashes {
            if let Some(peer) = referrals.next().flatten() {
                answers.push(Fetched::Ask(peer));
                continue;
            }
            let record = match self.reader.records.flight(pack, hash) {
                Some(flight) if manner == Manner::Referred => {
                    flight.await.ok().and_then(Result::ok)
                }
                _ => self.disk.record(pack, kind, &hash).await,
            };
            if let (Some(record), Role::Node) = (&record, role) {
                self.cluster.sent_bytes.fetch_add(record.len() as u64, Relaxed);
            }
            answers.push(record.map_or(Fetched::Missing, Fetched::Record));
        }
        let directions = match kind {
            RecordKind::Node => self.directions(pack, &hashes, &answers).await,
            RecordKind::Chunk => Vec::new(),
        };
        Served { answers, directions }
    }

    async fn directions(
        &self,
        pack: PackId,
        hashes: &[Hash],
        answers: &[Fetched],
    ) -> Vec<(PackId, Vec<NodeRef>)> {
        let mut linked = BTreeSet::new();
        for (hash, answer) in hashes.iter().zip(answers) {
            if let Fetched::Record(record) = answer
                && let Ok(node) = Linked::decode(hash, record)
            {
                linked.extend(node.children().map(|child| child.pack).filter(|&it| it != pack));
            }
        }
        if linked.is_empty() {
            return Vec::new();
        }
        let linked: Vec<_> = linked.into_iter().take(MAX_DIRECTIONS).collect();
        self.directory.directions(&self.cluster, pack, &linked).await
    }

    async fn on_fetch_excerpts(self: Arc<Self>, passages: Vec<Passage>) -> Vec<Option<Excerpt>> {
        let mut excerpts = Vec::new();
        for passage in passages.into_iter().take(MAX_EXCERPTS) {
            excerpts.push(self.excerpt(passage).await);
        }
        excerpts
    }

    async fn excerpt(&self, Passage { pack, node: hash, range }: Passage) -> Option<Excerpt> {
        range.end.checked_sub(range.start).filter(|&it| it <= MAX_EXCERPT_BYTES)?;
        let node = self.disk.record(pack, RecordKind::Node, &hash).await?;
        let chunks: Vec<_> = Linked::decode(&hash, &node).ok()?.overlapping(range).collect();
        let mut cuts = Vec::new();
        for (link, within) in chunks {
            let chunk = self.disk.record(link.pack, RecordKind::Chunk, &link.part.hash).await?;
            cuts.push(Cut::new(&chunk, within.start as usize..within.end as usize));
        }
        let size_bytes = cuts.iter().map(Cut::size_bytes).sum::<usize>() + node.len();
        self.cluster.sent_bytes.fetch_add(size_bytes as u64, Relaxed);
        Some(Excerpt { node, cuts })
    }

    async fn on_read_through(self: Arc<Self>, blob: Object) -> Result<(), String> {
        self.reader.prefetch(&[(blob.clone(), 0..blob.handle.len_bytes)]).await;
        for start in (0..blob.handle.len_bytes).step_by(READ_BYTES as usize) {
            let read = self.reader.read(&blob, start..start.saturating_add(READ_BYTES)).await;
            read.map_err(|error| error.to_string())?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn on_describe(&self, pack: PackId) -> Option<Description> {
        let copy = self.disk.copy(pack)?;
        let voucher = self.disk.has_sound(pack).then_some(self.me.node);
        Some(Description { manifest: copy.manifest.clone(), voucher })
    }
}
