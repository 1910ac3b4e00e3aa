//! A node's one port. Handshakes are done on the bulk runtime, so that a storm of them delays no
//! lease, and each connection then moves to its lane's runtime.

use std::{collections::VecDeque, io, net::SocketAddr, sync::Arc, time::Duration};

use socket2::{Domain, Socket, Type};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::AbortHandle,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{Credential, Runtimes, credential::holder_of, socket};
use crate::{Lane, NetError, Peer, Role, Router, hello::Purpose};

const BACKLOG: i32 = 4096;
const HANDSHAKES: usize = 2048;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Nodes and people are counted apart, so that no user can lock the nodes out.
const NODE_CONNECTIONS: usize = 16_384;
const CLIENT_CONNECTIONS: usize = 8192;
/// The pause after `accept` fails, usually for want of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// A port that is bound, and not yet served.
pub struct Listener {
    socket: std::net::TcpListener,
    address: SocketAddr,
}

/// Closes the port and its connections when it is dropped.
#[must_use]
pub struct Server {
    _stop: DropGuard,
}

impl Listener {
    /// Binds `address`, even if connections of an earlier process linger there.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        let socket = std::net::TcpListener::from(socket);
        Ok(Self { address: socket.local_addr()?, socket })
    }

    /// The address, with the port that was chosen if 0 was asked for.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves `router` to holders of credentials from the same authority as `credential`.
    pub fn serve(
        self,
        credential: &Credential,
        router: Router,
        runtimes: Runtimes,
    ) -> io::Result<Server> {
        let bulk = runtimes.bulk.clone();
        let _entered = bulk.enter();
        let listener = TcpListener::from_std(self.socket)?;
        let stop = CancellationToken::new();
        let gate = Gate {
            acceptor: credential.server.clone().into(),
            router,
            runtimes,
            nodes: Semaphore::new(NODE_CONNECTIONS),
            clients: Semaphore::new(CLIENT_CONNECTIONS),
            stop: stop.clone(),
        };
        bulk.spawn(stop.clone().run_until_cancelled_owned(Arc::new(gate).accept(listener)));
        Ok(Server { _stop: stop.drop_guard() })
    }
}

struct Gate {
    acceptor: TlsAcceptor,
    router: Router,
    runtimes: Runtimes,
    nodes: Semaphore,
    clients: Semaphore,
    stop: CancellationToken,
}

impl Gate {
    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = VecDeque::<AbortHandle>::new();
        loop {
            let accepted = listener.accept().await;
            while handshakes.pop_front_if(|oldest| oldest.is_finished()).is_some() {}
            // The oldest gives way, so strangers who connect and say nothing cannot hold the door.
            if accepted.is_err() || handshakes.len() >= HANDSHAKES {
                handshakes.pop_front().iter().for_each(AbortHandle::abort);
            }
            match accepted {
                Ok((socket, from)) => {
                    handshakes
                        .push_back(tokio::spawn(self.clone().admit(socket, from)).abort_handle());
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn admit(self: Arc<Self>, socket: TcpStream, from: SocketAddr) {
        let greeted = timeout(HANDSHAKE_TIMEOUT, self.handshake(socket)).await;
        let (pipe, peer, purpose) = match greeted.unwrap_or(Err(NetError::Silent)) {
            Ok(greeted) => greeted,
            Err(error) => return tracing::debug!(%from, %error, "turned a connection away"),
        };
        let lane = if matches!(purpose, Purpose::BulkCalls) { Lane::Bulk } else { Lane::Control };
        let serve =
            self.stop.clone().run_until_cancelled_owned(self.clone().serve(pipe, peer, purpose));
        self.runtimes.of(lane).spawn(serve);
    }

    async fn handshake(
        &self,
        socket: TcpStream,
    ) -> Result<(Box<TlsStream<TcpStream>>, Peer, Purpose), NetError> {
        let mut pipe = match self.acceptor.accept(socket::tune(socket)?).into_fallible().await {
            Ok(pipe) => Box::new(pipe),
            Err((error, mut socket)) => {
                // Closing with bytes unread would reset the connection, and lose the alert that says why.
                let _ = tokio::io::copy(
                    &mut tokio::io::AsyncReadExt::take(&mut socket, 4096),
                    &mut tokio::io::sink(),
                )
                .await;
                return Err(error.into());
            }
        };
        let peer = pipe.get_ref().1.peer_certificates().and_then(|chain| holder_of(chain.first()?));
        let peer =
            peer.ok_or_else(|| NetError::Untrusted("the certificate names nobody".into()))?;
        let purpose = self.router.greet(&mut pipe, &peer).await?;
        Ok((pipe, peer, purpose))
    }

    async fn serve(
        self: Arc<Self>,
        mut pipe: Box<TlsStream<TcpStream>>,
        peer: Peer,
        purpose: Purpose,
    ) {
        let places = if peer.role == Role::Node { &self.nodes } else { &self.clients };
        let Ok(_place) = places.try_acquire() else {
            return tracing::warn!(peer.name, "too many connections; closing this one");
        };
        if socket::adopt(pipe.get_mut().0).is_ok() {
            self.router.serve_greeted(pipe, peer, purpose).await;
        }
    }
}
