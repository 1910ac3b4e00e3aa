//! What one end of a circuit shares with its trunk: the frames that have come, and those that the other end has yet
//! to read.
//!
//! Each end sends only what the other has room for, so a relay holds at most a window of each circuit. The sender
//! keeps that window too, so the circuit can move to another trunk. Each end then says at which byte it begins
//! again, and the other skips what it has had. The reader sees no gap and no repeat.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::{Arc, OnceLock},
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use super::trunk::Trunk;
use crate::{NetError, frame::FrameKind};

/// How much one end may have sent that the other has yet to read. At a round trip of 5 ms it allows 100 MB/s.
const WINDOW_BYTES: u64 = 512 << 10;
/// An end says how much it has read once that has grown by this much, so that a leader keeps little for each of its
/// thousands of circuits.
const CREDIT_BYTES: u64 = 4 << 10;
/// The same, when it has a frame to send anyway, so that the two share a packet.
const CREDIT_IN_PASSING_BYTES: u64 = 512;

/// Called when a circuit has lost its trunk. It must have the terminal [attached](Terminal::attach) again, or closed.
pub(super) type OnAdrift = dyn Fn(Arc<Terminal>) + Send + Sync;

/// A circuit's place on a trunk.
#[derive(Clone)]
pub(super) struct Leg {
    pub trunk: Arc<Trunk>,
    pub id: u64,
    /// Whether the trunk's far end is a relay. If not, the circuit's other end has gone when the trunk closes.
    pub is_relayed: bool,
}

impl Leg {
    fn send_count(&self, kind: FrameKind, count_bytes: u64) {
        self.trunk.send(kind, self.id, count_bytes.to_le_bytes().to_vec().into());
    }
}

#[derive(Default)]
pub(super) struct Terminal {
    /// Where it leads, if this process opened it.
    pub replica: Option<SocketAddr>,
    /// A circuit without this breaks with its trunk.
    pub on_adrift: OnceLock<Box<OnAdrift>>,
    state: Mutex<TerminalState>,
}

/// Every count is of the bytes of whole frames, from the circuit's beginning.
#[derive(Default)]
struct TerminalState {
    leg: Option<Leg>,
    /// Legs that have been left. Hanging one up would close the circuit, until the other end has moved too.
    old_legs: Vec<Leg>,
    move_count: u64,
    unread: VecDeque<Bytes>,
    arrived_bytes: u64,
    read_bytes: u64,
    credited_bytes: u64,
    /// How much of what comes next has come before, on an earlier leg.
    repeated_bytes: u64,
    /// The frames that follow `forgotten_bytes`, up to `sent_bytes`.
    kept: VecDeque<Bytes>,
    forgotten_bytes: u64,
    sent_bytes: u64,
    close_reason: Option<NetError>,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl TerminalState {
    fn is_on(&self, trunk: &Trunk, id: u64) -> bool {
        self.leg.as_ref().is_some_and(|it| it.id == id && std::ptr::eq(&*it.trunk, trunk))
    }

    fn credit_above(&mut self, least_bytes: u64) {
        if let Some(leg) = &self.leg
            && self.read_bytes - self.credited_bytes >= least_bytes
        {
            leg.send_count(FrameKind::Credit, self.read_bytes);
            self.credited_bytes = self.read_bytes;
        }
    }

    /// Returns whom to wake, or fails if no honest end would have sent the frame.
    fn take_in(&mut self, kind: FrameKind, body: Bytes) -> Result<Option<Waker>, NetError> {
        let len_bytes = body.len() as u64;
        match (kind, body[..].try_into().map(u64::from_le_bytes)) {
            (FrameKind::Message, _) if (1..=self.repeated_bytes).contains(&len_bytes) => {
                self.repeated_bytes -= len_bytes;
                Ok(None)
            }
            (FrameKind::Message, _)
                if len_bytes > 0 && self.arrived_bytes - self.read_bytes < 2 * WINDOW_BYTES =>
            {
                self.arrived_bytes += len_bytes;
                self.unread.push_back(body);
                Ok(self.reader.take())
            }
            (FrameKind::Credit, Ok(read_bytes)) => {
                while let Some(frame) = self
                    .kept
                    .pop_front_if(|it| self.forgotten_bytes + it.len() as u64 <= read_bytes)
                {
                    self.forgotten_bytes += frame.len() as u64;
                }
                Ok(self.writer.take())
            }
            (FrameKind::Rewind, Ok(from_bytes)) if from_bytes <= self.arrived_bytes => {
                self.repeated_bytes = self.arrived_bytes - from_bytes;
                self.hang_up_old_legs();
                Ok(None)
            }
            _ => Err(NetError::Malformed(format!("unexpected {kind:?}"))),
        }
    }

    fn hang_up_old_legs(&mut self) {
        for Leg { trunk, id, .. } in self.old_legs.drain(..) {
            trunk.hang_up(id, NetError::Closed);
        }
    }
}

impl Terminal {
    pub fn new(replica: Option<SocketAddr>) -> Arc<Self> {
        Arc::new(Self { replica, ..Self::default() })
    }

