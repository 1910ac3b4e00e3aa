//! Keeps two processes from acting as one replica, as when a node's folder is copied to another machine
//! and the first boots again.
//!
//! Each passes the recovery rule, which takes the replica's last process to be dead. So a replica that
//! starts also *claims* its id for its address, in the rule's first round, and its peers then ignore that id
//! at any other. The second round shows that no other process has claimed it meanwhile. To its peers the
//! older process is then as good as dead, and the newer has merely come back with an old disk.
//!
//! A process that cannot get a floor could not take the other's place, so it claims nothing while that one lives.

use std::{collections::BTreeMap, net::SocketAddr};

use kiln_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::raft::{RaftMember, ReplicaId};

/// For each node, the replica that last started there, and where its process listens.
pub(crate) type ClaimList = BTreeMap<NodeId, (ReplicaId, SocketAddr)>;

/// What a node knows of one shard's claims.
#[derive(Default)]
pub(crate) struct Claims {
    peers: Mutex<ClaimList>,
    /// Where a peer says that this node's own replica has been claimed, if that is elsewhere.
    pub rival: watch::Sender<Option<SocketAddr>>,
}

impl Claims {
    pub fn accept(&self, id: ReplicaId, member: &RaftMember) {
        self.peers.lock().insert(member.node, (id, member.address));
    }

    /// A node with no replica hears no claims, so those that it heard earlier go out of date. A new
    /// replica takes its leader's.
    pub fn replace(&self, claims: ClaimList) {
        *self.peers.lock() = claims;
    }

    pub fn list(&self) -> ClaimList {
        self.peers.lock().clone()
    }

    /// Where the replica `id` on `node` has claimed to be.
    pub fn address(&self, id: ReplicaId, node: NodeId) -> Option<SocketAddr> {
        self.peers.lock().get(&node).filter(|it| it.0 == id).map(|it| it.1)
    }

    /// Whether the replica `id` has been claimed at another address than `member`'s.
    pub fn is_displaced(&self, id: ReplicaId, member: &RaftMember) -> bool {
        self.address(id, member.node).is_some_and(|address| address != member.address)
    }

    /// Takes over the claims that were made before this process started.
    pub fn inherit(&self, theirs: &ClaimList, me: &RaftMember) {
        let mut peers = self.peers.lock();
        for (&node, &claim) in theirs.iter().filter(|(node, _)| **node != me.node) {
            peers.entry(node).or_insert(claim);
        }
    }

    /// Forgets each claim that `theirs` has at another address, so that a further round inherits that
    /// one. Returns whether there was any.
    pub fn drop_disputed(&self, theirs: &ClaimList) -> bool {
        let mut peers = self.peers.lock();
        let count = peers.len();
        peers.retain(|node, ours| theirs.get(node).is_none_or(|it| it.0 != ours.0 || it == ours));
        peers.len() < count
    }

    /// Notes a rival if a peer's list has one for this node's replica `id`, and returns whether it has.
    pub fn find_rival(&self, theirs: &ClaimList, id: ReplicaId, me: &RaftMember) -> bool {
        let claim = theirs.get(&me.node).filter(|it| it.0 == id && it.1 != me.address);
        claim.inspect(|it| _ = self.rival.send_replace(Some(it.1))).is_some()
    }
}
