//! The one place that a replica's events are sent from, which keeps them in order.

use std::{io, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::{leadership::LeaderState, state_machine::EventSink};
use crate::{LazyBytes, Leadership, LogCommand, ReplicaEvent};

pub(super) struct EventSender<C>(Mutex<SenderState<C>>);

struct SenderState<C> {
    events: Option<mpsc::Sender<ReplicaEvent<C>>>,
    /// The last leadership to have begun in the log, if that is known.
    newest_leadership_id: Option<u64>,
    leader: Option<Arc<LeaderState>>,
}

fn closed() -> io::Error {
    io::Error::other("nothing is reading the replica's events")
}

impl<C> SenderState<C> {
    fn end_leadership(&mut self) -> Option<ReplicaEvent<C>> {
        self.leader.take()?.end();
        Some(ReplicaEvent::Follow)
    }
}

impl<C: LogCommand> EventSender<C> {
    pub fn new() -> (Arc<Self>, mpsc::Receiver<ReplicaEvent<C>>) {
        let (sender, events) = mpsc::channel(64);
        let state = SenderState { events: Some(sender), newest_leadership_id: None, leader: None };
        (Arc::new(Self(Mutex::new(state))), events)
    }

    /// Waits for room first, so that an event is chosen and sent in one step.
    async fn send(
        &self,
        choose: impl FnOnce(&mut SenderState<C>) -> Option<ReplicaEvent<C>>,
    ) -> io::Result<()> {
        let events = self.0.lock().events.clone().ok_or_else(closed)?;
        let room = events.reserve().await.map_err(|_| closed())?;
        let mut state = self.0.lock();
        if let Some(event) = choose(&mut state) {
            room.send(event);
        }
        Ok(())
    }

    /// Sends the event that starts `leader`'s leadership, or ends it if a later leadership has
    /// already begun.
    pub async fn lead(&self, leader: &Arc<LeaderState>) {
        let announce = self.send(|state| {
            if state.newest_leadership_id != Some(leader.leadership_id) {
                leader.end();
                return None;
            }
            state.leader = Some(leader.clone());
            Some(ReplicaEvent::Lead(Leadership::new(leader.clone())))
        });
        _ = announce.await;
    }

    pub async fn follow(&self) {
        _ = self.send(SenderState::end_leadership).await;
    }

    pub fn close(&self) {
        let mut state = self.0.lock();
        state.end_leadership();
        state.events = None;
    }

    async fn note_leadership(&self, leadership_id: Option<u64>) -> io::Result<()> {
        self.send(|state| {
            state.newest_leadership_id = leadership_id;
            state.end_leadership()
        })
        .await
    }
}

#[async_trait]
impl<C: LogCommand> EventSink for EventSender<C> {
    async fn begin(&self, leadership_id: u64) -> io::Result<()> {
        self.note_leadership(Some(leadership_id)).await
    }

    async fn commit(&self, encoded: &[u8]) -> io::Result<()> {
        let commands = postcard::from_bytes(encoded);
        let commands =
            commands.map_err(|error| io::Error::other(format!("a bad command: {error}")))?;
        self.send(|_| Some(ReplicaEvent::Committed(commands))).await
    }

    async fn restore(&self, state: Bytes) -> io::Result<()> {
        self.note_leadership(None).await?;
        self.send(|_| Some(ReplicaEvent::Restore(state))).await
    }

    async fn snapshot(&self) -> io::Result<oneshot::Receiver<LazyBytes>> {
        let (reply, state) = oneshot::channel();
        self.send(|_| Some(ReplicaEvent::Snapshot(reply))).await.map(|()| state)
    }
}
