//! Whom a node answers while it may have missed a revocation.

use kiln_consensus::{FORCE_RECOVER_METHOD, HARMLESS_METHODS};
use kiln_net::{Call, Forward, ForwardBulk, Role, Router};
use kiln_protocol::{
    GetConfig, GetNodeStats, GetRoster, Identify, WhoLeads,
    trust::{KeepsRevocation, Renew},
    watch::Peek,
};
use kiln_store::Store;
use kiln_worker::Worker;

use super::RevocationList;

/// With consensus's own, these find out why a cluster is down. A renewal carries its own proof.
const ALWAYS_OPEN: [&str; 6] = [
    WhoLeads::METHOD,
    Identify::METHOD,
    GetNodeStats::METHOD,
    GetRoster::METHOD,
    KeepsRevocation::METHOD,
    Renew::METHOD,
];
/// What else a person can read or change, they can only with a shard's leader, which is not cut off.
const NEED_A_LEASE: [&str; 2] = [FORCE_RECOVER_METHOD, GetConfig::METHOD];
/// A leader takes what these pass on for this node's own call, so it cannot refuse the revoked.
const PASSED_ON: [&str; 2] = [Forward::METHOD, ForwardBulk::METHOD];
/// The methods whose names start with one of these read or write users' objects, results or logs.
const OF_DATA: [&str; 3] = ["store.", "kv.", Peek::METHOD];

pub(super) fn install(router: &mut Router, own_name: String, list: RevocationList, worker: Worker) {
    router.gate(move |peer, method| {
        let is_informed = || list.is_sure() && worker.is_in_touch();
        match peer.role {
            // Whoever has this node's own key has its disk too.
            Role::Node if method == FORCE_RECOVER_METHOD => peer.name == own_name || is_informed(),
            // Any shard sends its list before its first lease, and jobs must go on without shard 0.
            Role::Node if OF_DATA.iter().any(|start| method.starts_with(start)) => {
                worker.is_in_touch() || list.is_sure()
            }
            // Nodes must elect the leaders that know who is revoked.
            Role::Node => !PASSED_ON.contains(&method) || is_informed(),
            _ if NEED_A_LEASE.contains(&method) || Store::GUARDED_METHODS.contains(&method) => {
                is_informed()
            }
            _ => {
                ALWAYS_OPEN.contains(&method)
                    || HARMLESS_METHODS.contains(&method)
                    || list.is_sure()
            }
        }
    });
}
