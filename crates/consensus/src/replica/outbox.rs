//! The one place that a replica's events are sent from, which keeps them in order.

use std::{io, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::reign::Office;
use crate::{Command, Event, Reign, Source};

/// An [`Outbox`] without its type of command, so that Raft is compiled only once.
#[async_trait]
pub(crate) trait Deliver: Send + Sync {
    /// Ends any reign here, since the one numbered `reign` has begun.
    async fn begin(&self, reign: u64) -> io::Result<()>;
    async fn commit(&self, commands: &[u8]) -> io::Result<()>;
    async fn restore(&self, state: Bytes) -> io::Result<()>;
    async fn snapshot(&self) -> io::Result<oneshot::Receiver<Source>>;
}

pub(super) struct Outbox<C>(Mutex<State<C>>);

struct State<C> {
    events: Option<mpsc::Sender<Event<C>>>,
    /// The last reign to have begun in the log, if that is known.
    newest_reign: Option<u64>,
    office: Option<Arc<Office>>,
}

fn closed() -> io::Error {
    io::Error::other("nothing is reading the replica's events")
}

impl<C> State<C> {
    fn depose(&mut self) -> Option<Event<C>> {
        self.office.take()?.end();
        Some(Event::Follow)
    }
}

impl<C: Command> Outbox<C> {
    pub fn new() -> (Arc<Self>, mpsc::Receiver<Event<C>>) {
        let (sender, events) = mpsc::channel(64);
        let state = State { events: Some(sender), newest_reign: None, office: None };
        (Arc::new(Self(Mutex::new(state))), events)
    }

    /// Waits for room first, so that an event is chosen and sent in one step.
    async fn send(&self, choose: impl FnOnce(&mut State<C>) -> Option<Event<C>>) -> io::Result<()> {
        let events = self.0.lock().events.clone().ok_or_else(closed)?;
        let room = events.reserve().await.map_err(|_| closed())?;
        let mut state = self.0.lock();
        if let Some(event) = choose(&mut state) {
            room.send(event);
        }
        Ok(())
    }

    /// Announces `office`, or ends it if another reign has already begun.
    pub async fn lead(&self, office: &Arc<Office>) {
        let announce = self.send(|state| {
            if state.newest_reign != Some(office.reign) {
                office.end();
                return None;
            }
            state.office = Some(office.clone());
            Some(Event::Lead(Reign::new(office.clone())))
        });
        _ = announce.await;
    }

    pub async fn follow(&self) {
        _ = self.send(State::depose).await;
    }

    pub fn close(&self) {
        let mut state = self.0.lock();
        state.depose();
        state.events = None;
    }

    async fn turn_to(&self, reign: Option<u64>) -> io::Result<()> {
        self.send(|state| {
            state.newest_reign = reign;
            state.depose()
        })
        .await
    }
}

#[async_trait]
impl<C: Command> Deliver for Outbox<C> {
    async fn begin(&self, reign: u64) -> io::Result<()> {
        self.turn_to(Some(reign)).await
    }

    async fn commit(&self, encoded: &[u8]) -> io::Result<()> {
        let commands = postcard::from_bytes(encoded);
        let commands =
            commands.map_err(|error| io::Error::other(format!("a bad command: {error}")))?;
        self.send(|_| Some(Event::Committed(commands))).await
    }

    async fn restore(&self, state: Bytes) -> io::Result<()> {
        self.turn_to(None).await?;
        self.send(|_| Some(Event::Restore(state))).await
    }

    async fn snapshot(&self) -> io::Result<oneshot::Receiver<Source>> {
        let (reply, state) = oneshot::channel();
        self.send(|_| Some(Event::Snapshot(reply))).await.map(|()| state)
    }
}
