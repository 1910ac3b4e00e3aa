//! Whom a node answers while it may have missed a revocation.

use kiln_consensus::{FORCE_RECOVER_METHOD, HARMLESS_METHODS};
use kiln_net::{Call, Role, Router};
use kiln_protocol::{
    GetConfig, GetNodeStats, GetRoster, Identify, WhoLeads,
    trust::{KeepsRevocation, Renew},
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
const NEED_A_LEASE: [&str; 3] = [Store::FETCH_METHOD, FORCE_RECOVER_METHOD, GetConfig::METHOD];

pub(super) fn install(router: &mut Router, own_name: String, list: RevocationList, worker: Worker) {
    router.gate(move |peer, method| {
        // Nodes must elect the leaders that know who is revoked. Whoever has this node's own key
        // has its disk too.
        if peer.role == Role::Node && (method != FORCE_RECOVER_METHOD || peer.name == own_name) {
            return true;
        }
        ALWAYS_OPEN.contains(&method)
            || HARMLESS_METHODS.contains(&method)
            || list.is_sure() && (!NEED_A_LEASE.contains(&method) || worker.is_in_touch())
    });
}
