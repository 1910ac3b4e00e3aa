//! Connections that behave as TCP's do: ordered, held up by a cut, and resumed when it heals.
//!
//! Bytes move only between steps, while no process runs. A paused process still has its kernel,
//! so it accepts connections and is sent data.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::{DefaultHasher, Hash, Hasher},
    io::{self, Read},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use kiln_net::{NetError, Peer};
use parking_lot::{Mutex, MutexGuard};
use rand::{Rng as _, SeedableRng};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::mpsc,
};

use super::process::now;
use crate::Rng;

/// An index. The machine's address is `10.0.0.index`.
pub type Machine = usize;
/// The two ends of a connection differ in the lowest bit.
pub(super) type EndId = u64;

/// A path whose MTU is wrong loses each packet that is larger than this.
const SMALL_PACKET_BYTES: usize = 1_200;

pub fn address(machine: Machine, port: u16) -> SocketAddr {
    ([10, 0, 0, machine as u8], port).into()
}

pub fn machine_at(address: SocketAddr) -> Machine {
    match address {
        SocketAddr::V4(address) => address.ip().octets()[3].into(),
        SocketAddr::V6(_) => Machine::MAX,
    }
}

#[derive(Clone)]
pub struct SimNetwork(Arc<Mutex<NetworkState>>);

pub(super) struct NetworkState {
    rng: Rng,
    pub ends: BTreeMap<EndId, End>,
    /// The ends that something is on its way to.
    awaiting: BTreeSet<EndId>,
    next_end: EndId,
    listeners: BTreeMap<SocketAddr, mpsc::UnboundedSender<(Socket, Peer)>>,
    /// By sender, then receiver.
    links: BTreeMap<(Machine, Machine), RouteFaults>,
    digest: DefaultHasher,
}

#[derive(Clone, Copy, Default)]
struct RouteFaults {
    cut_until: Duration,
    slow_until: Duration,
    delay_ms: u64,
    loses_large_until: Duration,
    drops_dials_until: Duration,
    narrow_until: Duration,
    time_per_kib: Duration,
    /// When a narrow link will have carried all that it has been given.
    busy_until: Duration,
}

#[derive(Default)]
pub(super) struct End {
    route: (Machine, Machine),
    /// Each with when it is due. An empty one is the end of the stream.
    coming: VecDeque<(Duration, Vec<u8>)>,
    /// Nothing arrives before this, as when TCP has backed off, though newer connections work.
    stalled_until: Duration,
    pub arrived: VecDeque<u8>,
    pub finished: bool,
    pub reader: Option<Waker>,
}

impl End {
    /// Whether the next data will have arrived by `time`. What is lost holds up all behind it.
    fn has_data_by(&self, time: Duration, link: RouteFaults) -> bool {
        self.coming.front().is_some_and(|(due, data)| {
            let is_lost = data.len() > SMALL_PACKET_BYTES && now() < link.loses_large_until;
            *due <= time && now() >= link.cut_until.max(self.stalled_until) && !is_lost
        })
    }
}

impl NetworkState {
    /// Sends `data` to the far side of `from`, if both are still open.
    pub fn send(&mut self, from: EndId, data: Vec<u8>) {
        let Some(route) = self.ends.get(&(from ^ 1)).map(|end| end.route) else { return };
        let due = self.sent_by(route, data.len()) + self.latency(route);
        self.ends.entry(from ^ 1).or_default().coming.push_back((due, data));
        self.awaiting.insert(from ^ 1);
    }

    /// When the last of `size_bytes` that are sent now has left. Connections share a narrow link.
    fn sent_by(&mut self, route: (Machine, Machine), size_bytes: usize) -> Duration {
        let narrow = self.links.get_mut(&route).filter(|link| now() < link.narrow_until);
        let Some(link) = narrow else { return now() };
        link.busy_until = link.busy_until.max(now()) + link.time_per_kib * size_bytes as u32 / 1024;
        link.busy_until.min(link.narrow_until)
    }

    pub fn close(&mut self, id: EndId) {
        if self.ends.remove(&id).is_some() {
            self.awaiting.remove(&id);
            self.send(id, Vec::new());
        }
    }

    pub fn latency(&mut self, route: (Machine, Machine)) -> Duration {
        let link = self.link(route);
        let most_ms = if now() < link.slow_until { link.delay_ms } else { 2 };
        Duration::from_millis(self.rng.random_range(0..=most_ms))
    }

    pub fn is_cut(&self, route: (Machine, Machine)) -> bool {
        now() < self.link(route).cut_until
    }

    pub fn drops_dials(&self, route: (Machine, Machine)) -> bool {
        now() < self.link(route).drops_dials_until
    }

    fn link(&self, route: (Machine, Machine)) -> RouteFaults {
        self.links.get(&route).copied().unwrap_or_default()
    }

    fn deliver(&mut self, id: EndId) {
        let Some(link) = self.ends.get(&id).map(|end| self.link(end.route)) else { return };
        let Some(end) = self.ends.get_mut(&id) else { return };
        while end.has_data_by(now(), link)
            && let Some((_, data)) = end.coming.pop_front()
        {
            (now(), id, &data).hash(&mut self.digest);
            tracing::trace!(id, route = ?end.route, data = %data.escape_ascii(), "delivered");
            end.finished |= data.is_empty();
            end.arrived.extend(data.into_iter().filter(|_| !end.finished));
            end.reader.take().into_iter().for_each(Waker::wake);
        }
        if end.coming.is_empty() {
            self.awaiting.remove(&id);
        }
    }
}

