//! A *trunk* is one connection that carries many circuits. Only the side that dialled it opens them.
//!
//! Each frame names its circuit by a number that means something only on this trunk. A relay joins two
//! trunks by swapping those numbers. Reading a trunk never waits for a circuit, since the two ends of each
//! circuit limit what they send.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use super::{
    circuit::Circuit,
    terminal::{Place, Terminal},
};
use crate::{
    NetError, Network, Pipe,
    frame::{EncodedFrame, Frame, FrameKind, FrameReader},
    hello::Purpose,
    outbox::Outbox,
    self_wakes::absorb_self_wakes,
};

/// A trunk whose far end falls this far behind is closed.
const BACKLOG_BYTES: usize = 64 << 20;
/// A trunk that leaves an opening unanswered for this long is compared with a new connection.
const DOUBT_AFTER: Duration = Duration::from_secs(1);
/// An echo answers for the probes that come up to this long after it was sent.
const ECHO_SERVES_FOR: Duration = Duration::from_millis(100);
/// The id of a ping that asks for an echo, and of that echo. A pulse has zero.
pub(super) const ECHO: u64 = 1;

/// Each class has its own trunks, so that a lease never waits behind a spec, nor a spec behind a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Class {
    /// [Urgent](crate::Stream::IS_URGENT) streams, and news.
    Urgent,
    /// Other streams, and control calls.
    Ordinary,
    /// Bulk calls, and handshakes.
    Bulk,
}

impl Class {
    pub(super) const ALL: [Self; 3] = [Self::Urgent, Self::Ordinary, Self::Bulk];
}

/// Where a circuit's frames go when they have come off a trunk.
#[derive(Clone)]
enum End {
    Here(Arc<Terminal>),
    /// To the circuit with this number on another trunk.
    Onward(Arc<Trunk>, u64),
}

#[derive(Default)]
pub(super) struct Trunk {
    outbox: Outbox,
    state: Mutex<TrunkState>,
    opened: Notify,
    /// When the latest ping that has been echoed was sent.
    echoed: watch::Sender<Option<Instant>>,
    closed: CancellationToken,
}

#[derive(Default)]
struct TrunkState {
    ends: BTreeMap<u64, End>,
    last_id: u64,
    heard_count: u64,
    /// An opening has gone out since anything last came in.
    awaits_answer: bool,
    /// When the last ping went, and how many frames had come by then.
    last_ping: Option<(Instant, u64)>,
    /// When the ping that awaits its echo was sent. There is at most one.
    awaits_echo: Option<Instant>,
    closure: Option<(NetError, Instant)>,
}

impl Trunk {
    /// How many frames have come. Any shows that the far end is alive and in reach.
    pub fn heard_count(&self) -> u64 {
        self.state.lock().heard_count
    }

    pub fn closed_at(&self) -> Option<Instant> {
        self.state.lock().closure.as_ref().map(|&(_, at)| at)
    }

    pub fn is_idle(&self) -> bool {
        self.state.lock().ends.is_empty()
    }

    pub fn send(&self, kind: FrameKind, id: u64, body: Bytes) {
        if self.outbox.backlog_bytes() > BACKLOG_BYTES {
            self.closed.cancel();
        } else if !self.closed.is_cancelled() {
            self.outbox.push(EncodedFrame::of_body(kind, body).with_id(id));
        }
    }

    /// Pings the far end, unless the last ping is younger than `patience`. Returns false if it is older and
    /// nothing has come since.
    pub fn ping(&self, body: impl FnOnce() -> Bytes, patience: Duration) -> bool {
        let mut state = self.state.lock();
        match state.last_ping {
            _ if state.closure.is_some() => false,
            Some((at, _)) if at.elapsed() < patience => true,
            Some((_, heard_count)) if heard_count == state.heard_count => false,
            _ => {
                state.last_ping = Some((Instant::now(), state.heard_count));
                drop(state);
                self.send(FrameKind::Ping, 0, body());
                true
            }
        }
    }

    /// Returns once the far end has answered something that was sent about now or later. However many ask, it has
    /// one ping to answer at a time, and ten a second at most.
    pub async fn round_trip(&self) -> Result<(), NetError> {
        let (asked_at, mut echoed) = (Instant::now(), self.echoed.subscribe());
        while echoed.borrow_and_update().is_none_or(|sent_at| sent_at + ECHO_SERVES_FOR < asked_at)
        {
            if self.begin_echo()? {
                self.ask(FrameKind::Ping, ECHO, Bytes::new());
            }
            if self.closed.run_until_cancelled(echoed.changed()).await.is_none() {
                return Err(self.begin_echo().err().unwrap_or(NetError::Closed));
            }
        }
        Ok(())
    }

    /// Returns false if a ping is on its way already.
    fn begin_echo(&self) -> Result<bool, NetError> {
        let mut state = self.state.lock();
        if let Some((reason, _)) = &state.closure {
            return Err(second_hand(reason.clone()));
        }
        let is_first = state.awaits_echo.is_none();
        state.awaits_echo.get_or_insert_with(Instant::now);
        Ok(is_first)
    }

