//! Opens simulated connections, as a transport for `kiln-net`.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use kiln_net::{NetError, Peer, Pipe, Transport};
use tokio::time::sleep;

use super::network::{Machine, SimNetwork, machine_at};

/// As in the real transport.
const CONNECT_TRIES: usize = 6;
const CONNECT_INTERVAL: Duration = Duration::from_millis(500);

/// Connections from `machine`, in the name of `peer`.
pub fn dialer(network: &SimNetwork, machine: Machine, peer: Peer) -> kiln_net::Network {
    kiln_net::Network::new(Arc::new(Dialer { network: network.clone(), machine, peer }))
}

struct Dialer {
    network: SimNetwork,
    machine: Machine,
    peer: Peer,
}

impl Dialer {
    /// Waits for a packet to go there and back, and says whether it did.
    async fn round_trip(&self, to: SocketAddr) -> bool {
        let routes = [(self.machine, machine_at(to)), (machine_at(to), self.machine)];
        sleep(routes.iter().map(|&route| self.network.state().latency(route)).sum()).await;
        let state = self.network.state();
        !state.drops_dials(routes[0]) && !routes.iter().any(|&route| state.is_cut(route))
    }
}

#[async_trait::async_trait]
impl Transport for Dialer {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        for _ in 0..CONNECT_TRIES {
            if self.round_trip(to).await {
                return Ok(Box::new(self.network.open(self.machine, to, self.peer.clone())?));
            }
            sleep(CONNECT_INTERVAL).await;
        }
        Err(NetError::Unreachable("timed out".into()))
    }

    async fn connect_for(&self, peer: &Peer, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        let (network, peer) = (self.network.clone(), peer.clone());
        Self { network, machine: self.machine, peer }.connect(to).await
    }

    async fn probe_machine(&self, to: SocketAddr) {
        if !self.round_trip(to).await {
            std::future::pending().await
        }
    }
}
