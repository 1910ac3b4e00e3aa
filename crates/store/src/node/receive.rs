//! Takes packs and objects from clients, whose word is good for nothing.
//!
//! A client cannot tell the catalog what exists or where. Holders report its packs, and a node
//! names its object once it has found all of it.

use std::sync::Arc;

use futures::future::{OptionFuture, join, try_join_all};
use kiln_catalog::{Census, Command, Query};
use kiln_format::{Link, Manifest};
use kiln_net::Role;
use kiln_types::{NodeRef, PackId};

use super::{Node, persist::OUTPUT_COPIES};
use crate::wire::{Commit, Flaw, Keep, KeepError, UploadKey};

impl Node {
    pub(super) async fn on_keep(
        self: Arc<Self>,
        role: Role,
        Keep { pack, key }: Keep,
    ) -> Result<NodeRef, KeepError> {
        let (id, is_from_client) = (pack.manifest.id, role != Role::Node);
        let claim = is_from_client.then(|| self.check_claim(&pack.manifest, key));
        // The catalog's answer is on its way while the pack is verified.
        let (claimed, verified) = join(OptionFuture::from(claim), async { pack.verify() }).await;
        verified.map_err(|error| KeepError::Failed(error.to_string()))?;
        claimed.transpose()?;
        self.check_open()?;
        self.disk.keep(pack).await?;
        if is_from_client {
            self.report_copy(id);
            self.inventory.hurry();
        }
        // Every receipt is for a pack that was on the disk before the store closed.
        self.check_open().map(|()| self.me.node)
    }

    /// Others' uploads may come to refer to a pack once the catalog has it. From then on not even
    /// its writer may put other bytes under its id, on any node.
    async fn check_claim(&self, pack: &Manifest, key: Option<UploadKey>) -> Result<(), KeepError> {
        if !key.is_some_and(|key| key.owns(pack.id)) {
            return Err(KeepError::Failed("the pack's id is not the sender's to use".into()));
        }
        let known = self.cluster.catalog.inspect(&[pack.id]).await;
        let known = known.map_err(|error| KeepError::Unreachable(error.to_string()))?;
        match known.iter().all(|it| it.digest == pack.digest()) {
            true => Ok(()),
            false => Err(KeepError::Failed("another pack has that id".into())),
        }
    }

    pub(super) async fn on_commit(
        self: Arc<Self>,
        Commit { handle, pack }: Commit,
    ) -> Result<(), Flaw> {
        let (cluster, catalog) = (&self.cluster, &self.cluster.catalog);
        let (roster, earlier) =
            futures::try_join!(catalog.roster(), cluster.search(Query::Named(handle)))?;
        let census = Census::of(roster.iter().filter(|it| it.1).map(|it| &it.0));
        let least = if roster.len() == 1 { 1 } else { self.copies };
        let packs = self.vet(Link::root(handle, pack), Some((&census, least))).await?;
        let (missing, ()) = futures::try_join!(
            catalog.name(vec![(handle, pack)]),
            catalog.raise(packs, OUTPUT_COPIES)
        )?;
        if !missing.is_empty() {
            return Err(Flaw::Missing(pack));
        }
        // An earlier copy may be partly lost, and this one is known to be whole.
        let supersede = |pack: PackId| {
            catalog.write(catalog.shard_of(&pack.0), Command::Supersede { handle, pack })
        };
        try_join_all(earlier.into_iter().filter(|&it| it != pack).map(supersede)).await?;
        Ok(())
    }
}