    /// Opens a circuit from this process to the replica at `to`, which is the far end unless it `is_relayed`.
    pub fn open(
        self: &Arc<Self>,
        to: SocketAddr,
        is_relayed: bool,
        request: Bytes,
    ) -> Result<Circuit, NetError> {
        let terminal = Terminal::new(Some(to));
        terminal.attach((self, is_relayed), Place::Opening(request), 0)?;
        Ok(Circuit::new(terminal))
    }

    /// Ends here the circuit that the far end has opened as `id`, for itself unless it `is_relayed`.
    pub fn accept(self: &Arc<Self>, id: u64, is_relayed: bool) -> Result<Circuit, NetError> {
        let terminal = Terminal::new(None);
        terminal.attach((self, is_relayed), Place::Opened(id), 0)?;
        Ok(Circuit::new(terminal))
    }

    /// Has a circuit's frames go to `terminal`, and returns its number.
    pub fn place(&self, terminal: Arc<Terminal>, place: Place) -> Result<u64, NetError> {
        match place {
            Place::Opened(id) => self.add(Some(id), End::Here(terminal)),
            Place::Opening(request) => {
                let id = self.add(None, End::Here(terminal))?;
                self.ask(FrameKind::Open, id, request);
                Ok(id)
            }
        }
    }

    /// Continues that circuit on `onward`.
    pub fn extend(
        self: &Arc<Self>,
        id: u64,
        onward: &Arc<Self>,
        request: Bytes,
    ) -> Result<(), NetError> {
        let onward_id = onward.add(None, End::Onward(self.clone(), id)).map_err(second_hand)?;
        if let Err(error) = self.add(Some(id), End::Onward(onward.clone(), onward_id)) {
            onward.state.lock().ends.remove(&onward_id);
            return Err(error);
        }
        onward.ask(FrameKind::Open, onward_id, request);
        // If `onward` closed between the two additions, it found nothing here to hang up.
        if onward.closed_at().is_some() {
            self.hang_up(id, NetError::Closed);
        }
        Ok(())
    }

    fn ask(&self, kind: FrameKind, id: u64, request: Bytes) {
        self.state.lock().awaits_answer = true;
        self.send(kind, id, request);
        self.opened.notify_one();
    }

    fn add(&self, id: Option<u64>, end: End) -> Result<u64, NetError> {
        let mut state = self.state.lock();
        if let Some((reason, _)) = &state.closure {
            return Err(reason.clone());
        }
        state.last_id += 1;
        let id = id.unwrap_or(state.last_id);
        state.ends.insert(id, end);
        Ok(id)
    }

    /// Forgets a circuit and tells the far end, unless that has been done.
    pub fn hang_up(&self, id: u64, reason: NetError) {
        let end = self.state.lock().ends.remove(&id);
        if end.is_some() {
            self.refuse(id, &reason);
        }
    }

    /// Tells the far end that it has no circuit `id`.
    pub fn refuse(&self, id: u64, reason: &NetError) {
        self.send(FrameKind::HangUp, id, postcard::to_stdvec(reason).unwrap_or_default().into());
    }

    /// Has the circuits that this process has opened to the replicas that `is_left` find another way, or break.
    pub fn leave(&self, is_left: impl Fn(SocketAddr) -> bool) {
        let own = |(&id, end): (&u64, &End)| match end {
            End::Here(it) if it.replica.is_some_and(&is_left) => Some((id, it.clone())),
            _ => None,
        };
        let left = Vec::from_iter(self.state.lock().ends.iter().filter_map(own));
        left.into_iter().for_each(|(id, terminal)| terminal.detach(self, id, None));
    }

    pub fn close(&self, reason: NetError) {
        let ends = {
            let mut state = self.state.lock();
            state.closure.get_or_insert_with(|| (reason.clone(), Instant::now()));
            std::mem::take(&mut state.ends)
        };
        self.closed.cancel();
        for (id, end) in ends {
            match end {
                End::Here(terminal) => terminal.detach(self, id, Some(reason.clone())),
                End::Onward(trunk, id) => trunk.hang_up(id, second_hand(reason.clone())),
            }
        }
    }

    /// Moves frames until the connection ends. `on_other` is given openings, pings and news.
    pub async fn carry(&self, pipe: Box<dyn Pipe>, mut on_other: impl FnMut(Frame)) -> NetError {
        let (reader, writer) = tokio::io::split(pipe);
        let read = async {
            let mut reader = FrameReader::new(reader);
            loop {
                if let Some(frame) = reader.advance().await? {
                    self.receive(frame).into_iter().for_each(&mut on_other);
                }
            }
        };
        let ended: Result<(), NetError> = absorb_self_wakes(async {
            tokio::select! {
                biased;
                () = self.closed.cancelled() => Ok(()),
                ended = read => ended,
                ended = self.outbox.write_to(writer) => ended,
            }
        })
        .await;
        tracing::debug!(?ended, "a trunk ended");
        NetError::Closed
    }

