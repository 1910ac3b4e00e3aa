//! Keeps a copy of the cluster's roster up to date, by fetching only what has changed.
//!
//! Repair and every upload need the roster, which is a megabyte on a large farm. It is cut into *pages* by the
//! nodes' ids, and the caller says which digest it has for each. So the leader remembers nothing of its callers,
//! and a copy stays of use when the leader changes.

use std::sync::Arc;

use kiln_types::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::{Leaders, NoLeader, RosterEntry};

/// Asks a shard for the pages of its roster that differ from the caller's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMembers {
    /// Shard 0 has the cluster's roster, and the others have nearly the same.
    pub shard: ShardId,
    /// The digest of each page that the caller has. An empty page's is zero.
    pub digests: Vec<u64>,
}
shard_call!(GetMembers, "shard.members", Anyone, Vec<(u8, MemberPage)>, |this, _| this.shard);

/// The nodes whose ids begin with one byte, in order. Their `running` and `problems` are left empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MemberPage {
    /// It changes whenever `nodes` does.
    pub digest: u64,
    /// The nodes.
    pub nodes: Vec<RosterEntry>,
}

impl MemberPage {
    /// How many pages a roster has.
    pub const COUNT: usize = 256;

    /// The page that lists `node`.
    pub fn number_of(node: NodeId) -> u8 {
        node.0[0]
    }
}

impl Leaders {
    /// Every node on shard 0's roster, as it is now, with neither its count of attempts nor its problems.
    pub async fn members(&self) -> Result<Vec<RosterEntry>, NoLeader> {
        self.members_of(ShardId(0)).await
    }

    /// The same, from the roster of `shard`.
    pub async fn members_of(&self, shard: ShardId) -> Result<Vec<RosterEntry>, NoLeader> {
        let mut pages = self.member_pages.lock().clone();
        let digests = pages.iter().map(|page| page.digest).collect();
        pages.resize(MemberPage::COUNT, Arc::default());
        for (number, page) in self.call(&GetMembers { shard, digests }).await? {
            pages[usize::from(number)] = page.into();
        }
        let members = pages.iter().flat_map(|page| &page.nodes).cloned().collect();
        *self.member_pages.lock() = pages;
        Ok(members)
    }
}
