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
    sync::Notify,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use super::circuit::{Circuit, Inbound};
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
    Here(Arc<Inbound>),
    /// To the circuit with this number on another trunk.
    Onward(Arc<Trunk>, u64),
}

impl End {
    fn close(self, reason: NetError) {
        match self {
            Self::Here(inbound) => inbound.close(reason),
            Self::Onward(trunk, id) => trunk.hang_up(id, reason),
        }
    }
}

#[derive(Default)]
pub(super) struct Trunk {
    outbox: Outbox,
    state: Mutex<TrunkState>,
    opened: Notify,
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

    /// Opens a circuit from this process to the replica at `to`.
    pub fn open(self: &Arc<Self>, to: SocketAddr, request: Bytes) -> Result<Circuit, NetError> {
        let inbound = Arc::new(Inbound::new(Some(to)));
        let id = self.add(None, End::Here(inbound.clone()))?;
        self.send_opening(id, request);
        Ok(Circuit::new(self.clone(), id, inbound))
    }

    /// Ends here the circuit that the far end has opened as `id`.
    pub fn accept(self: &Arc<Self>, id: u64) -> Result<Circuit, NetError> {
        let inbound = Arc::new(Inbound::new(None));
        self.add(Some(id), End::Here(inbound.clone()))?;
        Ok(Circuit::new(self.clone(), id, inbound))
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
        onward.send_opening(onward_id, request);
        // If `onward` closed between the two additions, it found nothing here to hang up.
        if onward.closed_at().is_some() {
            self.hang_up(id, NetError::Closed);
        }
        Ok(())
    }

    fn send_opening(&self, id: u64, request: Bytes) {
        self.state.lock().awaits_answer = true;
        self.send(FrameKind::Open, id, request);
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

    /// Breaks the circuits that this process has opened to the replicas that `is_left`.
    pub fn leave(&self, is_left: impl Fn(SocketAddr) -> bool) {
        let is_own = |_: &u64, end: &mut End| match end {
            End::Here(inbound) => inbound.replica.is_some_and(&is_left),
            End::Onward(..) => false,
        };
        let left = Vec::from_iter(self.state.lock().ends.extract_if(.., is_own));
        for (id, end) in left {
            self.refuse(id, &NetError::Closed);
            end.close(NetError::Closed);
        }
    }

    pub fn close(&self, reason: NetError) {
        let ends = {
            let mut state = self.state.lock();
            state.closure.get_or_insert_with(|| (reason.clone(), Instant::now()));
            std::mem::take(&mut state.ends)
        };
        self.closed.cancel();
        for end in ends.into_values() {
            let is_here = matches!(end, End::Here(_));
            end.close(if is_here { reason.clone() } else { second_hand(reason.clone()) });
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
            FrameKind::Pong => None,
            FrameKind::HangUp => state.ends.remove(&frame.id),
            _ => state.ends.get(&frame.id).cloned(),
        };
        drop(state);
        match (end?, frame.kind) {
            (end, FrameKind::HangUp) => {
                end.close(postcard::from_bytes(&frame.body).unwrap_or(NetError::Closed));
            }
            (End::Onward(trunk, id), kind) => trunk.send(kind, id, frame.body),
            (End::Here(inbound), kind) => inbound.receive(kind, frame.body),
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
            let mut pause = DOUBT_AFTER;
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
                is_overtaken = dial().await.is_ok();
                // A far end that is slow to let a connection in will be slow to answer too.
                pause = if is_overtaken { DOUBT_AFTER + began.elapsed() } else { DOUBT_AFTER };
            }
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