impl SimNetwork {
    pub fn new(seed: u64) -> Self {
        let rng = Rng::seed_from_u64(seed);
        Self(Arc::new(Mutex::new(NetworkState {
            rng,
            ends: BTreeMap::new(),
            awaiting: BTreeSet::new(),
            next_end: 0,
            listeners: BTreeMap::new(),
            links: BTreeMap::new(),
            digest: DefaultHasher::new(),
        })))
    }

    pub(super) fn state(&self) -> MutexGuard<'_, NetworkState> {
        self.0.lock()
    }

    pub fn listen(&self, address: SocketAddr) -> mpsc::UnboundedReceiver<(Socket, Peer)> {
        let (listener, accepted) = mpsc::unbounded_channel();
        self.state().listeners.insert(address, listener);
        accepted
    }

    pub(super) fn open(
        &self,
        from: Machine,
        to: SocketAddr,
        peer: Peer,
    ) -> Result<Socket, NetError> {
        let mut state = self.state();
        let listener = state.listeners.get(&to).cloned().ok_or(NetError::Refused)?;
        let (near, far) = (state.next_end, state.next_end + 1);
        state.next_end += 2;
        state.ends.insert(near, End { route: (machine_at(to), from), ..End::default() });
        state.ends.insert(far, End { route: (from, machine_at(to)), ..End::default() });
        drop(state);
        _ = listener.send((Socket::new(self.clone(), far), peer));
        Ok(Socket::new(self.clone(), near))
    }

    /// Delivers all that is due. Returns whether more will be soon.
    pub fn deliver(&self) -> bool {
        let mut state = self.state();
        let before = state.digest.finish();
        state.awaiting.clone().into_iter().for_each(|id| state.deliver(id));
        let soon = now() + Duration::from_millis(2);
        let is_near = |end: &End| end.has_data_by(soon, state.link(end.route));
        before != state.digest.finish() || state.awaiting.iter().any(|id| is_near(&state.ends[id]))
    }

    /// Closes a dying process's sockets. This comes first, since Tokio drops tasks in no set order.
    pub fn close_all(&self, machine: Machine) {
        let mut state = self.state();
        let listeners = state.listeners.extract_if(.., |&at, _| machine_at(at) == machine);
        let listeners: Vec<_> = listeners.collect();
        let own = state.ends.iter().filter(|(_, end)| end.route.1 == machine).map(|(&id, _)| id);
        own.collect::<Vec<_>>().into_iter().for_each(|id| state.close(id));
        drop(state);
        drop(listeners);
    }

    /// Breaks a machine's connections, and loses what was on its way.
    pub fn reset(&self, machine: Machine) {
        let mut state = self.state();
        let NetworkState { ends, awaiting, .. } = &mut *state;
        let is_its = |end: &End| end.route.0 == machine || end.route.1 == machine;
        for (&id, end) in ends.iter_mut().filter(|(_, end)| is_its(end)) {
            end.coming = [(now(), Vec::new())].into();
            awaiting.insert(id);
        }
    }

    pub fn cut(&self, from: Machine, to: Machine, until: Duration) {
        let mut state = self.state();
        let link = state.links.entry((from, to)).or_default();
        link.cut_until = link.cut_until.max(until);
    }

    pub fn slow(&self, from: Machine, to: Machine, delay_ms: u64, until: Duration) {
        let mut state = self.state();
        let link = state.links.entry((from, to)).or_default();
        (link.delay_ms, link.slow_until) = (delay_ms, until);
    }

    pub fn lose_large_packets(&self, from: Machine, to: Machine, until: Duration) {
        self.state().links.entry((from, to)).or_default().loses_large_until = until;
    }

    /// As a firewall does that lets only established connections through.
    pub fn drop_dials(&self, from: Machine, to: Machine, until: Duration) {
        self.state().links.entry((from, to)).or_default().drops_dials_until = until;
    }

    pub fn narrow(&self, from: Machine, to: Machine, time_per_kib: Duration, until: Duration) {
        let mut state = self.state();
        let link = state.links.entry((from, to)).or_default();
        (link.time_per_kib, link.narrow_until) = (time_per_kib, until);
    }

    /// Holds up what `from` sends on the connections that it has now. It arrives at `until`, after
    /// what was sent later on others, even if its sender has died meanwhile.
    pub fn stall_connections(&self, from: Machine, until: Duration) {
        let mut state = self.state();
        let ends = state.ends.values_mut().filter(|end| end.route.0 == from);
        ends.for_each(|end| end.stalled_until = until);
    }

    /// Mends every link. Stalled connections stay so.
    pub fn heal(&self) {
        self.state().links.clear();
    }

    pub fn resume_connections(&self) {
        self.state().ends.values_mut().for_each(|end| end.stalled_until = Duration::ZERO);
    }

    /// Whether each of the two machines hears the other.
    pub fn connects(&self, one: Machine, other: Machine) -> bool {
        let state = self.state();
        !state.is_cut((one, other)) && !state.is_cut((other, one))
    }

    pub fn digest(&self) -> u64 {
        self.state().digest.finish()
    }
}

/// One end of a simulated connection.
pub struct Socket {
    network: SimNetwork,
    id: EndId,
}

impl Socket {
    fn new(network: SimNetwork, id: EndId) -> Self {
        Self { network, id }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.network.state().close(self.id);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut state = self.network.state();
        let end = state.ends.get_mut(&self.id).ok_or(io::ErrorKind::NotConnected)?;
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
            self.network.state().send(self.id, data.to_vec());
        }
        Poll::Ready(Ok(data.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.network.state().send(self.id, Vec::new());
        Poll::Ready(Ok(()))
    }
}