    /// Returns the frame if it is not for a circuit.
    fn receive(&self, frame: Frame) -> Option<Frame> {
        let mut state = self.state.lock();
        (state.heard_count, state.awaits_answer) = (state.heard_count + 1, false);
        let end = match frame.kind {
            FrameKind::Open | FrameKind::Ping | FrameKind::News => return Some(frame),
            FrameKind::Pong if frame.id == ECHO => {
                self.echoed.send_replace(state.awaits_echo.take());
                None
            }
            FrameKind::Pong => None,
            FrameKind::HangUp => state.ends.remove(&frame.id),
            _ => state.ends.get(&frame.id).cloned(),
        };
        drop(state);
        match (end?, frame.kind) {
            (End::Onward(trunk, id), FrameKind::HangUp) => {
                trunk.hang_up(id, postcard::from_bytes(&frame.body).unwrap_or(NetError::Closed));
            }
            (End::Onward(trunk, id), kind) => trunk.send(kind, id, frame.body),
            (End::Here(terminal), kind) => terminal.receive(self, frame.id, kind, frame.body),
        }
        None
    }

    /// Dials the trunk, and carries it until it closes. What was sent meanwhile goes out once it is open.
    pub fn dial(
        self: Arc<Self>,
        network: Network,
        (to, purpose): (SocketAddr, Purpose),
        on_news: impl Fn(&[u8]),
        is_crowded: impl Fn() -> bool,
    ) -> impl Future<Output = ()> {
        let closing = Closing(self);
        async move {
            let trunk = &closing.0;
            let dial = || network.dial_waiting_while(to, purpose.clone(), &is_crowded);
            let reason = match trunk.closed.run_until_cancelled(dial()).await {
                Some(Ok(pipe)) => tokio::select! {
                    biased;
                    reason = trunk.carry(pipe, |frame| on_news(&frame.body)) => reason,
                    () = trunk.until_overtaken(dial, &is_crowded) => NetError::Silent,
                },
                Some(Err(error)) => error,
                None => NetError::Closed,
            };
            trunk.close(reason);
        }
    }

    /// Returns once a new connection has worked while this one has not, as when TCP has backed off in a cut.
    /// Silence alone proves nothing. The far end may be overloaded, and closing would add to that.
    async fn until_overtaken<F>(&self, dial: impl Fn() -> F, is_crowded: impl Fn() -> bool)
    where
        F: Future<Output = Result<Box<dyn Pipe>, NetError>>,
    {
        loop {
            self.opened.notified().await;
            let (heard_count, mut is_overtaken) = (self.heard_count(), false);
            let (mut pause, silent_since) = (DOUBT_AFTER, Instant::now());
            while self.state.lock().awaits_answer {
                sleep(pause).await;
                if self.heard_count() > heard_count {
                    break;
                } else if is_overtaken {
                    return;
                } else if is_crowded() {
                    continue;
                }
                let began = Instant::now();
                is_overtaken = match dial().await {
                    Ok(pipe) => self.is_overtaken_by(pipe, silent_since.elapsed()).await,
                    Err(_) => false,
                };
                // A far end that is slow to let a connection in will be slow to answer too.
                pause = if is_overtaken { DOUBT_AFTER + began.elapsed() } else { DOUBT_AFTER };
            }
        }
    }

    /// Whether `pipe` echoes within `limit`, and this trunk is still silent. A handshake is not enough, since
    /// another thread does those, and may be prompt while the one that reads trunks is seconds behind.
    async fn is_overtaken_by(&self, pipe: Box<dyn Pipe>, limit: Duration) -> bool {
        let rival = Self::default();
        tokio::select! {
            biased;
            echo = rival.round_trip() => echo.is_ok() && self.state.lock().awaits_answer,
            _ = rival.carry(pipe, drop) => false,
            () = sleep(limit) => false,
        }
    }
}

/// Closes a trunk when the task that carries it ends, or is dropped.
pub(super) struct Closing(pub Arc<Trunk>);

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.close(NetError::Closed);
    }
}

/// What a node is told of its relay's failure. It must not take "revoked" to be about its own credential.
fn second_hand(error: NetError) -> NetError {
    match error.is_link_failure() {
        true => error,
        false => NetError::Unreachable(format!("the relay says: {error}")),
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_trunk_is_left_only_for_a_connection_that_answers() {
    for does_answer in [false, true] {
        let (trunk, dial_count) = (Arc::<Trunk>::default(), std::cell::Cell::new(0));
        let _circuit = trunk.open(([10, 0, 0, 1], 1).into(), true, Bytes::new()).unwrap();
        let dial = || {
            dial_count.set(dial_count.get() + 1);
            let (near, far) = tokio::io::duplex(1 << 10);
            tokio::spawn(async move {
                let end = Trunk::default();
                let echo = |_| does_answer.then(|| end.send(FrameKind::Pong, ECHO, Bytes::new()));
                end.carry(Box::new(far), |frame| _ = echo(frame)).await
            });
            std::future::ready(Ok(Box::new(near) as Box<dyn Pipe>))
        };
        let overtaken = trunk.until_overtaken(dial, || false);
        assert_eq!(tokio::time::timeout(30 * DOUBT_AFTER, overtaken).await.is_ok(), does_answer);
        assert!(dial_count.get() <= 5, "{dial_count:?} handshakes");
    }
}
