//! Endpoints inside one process, for tests. They use no sockets, so they work with paused time.
//!
//! ```
//! # use kiln_net::{Role, Router, testing::Hub};
//! let hub = Hub::new();
//! let (node, user) = (hub.endpoint("n0", Role::Node), hub.endpoint("ada", Role::User));
//! node.serve(Router::new());
//! let (network, to) = (user.network(), node.address());
//! ```

mod processor;

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use futures::future::{pending, select};
use parking_lot::Mutex;
use tokio::io::duplex;
use tokio_util::sync::CancellationToken;

pub use self::processor::{Costs, Processor};
use crate::{
    Identity, NetError, Network, Peer, Pipe, Precedence, Prover, Role, Router, Transport, hello,
};

const PIPE_BYTES: usize = 256 << 10;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

/// Joins endpoints together.
#[derive(Clone, Default)]
pub struct Hub(Arc<Mutex<BTreeMap<SocketAddr, EndpointState>>>);

#[derive(Clone, Default)]
struct EndpointState {
    router: Option<Arc<Router>>,
    stopped: CancellationToken,
    cut: CancellationToken,
    is_stalled: bool,
    processor: Option<Processor>,
    /// Each connection that it has accepted holds a clone while it is open.
    open: Arc<()>,
    accepted: Accepted,
}

/// The connections that an endpoint has accepted.
#[derive(Clone, Copy, Debug, Default)]
pub struct Accepted {
    /// How many there have been.
    pub count: usize,
    /// The most that were open at once.
    pub peak_count: usize,
}

impl Hub {
    /// A hub with no endpoints.
    pub fn new() -> Self {
        Self::default()
    }

    /// A new endpoint with an address of its own. It refuses connections until it serves.
    pub fn endpoint(&self, name: &str, role: Role) -> Endpoint {
        let mut hosts = self.0.lock();
        let address = (Ipv4Addr::from(0x0a00_0001 + hosts.len() as u32), 7000).into();
        hosts.insert(address, EndpointState::default());
        Endpoint { hub: self.clone(), address, peer: Peer { name: name.into(), role } }
    }

    fn with_host<T>(&self, address: SocketAddr, change: impl FnOnce(&mut EndpointState) -> T) -> T {
        change(self.0.lock().entry(address).or_default())
    }
}

/// One node or client.
#[derive(Clone)]
pub struct Endpoint {
    hub: Hub,
    address: SocketAddr,
    peer: Peer,
}

impl Endpoint {
    /// Where others reach it.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The same address, with another's credential.
    pub fn renamed(&self, name: &str) -> Self {
        Self { peer: Peer { name: name.into(), ..self.peer }, ..self.clone() }
    }

    /// A new pool of connections that are made in this endpoint's name.
    pub fn network(&self) -> Network {
        Network::new(Arc::new(self.clone()))
    }

    /// What it has in place of a credential.
    pub fn prover(&self) -> Arc<dyn Prover> {
        Arc::new(self.clone())
    }

    /// From now on its handshakes and its new connections' packets take `processor`'s time, except for Raft's.
    pub fn run_on(&self, processor: &Processor) {
        self.hub.with_host(self.address, |host| host.processor = Some(processor.clone()));
    }

    /// What it has accepted so far.
    pub fn accepted(&self) -> Accepted {
        self.hub.with_host(self.address, |host| host.accepted)
    }

    /// Starts to accept connections.
    pub fn serve(&self, router: Router) {
        self.hub.with_host(self.address, |host| host.router.replace(Arc::new(router)));
    }

    /// As if the process died: its connections close, and new ones are refused until it serves again.
    pub fn stop(&self) {
        self.hub.with_host(self.address, |host| {
            std::mem::take(&mut host.stopped).cancel();
            host.router.take()
        });
    }

    /// As if its cable were pulled: its connections go silent for good, and new ones time out.
    pub fn cut(&self) {
        self.hub.with_host(self.address, |host| host.cut.cancel());
    }

    /// Like [`Self::cut`], but its machine still answers probes, as if only its process were
    /// paused.
    pub fn stall(&self) {
        self.cut();
        self.hub.with_host(self.address, |host| host.is_stalled = true);
    }

