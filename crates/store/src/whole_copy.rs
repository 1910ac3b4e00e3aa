//! Tells a stored copy of an object that is whole from one that has lost a part.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, future::select_ok};
use kiln_catalog::{Holder, Standing};
use kiln_format::Link;
use kiln_net::{Peer, Role};
use kiln_objects::{
    Result,
    wire::{FindWholeCopy, MAX_COMPARED_COPIES, VerifyError},
};
use kiln_types::{FIRST_OPERATOR, Object, PackId};
use tokio::time::timeout;

use super::{
    Store, StoreNode,
    confirm_copies::{MAX_LAYERS, most_packs_of},
};

/// A shard may have no leader, and a read may well do without it.
const CATALOG_WAIT: Duration = Duration::from_secs(3);

impl Store {
    /// Whether `object` needs a pack that was never collected, and yet is on none of its holders.
    pub async fn is_lost(&self, user: &str, object: &Object) -> bool {
        let Some(root) = self.hinted_root(object) else { return false };
        let Err(VerifyError::Missing(pack)) = self.node.walk(user, vec![root], None).await else {
            return false;
        };
        self.cluster().catalog.inspect(&[pack]).await.is_ok_and(|listed| !listed.is_empty())
    }
}

impl StoreNode {
    pub(super) async fn on_find_whole_copy(
        self: Arc<Self>,
        peer: Arc<Peer>,
        FindWholeCopy { handle, mut packs }: FindWholeCopy,
    ) -> Option<PackId> {
        packs.truncate(MAX_COMPARED_COPIES);
        for &pack in &packs {
            let check = self.are_all_packs_in_reach(Link::root(handle, pack));
            if timeout(CATALOG_WAIT, check).await.ok()?.ok()? {
                return Some(pack);
            }
        }
        // References also lead to what was only stored beside the object, so its own links decide.
        let (this, user) =
            (&self, if peer.role == Role::User { &peer.name } else { FIRST_OPERATOR });
        let walk = |&pack| {
            async move { this.walk(user, vec![Link::root(handle, pack)], None).await.map(|_| pack) }
                .boxed()
        };
        packs.first()?;
        Some(select_ok(packs.iter().map(walk)).await.ok()?.0)
    }

    /// Whether the catalog has a copy, on a node that is up, of every pack that `root`'s refers to
    /// however indirectly. It is false if those are too many to look at.
    async fn are_all_packs_in_reach(&self, root: Link) -> Result<bool> {
        let up = self.cluster.recently_up().await;
        let serves = |it: &Holder| {
            matches!(it.standing, Standing::Sound | Standing::Hearsay) && up.contains(&it.node)
        };
        let (mut layer, mut seen) = (vec![root.pack], BTreeSet::from([root.pack]));
        for _ in 0..MAX_LAYERS {
            let mut found = self.cluster.catalog.inspect(&layer).await?;
            found.retain(|it| it.location.holders.iter().any(serves));
            if found.len() < layer.len() {
                break;
            }
            layer =
                found.into_iter().flat_map(|it| it.refs).filter(|&it| seen.insert(it)).collect();
            if layer.is_empty() || seen.len() as u64 > most_packs_of(root.part.len_bytes) {
                break;
            }
        }
        Ok(layer.is_empty())
    }

    /// A copy of an object, other than the one under `root`, whose holders vouch for all its links now.
    pub(super) async fn other_whole_copy(
        &self,
        user: &str,
        root: Link,
        may_be_whole: bool,
    ) -> Result<Option<PackId>> {
        let is_whole =
            async |pack| self.walk(user, vec![Link { pack, ..root }], None).await.is_ok();
        let mut others = self.cluster.named(root.handle()).await?;
        others.retain(|&pack| pack != root.pack);
        if others.is_empty() || may_be_whole && is_whole(root.pack).await {
            return Ok(None);
        }
        while let Some(pack) = others.pop() {
            if is_whole(pack).await {
                return Ok(Some(pack));
            }
        }
        Ok(None)
    }
}
