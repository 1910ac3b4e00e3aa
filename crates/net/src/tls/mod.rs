//! The production transport: mutual TLS 1.3 over TCP.

mod authority;
mod buffered;
mod credential;
mod descriptors;
mod identity;
mod invitation;
mod listener;
mod notices;
mod overflow;
mod pool;
mod prover;
mod revocations;
mod socket;
mod strangers;
mod turns;
mod verifier;

use std::{net::SocketAddr, sync::Arc};

pub use authority::{Authority, Certified};
pub use credential::{Credential, CredentialError};
use futures::future::BoxFuture;
pub use identity::Identity;
pub use invitation::{Invitation, InvitationShare};
pub use listener::{Listener, Server};
pub use pool::{PoolApplication, pool_of, pool_prefix};
pub use revocations::{Principal, Revocations, Revoked, fresh_generation};
use tokio::runtime::Handle;
use tokio_rustls::{TlsConnector, client::TlsStream};

use self::{
    buffered::Buffered,
    notices::{BusyNodes, NoticeReader},
};
use crate::{Lane, NetError, Network, Peer, Pipe, Precedence, Role, Transport};

/// Where each lane's connections and handlers run.
#[derive(Clone)]
pub struct Runtimes {
    /// For control calls, and for the streams that peers open.
    pub control: Handle,
    /// For those of [`Precedence::Replica`].
    pub raft: Handle,
    /// For bulk calls, and for the handshakes of incoming connections.
    pub bulk: Handle,
    /// For accepting connections and sorting them, and for replicas' handshakes.
    pub accepting: Handle,
}

impl Runtimes {
    /// Everything on the runtime that the caller is in.
    pub fn current() -> Self {
        Self::all_on(&Handle::current())
    }

    /// Everything on one runtime.
    pub fn all_on(runtime: &Handle) -> Self {
        let [control, raft, bulk, accepting] = [(); 4].map(|()| runtime.clone());
        Self { control, raft, bulk, accepting }
    }

    fn of(&self, lane: Lane, precedence: Precedence) -> &Handle {
        match (lane, precedence) {
            (Lane::Control, Precedence::Replica) => &self.raft,
            (Lane::Control, _) => &self.control,
            (Lane::Bulk, _) => &self.bulk,
        }
    }
}

/// Dials nodes, and accepts no listener but a node of the credential's cluster.
pub struct Tls {
    credential: Credential,
    runtimes: Runtimes,
    busy: Arc<BusyNodes>,
}

impl Tls {
    /// A transport whose connections are made with `credential`.
    pub fn new(credential: &Credential, runtimes: Runtimes) -> Self {
        Self { credential: credential.clone(), runtimes, busy: Arc::default() }
    }

    /// A network over [`Self::new`].
    pub fn network(credential: &Credential, runtimes: Runtimes) -> Network {
        Network::new(Arc::new(Self::new(credential, runtimes)))
    }

    /// Whom the node at `to` proves itself to be, even if its credential has expired.
    pub async fn certified_at(&self, to: SocketAddr) -> Result<Certified, NetError> {
        let pipe = self.handshake(socket::connect(to, Precedence::Person).await?, None).await?;
        self.credential.peer_certificate(pipe.get_ref().1)
    }

    async fn handshake<P: Pipe>(
        &self,
        pipe: P,
        precedence: Option<Precedence>,
    ) -> Result<TlsStream<P>, NetError> {
        let name = turns::name_of(precedence);
        Ok(TlsConnector::from(self.credential.client()).connect(name, pipe).await?)
    }

    fn admit(&self, pipe: TlsStream<impl Pipe>) -> Result<Box<dyn Pipe>, NetError> {
        let node = self.credential.peer_certificate(pipe.get_ref().1)?.identity;
        // Passed on as it is, the error would seem to be about this side's credential.
        let distrust = |error: NetError| NetError::Untrusted(error.to_string());
        let admitted = match self.credential.trusts_expired_nodes {
            true => self.credential.revocations().admit_even_if_expired(&node),
            false => self.credential.revocations().admit(&node),
        };
        Ok(admitted.map_err(distrust)?.guard(pipe))
    }
}

#[async_trait::async_trait]
impl Transport for Tls {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        self.connect_as(to, Precedence::Node).await
    }

    async fn connect_as(
        &self,
        to: SocketAddr,
        precedence: Precedence,
    ) -> Result<Box<dyn Pipe>, NetError> {
        let is_node = self.credential.holder().role == Role::Node;
        let precedence = if is_node { precedence } else { Precedence::Person };
        let socket = Buffered::new(socket::connect(to, precedence).await?);
        let socket = socket.with_notices(NoticeReader { node: to, busy: self.busy.clone() });
        self.admit(self.handshake(socket, Some(precedence)).await?)
    }

    async fn connect_for(&self, _: &Peer, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        Ok(Box::new(socket::connect(to, Precedence::Node).await?))
    }

    async fn connect_inside(&self, tunnel: Box<dyn Pipe>) -> Result<Box<dyn Pipe>, NetError> {
        self.admit(self.handshake(tunnel, None).await?)
    }

    async fn probe_machine(&self, to: SocketAddr) {
        socket::probe_machine(to).await;
    }

    /// A leader has called every node of the cluster, and needs its descriptors for their sessions.
    fn room_for_pool(&self) -> usize {
        usize::try_from(descriptors::limit() / 16).unwrap_or(usize::MAX)
    }

    fn is_busy(&self, node: SocketAddr) -> bool {
        self.busy.contains(node)
    }

    fn spawn(&self, lane: Lane, precedence: Precedence, task: BoxFuture<'static, ()>) {
        self.runtimes.of(lane, precedence).spawn(task);
    }
}
