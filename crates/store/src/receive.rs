//! Accepts packs and objects from clients, which are not trusted.
//!
//! A client cannot tell the catalog what exists or where. The holders report its packs, and a node
//! makes its object findable by handle only after verifying that all of it is stored.

use std::sync::Arc;

use futures::future::{OptionFuture, join};
use kiln_catalog::{Command, PackFacts, PackReport, Purpose, Query};
use kiln_format::{Link, Pack, UploadKey};
use kiln_net::{Peer, Role};
use kiln_objects::{
    StoreError,
    cluster::facts,
    wire::{CommitUpload, PinObject, VerifyError, WritePack, WritePackError},
};
use kiln_types::{FIRST_OPERATOR, NodeRef};

use super::{StoreNode, own_disk::refusal, persist::OUTPUT_COPIES, waiting::WriteOwner};

impl StoreNode {
    pub(super) async fn on_write_pack(
        self: Arc<Self>,
        peer: Arc<Peer>,
        WritePack { pack, key }: WritePack,
    ) -> Result<NodeRef, WritePackError> {
        let is_from_client = peer.role != Role::Node;
        let claim = is_from_client.then(|| self.check_claim(&pack, key));
        // The catalog's answer is on its way while the pack is verified.
        let (claimed, verified) = join(OptionFuture::from(claim), async { pack.verify() }).await;
        verified.map_err(|error| WritePackError::Failed(error.to_string()))?;
        claimed.transpose()?;
        self.check_open()?;
        let writer = if peer.role == Role::User { &peer.name } else { FIRST_OPERATOR };
        let upload = is_from_client.then(|| PackFacts {
            writer: Some(writer.into()),
            is_upload: true,
            ..facts(&pack.manifest)
        });
        if let Some(facts) = upload.as_ref().filter(|_| peer.role == Role::User) {
            self.admit_upload(writer, facts).await?;
        }
        // This is spawned, so that the catalog learns who wrote the pack even if they hang up.
        let kept = tokio::spawn(self.keep(pack, upload)).await;
        kept.map_err(|error| WritePackError::Failed(error.to_string()))?
    }

    /// Each holder asks shard 0, which matches up the copies of one pack.
    async fn admit_upload(&self, user: &str, facts: &PackFacts) -> Result<(), WritePackError> {
        let size_bytes = facts.size_bytes.into();
        // Each full node that a client tries would otherwise count as a further copy.
        if self.disk.room_bytes() < size_bytes && !self.disk.has_sound(facts.id) {
            return Err(WritePackError::Full);
        }
        let (owner, purpose) = (Arc::<WriteOwner>::default(), Purpose::Upload(facts.id));
        match self.admit(&user.into(), (purpose, size_bytes), &Arc::downgrade(&owner)).await {
            Ok(_) => Ok(()),
            Err(StoreError::OverQuota(over)) => Err(WritePackError::OverQuota(over)),
            Err(error) => Err(WritePackError::Unreachable(error.to_string())),
        }
    }

    async fn keep(
        self: Arc<Self>,
        pack: Pack,
        upload: Option<PackFacts>,
    ) -> Result<NodeRef, WritePackError> {
        self.disk.write_pack(pack).await.map_err(refusal)?;
        if let Some(facts) = upload {
            self.inventory.report_soon(PackReport::unnamed(facts, vec![self.me.node]));
            self.inventory.report_now();
        }
        // Checking again means that a draining node gives receipts only for packs that were on its
        // disk before it closed.
        self.check_open().map(|()| self.me.node)
    }

    /// Checks that a client may store this pack under its id. The id must be its hash, so that
    /// not even its writer can store other bytes under that id, on any node, at any time. An id is
    /// too short to rule out a collision that cost a fortune, so the catalog is asked as well.
    async fn check_claim(&self, pack: &Pack, key: Option<UploadKey>) -> Result<(), WritePackError> {
        if !key.is_some_and(|key| key.owns(pack)) {
            return Err(WritePackError::Failed(
                "the pack's id is not the hash of its bytes".into(),
            ));
        }
        let pack = &pack.manifest;
        if pack.pruned.is_some() {
            return Err(WritePackError::Failed("only its holders may prune a pack".into()));
        }
        let known = self.cluster.catalog.inspect(&[pack.id]).await;
        let known = known.map_err(|error| WritePackError::Unreachable(error.to_string()))?;
        match known.iter().all(|it| it.digest == pack.digest()) {
            true => Ok(()),
            false => Err(WritePackError::Failed("another pack has that id".into())),
        }
    }

    pub(super) async fn on_commit(
        self: Arc<Self>,
        peer: Arc<Peer>,
        CommitUpload { handle, pack, pin, label }: CommitUpload,
    ) -> Result<(), VerifyError> {
        let (cluster, catalog) = (&self.cluster, &self.cluster.catalog);
        let (roster, earlier) =
            futures::try_join!(catalog.roster(), cluster.search(Query::Named(handle)))?;
        let live_nodes = kiln_objects::cluster::confirming_nodes(&roster);
        let least = if roster.len() == 1 { 1 } else { self.copies };
        let (root, copies) = (Link::root(handle, pack), Some((&live_nodes, least)));
        let reached = self.walk(&peer.name, vec![root], copies).await?;
        let mut epoch = cluster.await_epoch().await;
        let mut packs = match pin {
            Some((left_ms, seen_version)) => {
                let request =
                    PinObject { handle, pack, left_ms: Some(left_ms), label, seen_version };
                self.pin(&peer, request, reached).await?
            }
            None => self.hold_reached(&peer.name, reached).await?,
        };
        let (own_epoch, mut pack, mut earlier) = (epoch, pack, earlier);
        // An upload must never replace a complete copy of the same object, because other users may
        // depend on that copy.
        if let Some(&first) = earlier.first().filter(|_| !earlier.contains(&pack))
            && let Ok(reached) =
                self.walk(&peer.name, vec![Link::root(handle, first)], copies).await
        {
            let its_epoch = cluster.epoch();
            if let Ok(its_packs) = self.hold_reached(&peer.name, reached).await {
                packs.extend(its_packs);
                (pack, epoch, earlier) = (first, its_epoch, Vec::new());
            }
        }
        let (missing, ()) = futures::try_join!(
            catalog.name(vec![(handle, pack)], epoch),
            cluster.raise_copies_of_needed(packs, OUTPUT_COPIES)
        )?;
        let lapsed =
            || VerifyError::Unavailable("the node stalled while it checked the object".into());
        if !missing.ok_or_else(lapsed)?.is_empty() {
            return Err(VerifyError::Missing(pack));
        }
        // The pin keeps the upload's own copy anyway, so that is the last resort if the other is lost.
        if pin.is_some() && pack != root.pack {
            let pack = root.pack;
            catalog.name(vec![(handle, pack)], own_epoch).await?.ok_or_else(lapsed)?;
            catalog.write(catalog.shard_of(&pack.0), Command::Supersede { handle, pack }).await?;
        }
        // An earlier copy may be partly lost, and this one is known to be whole. One that is whole
        // too keeps its name, since a pin on it would otherwise need both, and pay for both.
        for pack in earlier.into_iter().filter(|&it| it != pack) {
            if self.walk(&peer.name, vec![Link::root(handle, pack)], copies).await.is_err() {
                catalog
                    .write(catalog.shard_of(&pack.0), Command::Supersede { handle, pack })
                    .await?;
            }
        }
        Ok(())
    }
}
