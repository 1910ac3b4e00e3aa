//! Tells a link that half works from one that is slow, overloaded or down.
//!
//! A *canary* does what real work must: it opens a connection, and sends full packets both ways. It is
//! timed by small pings on connections that are open already, and not by a clock. Overload and slow
//! links hold up both alike, and a dead peer answers neither. So only a fault that tells the two apart,
//! such as a wrong MTU or a firewall that drops new connections, lets many pings overtake a canary.

use std::{future::ready, net::SocketAddr, pin::pin, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::join, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{Access, Call, Lane, NetError, Network, Router};

/// It is more than a jumbo frame holds.
static PADDING: [u8; 9_300] = [0; 9_300];
const PING_GAP: Duration = Duration::from_millis(250);
/// Longer than a pool takes to give up on a connection that some large message has blocked.
const PING_TIMEOUT: Duration = Duration::from_millis(1_750);
const MAX_MISSED_PINGS: u32 = 3;
/// One canary may be unlucky on a lossy link, so another joins it after this many pings.
const PINGS_PER_CANARY: u32 = 5;

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Call for Echo {
    const METHOD: &'static str = "net.echo";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = Bytes;
}

#[derive(Serialize, Deserialize)]
struct BulkPing;

impl Call for BulkPing {
    const METHOD: &'static str = "net.bulk_ping";
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Node;
    type Reply = ();
}

/// What [`examine`] has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// A canary got through.
    Sound,
    /// All the pings did, and no canary.
    Impaired,
    /// The pings did not either, or the peer takes no canaries.
    Unclear,
}

impl Router {
    /// Answers other nodes' canaries and pings. Each part that relies on them may call this.
    pub fn serve_canaries(&mut self) {
        if self.methods().iter().all(|(method, _)| method != Echo::METHOD) {
            self.on_call(|_, Echo(padding)| ready(padding));
            self.on_call(|_, BulkPing| ready(()));
        }
    }
}

impl Network {
    /// Sends full packets to `peer` and back. If they are lost, so is every later call on their
    /// connection, so this needs [a pool of its own](Self::with_own_connections).
    pub async fn echo(&self, peer: SocketAddr) -> Result<(), NetError> {
        self.call(peer, &Echo(Bytes::from_static(&PADDING))).await.map(drop)
    }

    /// Does that on a new connection.
    pub async fn canary(&self, peer: SocketAddr) -> Result<(), NetError> {
        self.with_own_connections().echo(peer).await
    }

    /// Whether `peer` soon answers a small call.
    pub async fn ping(&self, peer: SocketAddr) -> bool {
        matches!(timeout(PING_TIMEOUT, self.call(peer, &Echo(Bytes::new()))).await, Ok(Ok(_)))
    }

    /// The same, but it also waits for a turn on both ends' bulk runtimes, which accept connections.
    pub async fn ping_both_lanes(&self, peer: SocketAddr) -> bool {
        let (control, bulk) = (self.ping(peer), self.call(peer, &BulkPing));
        let control = async { control.await.then_some(()).ok_or(()) };
        futures::future::try_join(control, async { Ok(bulk.await) }).await.is_ok()
    }
}

/// Sends canaries until one gets through, or until `ping_count` pings have, one after the other.
/// There are at most four pings in a second.
pub async fn examine<P, C>(ping_count: u32, ping: impl Fn() -> P, canary: impl Fn() -> C) -> Finding
where
    P: Future<Output = bool>,
    C: Future<Output = Result<(), NetError>>,
{
    let (mut canaries, mut answered_count, mut missed_count) = (FuturesUnordered::new(), 0, 0);
    while answered_count < ping_count {
        if (answered_count + missed_count) % PINGS_PER_CANARY == 0 {
            canaries.push(canary());
        }
        let mut ping = pin!(join(ping(), sleep(PING_GAP)));
        let is_answered = loop {
            tokio::select! {
                biased;
                Some(result) = canaries.next() => match result {
                    Ok(()) => return Finding::Sound,
                    Err(error) if error.is_link_failure() => {}
                    Err(_) => return Finding::Unclear,
                },
                (is_answered, ()) = &mut ping => break is_answered,
            }
        };
        *if is_answered { &mut answered_count } else { &mut missed_count } += 1;
        if missed_count > MAX_MISSED_PINGS {
            return Finding::Unclear;
        }
    }
    Finding::Impaired
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    async fn finding(ping: (u64, bool), canary: (u64, Result<(), NetError>)) -> Finding {
        let after = |ms| sleep(Duration::from_millis(ms));
        examine(
            12,
            || after(ping.0).map(|()| ping.1),
            || after(canary.0).map(|()| canary.1.clone()),
        )
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_canary_counts_against_a_link_only_if_pings_are_prompt() {
        assert_eq!(finding((1, true), (20_000, Ok(()))).await, Finding::Impaired);
        assert_eq!(finding((1, true), (1, Err(NetError::Refused))).await, Finding::Impaired);
        assert_eq!(finding((3_000, true), (20_000, Ok(()))).await, Finding::Sound);
        assert_eq!(finding((1, false), (1, Err(NetError::Refused))).await, Finding::Unclear);
        let is_behind = NetError::Version { ours: 2, theirs: 1 };
        assert_eq!(finding((1, true), (1, Err(is_behind))).await, Finding::Unclear);
    }
}
