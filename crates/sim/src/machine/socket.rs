//! The simulated network, as `kiln-net` wants it.

use std::{
    io::{self, Read},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use kiln_net::{NetError, Peer, Pipe, Transport};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::sleep,
};

use super::network::{EndId, Machine, Network, machine_at};

/// As in the real transport.
const CONNECT_TRIES: usize = 6;
const CONNECT_INTERVAL: Duration = Duration::from_millis(500);

/// Connections from `machine`, in the name of `peer`.
pub(crate) fn dialer(network: &Network, machine: Machine, peer: Peer) -> kiln_net::Network {
    kiln_net::Network::new(Arc::new(Dialer { network: network.clone(), machine, peer }))
}

struct Dialer {
    network: Network,
    machine: Machine,
    peer: Peer,
}

#[async_trait::async_trait]
impl Transport for Dialer {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        let routes = [(self.machine, machine_at(to)), (machine_at(to), self.machine)];
        for _ in 0..CONNECT_TRIES {
            sleep(routes.iter().map(|&route| self.network.wires().latency(route)).sum()).await;
            if !routes.iter().any(|&route| self.network.wires().is_cut(route)) {
                return Ok(Box::new(self.network.open(self.machine, to, self.peer.clone())?));
            }
            sleep(CONNECT_INTERVAL).await;
        }
        Err(NetError::Unreachable("timed out".into()))
    }
}

pub(crate) struct Socket {
    network: Network,
    id: EndId,
}

impl Socket {
    pub(super) fn new(network: Network, id: EndId) -> Self {
        Self { network, id }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.network.wires().close(self.id);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut wires = self.network.wires();
        let end = wires.ends.get_mut(&self.id).ok_or(io::ErrorKind::NotConnected)?;
        if end.arrived.is_empty() && !end.finished {
            end.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let room = buffer.initialize_unfilled_to(buffer.remaining().min(end.arrived.len()));
        let count = end.arrived.read(room)?;
        buffer.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, data: &[u8]) -> Poll<io::Result<usize>> {
        if !data.is_empty() {
            self.network.wires().send(self.id, data.to_vec());
        }
        Poll::Ready(Ok(data.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.network.wires().send(self.id, Vec::new());
        Poll::Ready(Ok(()))
    }
}
