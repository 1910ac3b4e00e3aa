//! Finds out early that a whole machine is out of reach.
//!
//! A node that is only busy or paused is given [`SUSPECT_AFTER`](kiln_protocol::session::SUSPECT_AFTER)
//! to speak. But its kernel still accepts connections. So if all of a machine's nodes are silent and
//! the machine accepts no connection, they are suspected in half that time.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use futures::future::join_all;
use kiln_protocol::session::RENEW_EVERY;
use tokio::time::Instant;

use crate::leader::{Finished, LeaderIo, deadlines::Deadlines, sessions::Contact};

/// This is a little more than the gap between an idle node's renewals.
const PROBE_AFTER: Duration =
    RENEW_EVERY.saturating_mul(2).saturating_add(Duration::from_millis(100));
/// Each probe takes up to three file descriptors.
const MAX_PROBES_AT_ONCE: usize = 256;

#[derive(Default)]
pub(super) struct Reachability {
    /// When to probe each machine. A machine is taken out when it is probed, and put back
    /// when it is next heard from.
    due: Deadlines<Arc<str>>,
    /// Where to probe each of those.
    addresses: BTreeMap<Arc<str>, SocketAddr>,
    under_way: usize,
}

impl Reachability {
    pub(super) fn heard_from(&mut self, contact: &Contact, now: Instant) {
        self.probe_at(contact, now + PROBE_AFTER);
    }

    pub(super) fn probe_at(&mut self, contact: &Contact, at: Instant) {
        self.due.set(contact.machine.clone(), at);
        self.addresses.insert(contact.machine.clone(), contact.node.address);
    }

    /// The leader was paused for `stall`, which must not count as any machine's silence.
    pub(super) fn postpone(&mut self, stall: Duration) {
        self.due.postpone_all(stall);
    }

    pub(super) fn start_probes(&mut self, io: &LeaderIo, now: Instant) {
        let silent = self.due.take_due(now, MAX_PROBES_AT_ONCE - self.under_way);
        let silent = Vec::from_iter(silent.iter().filter_map(|it| self.addresses.remove_entry(it)));
        if silent.is_empty() {
            return;
        }
        self.under_way += silent.len();
        let (leadership, network) = (io.leadership.clone(), io.leaders.network().clone());
        io.spawn(async move {
            // A leader that is itself cut off for a moment must not suspect the whole farm.
            let has_quorum = leadership.confirm().await.is_ok();
            let probes = silent.into_iter().map(async |(machine, address)| {
                (machine, has_quorum && network.is_out_of_reach(address).await)
            });
            Finished::MachineProbes(join_all(Vec::from_iter(probes)).await)
        });
    }

    /// Returns the machines that were out of reach, and have not been heard from since.
    pub(super) fn finish_probes(&mut self, probes: Vec<(Arc<str>, bool)>) -> Vec<Arc<str>> {
        self.under_way -= probes.len();
        let gone = probes.into_iter().filter(|&(_, is_out_of_reach)| is_out_of_reach);
        gone.map(|(machine, _)| machine).filter(|it| self.due.get(it).is_none()).collect()
    }
}
