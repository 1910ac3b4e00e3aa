//! Chooses the nodes that a task's pack is stored on, and stores it there.

use kiln_format::Pack;
use kiln_objects::{
    Result, StoreError,
    cluster::{CopyGoal, Shipment, durability, keepers, ranked},
    wire::WritePack,
};
use kiln_types::{NodeRef, Partners};
use tokio::time::Instant;

use super::{StoreNode, own_disk::StoreDisk};

/// Packs below this size all go to the first partner, over one connection. Larger ones are spread
/// over all the partners' disks.
const SPREAD_FROM_BYTES: usize = 1 << 20;

/// A pack that has been stored.
#[derive(Clone)]
pub(super) struct Shipped {
    pub holders: Vec<NodeRef>,
    /// When the successful try began: each holder has had the pack at some time since then. This is
    /// long after the pack was sealed, if it had to wait for disk space.
    pub since: Instant,
}

impl StoreNode {
    /// Stores a pack on this node and on its partners. Fails at once if the cluster's disks are full.
    pub(super) async fn ship_now(&self, pack: &Pack) -> Result<Shipped> {
        let (Partners { nodes: partners, durability }, since) =
            (self.partners.borrow().clone(), Instant::now());
        let mut preferred = match pack.data.len() < SPREAD_FROM_BYTES {
            true => partners.iter().collect(),
            false => ranked(pack.manifest.id, &partners),
        };
        preferred.retain(|partner| partner.node.id != self.me.node.id);
        preferred.splice(..0, self.check_open().is_ok().then_some(&self.me));
        let goal = CopyGoal {
            least: self.copies.into(),
            durability,
            wanted: self.copies,
            waits_for_slow_nodes: false,
        };
        let disk = StoreDisk(self.disk.clone());
        let (own, request) =
            (Some((self.me.node, &disk as _)), WritePack { pack: pack.clone(), key: None });
        let holders = Shipment::new(&self.cluster, own, request, goal).run(preferred).await?;
        Ok(Shipped { holders, since })
    }

    /// Offers a pack to every keeper that is up, its `holders` first, until `wanted` of them have it.
    /// It fails with fewer, unless fewer keepers are up.
    pub(super) async fn ship_widely(
        &self,
        pack: Pack,
        holders: &[NodeRef],
        wanted: u8,
    ) -> Result<()> {
        let roster = self.cluster.catalog.roster().await?;
        let mut nodes = keepers(pack.manifest.id, &roster);
        nodes.sort_by_key(|info| !holders.contains(&info.node));
        let goal = CopyGoal {
            least: self.copies.into(),
            durability: durability(&roster),
            wanted,
            waits_for_slow_nodes: true,
        };
        let disk = StoreDisk(self.disk.clone());
        let (own, request) = (Some((self.me.node, &disk as _)), WritePack { pack, key: None });
        let least = usize::from(wanted).min(nodes.len());
        match Shipment::new(&self.cluster, own, request, goal).run(nodes).await?.len() {
            count if count >= least => Ok(()),
            count => Err(StoreError::Unavailable(format!("only {count} nodes can take a copy"))),
        }
    }
}
