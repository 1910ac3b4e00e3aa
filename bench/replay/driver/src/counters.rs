//! Follows the nodes' counters through a replay.
//!
//! A node counts from its own start and takes its counters with it when it dies. So nodes are asked
//! all through the replay, and a dead one loses only what it did since it last answered.

use std::{collections::BTreeMap, convert::Infallible, net::SocketAddr, time::Duration};

use futures::{StreamExt, stream};
use kiln_client::{Client, NodeStats};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::{Error, milliseconds};

const ASK_TIMEOUT: Duration = Duration::from_secs(2);
const NODES_ASKED_AT_ONCE: usize = 256;
/// Rounds are this far apart for each node, so that asking costs a large cluster no more than a
/// small one.
const PAUSE_PER_NODE: Duration = Duration::from_millis(5);
const MIN_PAUSE: Duration = Duration::from_millis(500);

/// What the nodes did between the end of ingest and the last join.
#[derive(Debug, Serialize)]
pub struct Totals {
    /// Object data sent between nodes.
    pub bytes_moved: u64,
    /// The most of that which one node sent.
    pub busiest_sender_bytes: u64,
    /// Chunks that nodes fetched before any task asked to read them.
    pub bytes_prefetched: u64,
    /// Those of them that no task read, less any from before the replay that one now did.
    pub bytes_never_read: u64,
    /// Durable copies on the nodes' disks when the clock started.
    pub stored_bytes_after_ingest: u64,
    /// What their caches held then. On a fresh cluster, nothing.
    pub cached_bytes_after_ingest: u64,
    /// The sum of each node's peak.
    pub peak_slots_held: u32,
    /// The highest of those peaks.
    pub peak_slots_held_on_one_node: u32,
    /// Processor time of all node processes, guests included.
    pub node_cpu_ms: f64,
    /// The most of that which one node took.
    pub busiest_node_cpu_ms: f64,
    /// Nodes that did not answer at the end, and so count only up to their last answer.
    pub silent_nodes: usize,
}

/// One node's share.
#[derive(Debug, Default)]
struct Tally {
    /// Its last answer. Until there is one, there is nothing to count from.
    last: Option<NodeStats>,
    is_silent: bool,
    sent_bytes: u64,
    prefetched_bytes: u64,
    unread_bytes: i64,
    cpu: Duration,
    peak_slots_held: u32,
}

impl Tally {
    /// For a node that has yet to start, and so will count from zero.
    fn unborn() -> Self {
        Self { last: Some(NodeStats::default()), ..Self::default() }
    }

    fn add(&mut self, answer: Option<NodeStats>) {
        self.is_silent = answer.is_none();
        let Some(now) = answer else { return };
        let Some(last) = self.last.replace(now.clone()) else { return };
        let has_restarted = now.cpu < last.cpu || now.sent_bytes < last.sent_bytes;
        let since = if has_restarted { NodeStats::default() } else { last };
        self.sent_bytes += now.sent_bytes - since.sent_bytes;
        self.prefetched_bytes += now.prefetched_bytes.saturating_sub(since.prefetched_bytes);
        self.unread_bytes += now.unread_bytes as i64 - since.unread_bytes as i64;
        self.cpu += now.cpu - since.cpu;
        self.peak_slots_held = self.peak_slots_held.max(now.peak_slots_held);
    }
}

pub struct Counters<'a> {
    client: &'a Client,
    nodes: BTreeMap<SocketAddr, Tally>,
    stored_bytes: u64,
    cached_bytes: u64,
}

impl<'a> Counters<'a> {
    pub async fn start(client: &'a Client) -> Result<Self, Error> {
        let nodes = client.status().await?.nodes;
        let nodes = nodes.iter().map(|node| (node.address, Tally::default())).collect();
        let mut counters = Self { client, nodes, stored_bytes: 0, cached_bytes: 0 };
        counters.ask_all().await;
        for stats in counters.nodes.values().filter_map(|tally| tally.last.as_ref()) {
            counters.stored_bytes += stats.stored_bytes;
            counters.cached_bytes += stats.cached_bytes;
        }
        Ok(counters)
    }

    /// Keeps asking, until it is dropped.
    pub async fn follow(&mut self) -> Infallible {
        loop {
            sleep(MIN_PAUSE.max(PAUSE_PER_NODE * self.nodes.len() as u32)).await;
            self.ask_all().await;
        }
    }

    pub async fn finish(mut self) -> Totals {
        self.ask_all().await;
        if let Ok(Ok(status)) = timeout(ASK_TIMEOUT, self.client.status()).await {
            let known_count = self.nodes.len();
            for node in status.nodes {
                self.nodes.entry(node.address).or_insert_with(Tally::unborn);
            }
            if self.nodes.len() > known_count {
                self.ask_all().await;
            }
        }
        let each = || self.nodes.values();
        Totals {
            bytes_moved: each().map(|it| it.sent_bytes).sum(),
            busiest_sender_bytes: each().map(|it| it.sent_bytes).max().unwrap_or(0),
            bytes_prefetched: each().map(|it| it.prefetched_bytes).sum(),
            bytes_never_read: each().map(|it| it.unread_bytes).sum::<i64>().max(0) as u64,
            stored_bytes_after_ingest: self.stored_bytes,
            cached_bytes_after_ingest: self.cached_bytes,
            peak_slots_held: each().map(|it| it.peak_slots_held).sum(),
            peak_slots_held_on_one_node: each().map(|it| it.peak_slots_held).max().unwrap_or(0),
            node_cpu_ms: milliseconds(each().map(|it| it.cpu).sum()),
            busiest_node_cpu_ms: milliseconds(each().map(|it| it.cpu).max().unwrap_or_default()),
            silent_nodes: each().filter(|it| it.is_silent).count(),
        }
    }

    async fn ask_all(&mut self) {
        let client = self.client;
        let ask = async |(&address, tally): (&SocketAddr, &mut Tally)| {
            let reset_peak = tally.last.is_none();
            let answer = timeout(ASK_TIMEOUT, client.node_stats(address, reset_peak)).await;
            tally.add(answer.ok().and_then(Result::ok));
        };
        stream::iter(&mut self.nodes).for_each_concurrent(NODES_ASKED_AT_ONCE, ask).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tally_keeps_what_a_node_did_before_it_fell_silent_or_restarted() {
        let stats = |count, peak_slots_held| NodeStats {
            sent_bytes: count,
            cpu: Duration::from_secs(count),
            peak_slots_held,
            ..NodeStats::default()
        };
        let mut tally = Tally::default();
        for answer in
            [None, Some(stats(100, 9)), Some(stats(130, 3)), None, Some(stats(5, 1)), None]
        {
            tally.add(answer);
        }
        assert_eq!((tally.sent_bytes, tally.cpu.as_secs(), tally.peak_slots_held), (35, 35, 3));
        assert!(tally.is_silent);
    }
}
