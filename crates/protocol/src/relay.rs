//! In a large cluster, nodes reach the catalog through a few other nodes.
//!
//! A build has every node call every shard within seconds. Each call would open a connection, so each
//! leader would take thousands of handshakes at its busiest moment. A relay has one connection to each.

use std::time::Duration;

use kiln_net::{Access, Call, Lane, Router};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{CatalogRead, CatalogWrite, Leaders, NoLeader, ShardCall, trust::ListRevoked};

/// Longer than an election, or every node would leave its relay when a leader dies.
const RELAY_TIMEOUT: Duration = Duration::from_secs(8);

/// A call whose answer is the same for every node, so that one may make it for another.
pub trait Relayable: ShardCall + Clone {
    /// The method that asks a node to pass it on.
    const RELAY_METHOD: &'static str;
}

impl Relayable for CatalogWrite {
    const RELAY_METHOD: &'static str = "catalog.relay_write";
}

impl Relayable for CatalogRead {
    const RELAY_METHOD: &'static str = "catalog.relay_read";
}

impl Relayable for ListRevoked {
    const RELAY_METHOD: &'static str = "shard.relay_revoked";
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Relayed<C>(C);

impl<C: Relayable> Call for Relayed<C> {
    const METHOD: &'static str = C::RELAY_METHOD;
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    /// `None` if the relay reached no leader.
    type Reply = Option<C::Answer>;
}

impl Leaders {
    /// Like [`Self::call`], but through a relay if the cluster is large. If the relay fails or is
    /// slow, this node calls the leader itself, and uses another relay from then on.
    pub async fn call_or_relay<C: Relayable>(&self, request: &C) -> Result<C::Answer, NoLeader> {
        if let Some(relay) = self.relay() {
            let relayed = Relayed(request.clone());
            match timeout(RELAY_TIMEOUT, self.network().call(relay, &relayed)).await {
                Ok(Ok(Some(answer))) => return Ok(answer),
                _ => self.abandon_relay(relay),
            }
        }
        self.call(request).await
    }

    pub(crate) fn serve_relay<C: Relayable>(&self, router: &mut Router) {
        let this = self.clone();
        router.on_call(move |_, Relayed::<C>(request)| {
            let this = this.clone();
            async move { this.call(&request).await.ok() }
        });
    }
}