    /// Puts the circuit on `trunk`, as its `move_count`th move. The end that opens it gives an `opening`, and the
    /// other the `id` that it was opened as. A move that a later one has overtaken fails.
    pub fn attach(
        self: &Arc<Self>,
        (trunk, is_relayed): (&Arc<Trunk>, bool),
        place: Place,
        move_count: u64,
    ) -> Result<(), NetError> {
        let state = &mut *self.state.lock();
        if state.close_reason.is_some() || move_count > 0 && move_count <= state.move_count {
            return Err(NetError::Closed);
        }
        let leg = Leg { trunk: trunk.clone(), id: trunk.place(self.clone(), place)?, is_relayed };
        if move_count > 0 {
            leg.send_count(FrameKind::Rewind, state.forgotten_bytes);
            state.kept.iter().for_each(|it| trunk.send(FrameKind::Message, leg.id, it.clone()));
            leg.send_count(FrameKind::Credit, state.read_bytes);
        }
        state.move_count = move_count;
        state.old_legs.extend(state.leg.replace(leg));
        Ok(())
    }

    /// How many times it has moved, if it has lost its trunk since and is still open.
    pub fn adrift_after(&self) -> Option<u64> {
        let state = self.state.lock();
        (state.leg.is_none() && state.close_reason.is_none()).then_some(state.move_count)
    }

    /// Takes a frame that has come for circuit `id` of `trunk`.
    pub fn receive(&self, trunk: &Trunk, id: u64, kind: FrameKind, body: Bytes) {
        let mut state = self.state.lock();
        if !state.is_on(trunk, id) {
            return;
        }
        let waker = match kind {
            FrameKind::HangUp => Err(postcard::from_bytes(&body).unwrap_or(NetError::Closed)),
            _ => state.take_in(kind, body),
        };
        match waker {
            Ok(waker) => {
                drop(state);
                waker.into_iter().for_each(Waker::wake);
            }
            Err(reason) => Self::close_locked(state, reason),
        }
    }

    /// Takes the circuit off `trunk`, which has closed for `closure`, or else is no longer the way to go.
    pub fn detach(self: Arc<Self>, trunk: &Trunk, id: u64, closure: Option<NetError>) {
        let mut state = self.state.lock();
        if !state.is_on(trunk, id) {
            return;
        }
        let may_move = closure.is_none() || state.leg.as_ref().is_some_and(|it| it.is_relayed);
        let Some(on_adrift) = self.on_adrift.get().filter(|_| may_move) else {
            return Self::close_locked(state, closure.unwrap_or(NetError::Closed));
        };
        let leg = state.leg.take();
        state.old_legs.extend(leg);
        drop(state);
        on_adrift(self.clone());
    }

    /// Hangs up. What has come already can still be read.
    pub fn close(&self, reason: NetError) {
        Self::close_locked(self.state.lock(), reason);
    }

    /// The same, unless it has been attached since it was [adrift after](Self::adrift_after) `move_count` moves.
    pub fn close_if_adrift(&self, move_count: u64) {
        let state = self.state.lock();
        if state.leg.is_none() && state.move_count == move_count {
            Self::close_locked(state, NetError::Closed);
        }
    }

    fn close_locked(mut state: MutexGuard<TerminalState>, reason: NetError) {
        state.close_reason.get_or_insert(reason);
        let leg = state.leg.take();
        state.old_legs.extend(leg);
        state.hang_up_old_legs();
        let wakers = [state.reader.take(), state.writer.take()];
        drop(state);
        wakers.into_iter().flatten().for_each(Waker::wake);
    }

    pub fn poll_frame(&self, cx: &Context) -> Poll<Result<Bytes, NetError>> {
        let mut state = self.state.lock();
        if let Some(frame) = state.unread.pop_front() {
            state.read_bytes += frame.len() as u64;
            state.credit_above(CREDIT_BYTES);
            return Poll::Ready(Ok(frame));
        }
        state.reader = Some(cx.waker().clone());
        state.close_reason.clone().map_or(Poll::Pending, |reason| Poll::Ready(Err(reason)))
    }

    /// Waits for room in the window. The last frame may go past the window's end.
    pub fn poll_room(&self, cx: &Context) -> Poll<Result<(), NetError>> {
        let mut state = self.state.lock();
        if state.close_reason.is_some() {
            return Poll::Ready(Err(NetError::Closed));
        } else if state.sent_bytes - state.forgotten_bytes >= WINDOW_BYTES {
            state.writer = Some(cx.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }

    pub fn send(&self, frame: Bytes) {
        let mut state = self.state.lock();
        state.credit_above(CREDIT_IN_PASSING_BYTES);
        state.sent_bytes += frame.len() as u64;
        state.kept.push_back(frame.clone());
        if let Some(leg) = &state.leg {
            leg.trunk.send(FrameKind::Message, leg.id, frame);
        }
    }
}

/// How a circuit gets its number on a trunk.
pub(super) enum Place {
    /// This end opens it, with this request.
    Opening(Bytes),
    /// The far end has opened it as this number.
    Opened(u64),
}