    /// Lets new connections through again.
    pub fn heal(&self) {
        self.hub.with_host(self.address, |host| {
            host.is_stalled = false;
            if host.cut.is_cancelled() {
                host.cut = CancellationToken::new();
            }
        });
    }
}

#[async_trait::async_trait]
impl Transport for Endpoint {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        self.connect_as(to, Precedence::Node).await
    }

    async fn connect_as(
        &self,
        to: SocketAddr,
        precedence: Precedence,
    ) -> Result<Box<dyn Pipe>, NetError> {
        let address = to;
        let [from, to] = [self.address, to].map(|at| self.hub.with_host(at, |host| host.clone()));
        if from.cut.is_cancelled() || to.cut.is_cancelled() {
            tokio::time::sleep(CONNECT_TIMEOUT).await;
            return Err(NetError::Unreachable("timed out".into()));
        }
        let router = to.router.ok_or(NetError::Refused)?;
        self.hub.with_host(address, |EndpointState { open, accepted, .. }| {
            accepted.count += 1;
            accepted.peak_count = accepted.peak_count.max(Arc::strong_count(open) - 1);
        });
        let ends = [from.processor, to.processor]
            .map(|it| it.filter(|_| precedence != Precedence::Replica));
        for processor in ends.iter().flatten() {
            processor.shake_hands().await;
        }
        let ((near, mut near_relay), (far, mut far_relay)) =
            (duplex(PIPE_BYTES), duplex(PIPE_BYTES));
        tokio::spawn(
            to.stopped.clone().run_until_cancelled_owned(router.serve(far, self.peer.clone())),
        );
        tokio::spawn(async move {
            let _open = to.open;
            tokio::select! {
                biased;
                () = either(&from.cut, &to.cut) => pending().await,
                () = either(&from.stopped, &to.stopped) => {}
                () = processor::carry([&mut near_relay, &mut far_relay], ends) => {}
            }
        });
        Ok(Box::new(near))
    }

    async fn connect_for(&self, peer: &Peer, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        Self { peer: peer.clone(), ..self.clone() }.connect(to).await
    }

    async fn probe_machine(&self, to: SocketAddr) {
        let is_cut = |at| self.hub.with_host(at, |it| it.cut.is_cancelled() && !it.is_stalled);
        if is_cut(self.address) || is_cut(to) {
            pending().await
        }
    }
}

#[async_trait::async_trait]
impl Prover for Endpoint {
    fn secret(&self) -> [u8; 32] {
        Trusting(self.peer.clone()).secret()
    }

    async fn shake_hands(
        &self,
        pipe: Box<dyn Pipe>,
        is_dialler: bool,
    ) -> Result<(Box<dyn Pipe>, Identity), NetError> {
        if let Some(processor) = self.hub.with_host(self.address, |host| host.processor.clone()) {
            processor.shake_hands().await;
        }
        Trusting(self.peer.clone()).shake_hands(pipe, is_dialler).await
    }

    fn guard(&self, _: &Identity, pipe: Box<dyn Pipe>) -> Result<Box<dyn Pipe>, NetError> {
        Ok(pipe)
    }
}

/// Stands in for a credential where there is no TLS. It takes each peer's word for who they are.
pub struct Trusting(pub Peer);

#[async_trait::async_trait]
impl Prover for Trusting {
    fn secret(&self) -> [u8; 32] {
        blake3::hash(self.0.name.as_bytes()).into()
    }

    async fn shake_hands(
        &self,
        mut pipe: Box<dyn Pipe>,
        _: bool,
    ) -> Result<(Box<dyn Pipe>, Identity), NetError> {
        hello::write(&mut pipe, &self.0).await?;
        let who = Identity { expires_s: u64::MAX, ..Identity::of(hello::read(&mut pipe).await?) };
        Ok((pipe, who))
    }

    fn guard(&self, _: &Identity, pipe: Box<dyn Pipe>) -> Result<Box<dyn Pipe>, NetError> {
        Ok(pipe)
    }
}

async fn either(one: &CancellationToken, other: &CancellationToken) {
    select(std::pin::pin!(one.cancelled()), std::pin::pin!(other.cancelled())).await;
}
