//! Finds out whether this node's link loses large packets, by sending its partners
//! [canaries](kiln_net::examine). Such a node keeps its leases, but can neither fetch inputs nor
//! store results.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_net::{Finding, Network, examine};
use tokio::time::sleep_until;

use crate::WorkerShared;

const CHECK_EVERY: Duration = Duration::from_secs(4);
/// They take one second, or longer under load.
const PINGS_TO_DOUBT: u32 = 4;
const PINGS_TO_FAIL: u32 = 15;
const WITNESSES: usize = 4;

/// While all is well, this costs one echo on a connection that stays open.
pub(crate) async fn run(shared: Arc<WorkerShared>) {
    let network = shared.leaders.network();
    let standing = network.with_own_connections();
    let (mut turn, mut has_failed) = (0, false);
    loop {
        sleep_until(shared.next_tick(CHECK_EVERY)).await;
        let witnesses = witnesses(&shared, turn);
        let finding = match witnesses.first() {
            Some(_) if has_failed => Finding::Impaired,
            Some(&it) => examine(PINGS_TO_DOUBT, || network.ping(it), || standing.echo(it)).await,
            None => Finding::Unclear,
        };
        turn += usize::from(finding != Finding::Sound);
        has_failed = finding == Finding::Impaired && is_at_fault(network, witnesses).await;
        shared.loses_large_packets.store(has_failed, Relaxed);
    }
}

/// Some partners, beginning with the one whose `turn` it is. They are in as many racks and on as many
/// machines as can be, so that they are unlikely to share a fault.
fn witnesses(shared: &WorkerShared, turn: usize) -> Vec<SocketAddr> {
    let partners = shared.live_partners();
    let (before, after) = partners.split_at(turn % partners.len().max(1));
    let (mut racks, mut machines) = (BTreeSet::new(), BTreeSet::new());
    let mut ranked = Vec::from_iter(
        after
            .iter()
            .chain(before)
            .map(|it| ((!racks.insert(&it.rack), !machines.insert(&it.machine)), it.node.address)),
    );
    ranked.sort_by_key(|&(repeats, _)| repeats);
    ranked.into_iter().take(WITNESSES).map(|(_, address)| address).collect()
}

/// One canary that gets through clears this node. One that does not may be its witness's fault.
async fn is_at_fault(network: &Network, witnesses: Vec<SocketAddr>) -> bool {
    let needed_count = witnesses.len().min(2);
    let ask = |it| examine(PINGS_TO_FAIL, move || network.ping(it), move || network.canary(it));
    let mut findings = FuturesUnordered::from_iter(witnesses.into_iter().map(ask));
    let mut impaired_count = 0;
    while let Some(finding) = findings.next().await {
        match finding {
            Finding::Sound => return false,
            Finding::Impaired => impaired_count += 1,
            Finding::Unclear => {}
        }
        if impaired_count == needed_count {
            return true;
        }
    }
    false
}
