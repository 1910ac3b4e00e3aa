//! The task that owns one replica's state.

use std::{mem, sync::Arc, time::Duration};

use kiln_consensus::{Event, Replica};
use kiln_ledger::Effect;
use kiln_protocol::NotLeader;
use kiln_types::ShardId;
use tokio::{
    sync::{mpsc, oneshot},
    time::{MissedTickBehavior, interval},
};

use crate::{Entry, Outside, Shards, leader::Leader, state::State};

const TICK: Duration = Duration::from_millis(50);
/// A full inbox slows down the sessions and clients that fill it.
const INBOX_DEPTH: usize = 8192;
/// The most events in one round.
const ROUND_EVENTS: usize = 64;

type Errand = Box<dyn FnOnce(&mut Leader, &State) + Send>;

/// The way to a replica's leader, if it has one.
#[derive(Clone)]
pub(crate) struct Inbox(mpsc::Sender<Errand>);

impl Inbox {
    /// Runs `errand` on the leader. It is dropped if the replica does not lead.
    pub(crate) async fn tell(&self, errand: impl FnOnce(&mut Leader, &State) + Send + 'static) {
        // A replica that is gone does not lead either.
        let _ = self.0.send(Box::new(errand)).await;
    }

    /// Runs `errand` on the leader, and returns what it does.
    pub(crate) async fn ask<T: Send + 'static>(
        &self,
        errand: impl FnOnce(&mut Leader, &State) -> T + Send + 'static,
    ) -> Result<T, NotLeader> {
        let (reply, answer) = oneshot::channel();
        self.tell(move |leader, state| drop(reply.send(errand(leader, state)))).await;
        answer.await.map_err(|_| NotLeader)
    }

    /// Runs `errand` on the leader, and waits for the answer that it sends, now or later.
    pub(crate) async fn await_answer<T: Send + 'static>(
        &self,
        errand: impl FnOnce(&mut Leader, &State, oneshot::Sender<T>) + Send + 'static,
    ) -> Result<T, NotLeader> {
        let (reply, answer) = oneshot::channel();
        self.tell(move |leader, state| errand(leader, state, reply)).await;
        answer.await.map_err(|_| NotLeader)
    }

    /// Like [`Self::ask`], but sees every change that any leader has answered for. Needed for an
    /// answer that a later change could make false, such as that a job does not exist.
    pub(crate) async fn ask_confirmed<T: Send + 'static>(
        &self,
        errand: impl FnOnce(&mut Leader, &State) -> T + Send + 'static,
    ) -> Result<T, NotLeader> {
        let reign = self.ask(|leader, _| leader.reign()).await?;
        reign.confirm().await.map_err(|_| NotLeader)?;
        self.ask(errand).await
    }
}

struct Actor {
    shard: ShardId,
    shards: Shards,
    outside: Arc<dyn Outside>,
    inbox: Inbox,
    state: State,
    leader: Option<Leader>,
    effects: Vec<Effect>,
}

pub(crate) fn spawn(shards: Shards, outside: Arc<dyn Outside>, replica: Replica<Entry>) -> Inbox {
    let (sender, errands) = mpsc::channel(INBOX_DEPTH);
    let actor = Actor {
        shard: replica.shard,
        shards,
        outside,
        inbox: Inbox(sender.clone()),
        state: State::default(),
        leader: None,
        effects: Vec::new(),
    };
    tokio::spawn(actor.run(replica.events, errands));
    Inbox(sender)
}

impl Actor {
    async fn run(
        mut self,
        mut events: mpsc::Receiver<Event<Entry>>,
        mut errands: mpsc::Receiver<Errand>,
    ) {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut happened = Vec::new();
        loop {
            let outcome = tokio::select! {
                biased;
                _ = ticks.tick(), if self.leader.is_some() => {
                    self.on_errand(Box::new(Leader::tick));
                    Ok(())
                }
                count = events.recv_many(&mut happened, ROUND_EVENTS) => match count {
                    0 => break,
                    _ => self.on_events(&mut happened).await,
                },
                Some(errand) = errands.recv() => {
                    self.on_errand(errand);
                    Ok(())
                }
            };
            if let Err(error) = outcome {
                tracing::error!(shard = %self.shard, %error, "cannot read a snapshot; this replica stops");
                break;
            }
            // The next round comes only when every ready connection has had its turn, and each may
            // have left an errand. To take fewer than are here would be to fall ever further behind.
            for errand in std::iter::from_fn(|| errands.try_recv().ok()).take(INBOX_DEPTH) {
                self.on_errand(errand);
            }
            if let Some(leader) = &mut self.leader {
                leader.flush();
            }
            // Lets what was just proposed or sent leave, before the next round begins.
            tokio::task::yield_now().await;
        }
        self.set_leader(None);
    }

    fn on_errand(&mut self, errand: Errand) {
        if let Some(leader) = &mut self.leader {
            errand(leader, &self.state);
        }
    }

    async fn on_events(&mut self, events: &mut Vec<Event<Entry>>) -> postcard::Result<()> {
        for event in events.drain(..) {
            self.on_event(event).await?;
        }
        Ok(())
    }

    async fn on_event(&mut self, event: Event<Entry>) -> postcard::Result<()> {
        match event {
            Event::Committed(entries) => entries.into_iter().for_each(|entry| self.apply(entry)),
            Event::Snapshot(reply) => _ = reply.send(self.state.snapshot()),
            Event::Restore(snapshot) => {
                self.set_leader(None);
                let (stale, (reply, restored)) = (mem::take(&mut self.state), oneshot::channel());
                self.outside.set_aside(Box::new(move || {
                    drop(stale);
                    _ = reply.send(State::restore(&snapshot));
                }));
                self.state = restored.await.or(Err(postcard::Error::SerdeDeCustom))??;
            }
            Event::Lead(reign) => {
                let (context, inbox) = (self.shards.context(), self.inbox.clone());
                let outside = self.outside.clone();
                let leader = Leader::new(self.shard, reign, context, outside, inbox, &self.state);
                self.set_leader(Some(leader));
            }
            Event::Follow => self.set_leader(None),
        }
        Ok(())
    }

    fn apply(&mut self, Entry { term, stamp_unix_us, change }: Entry) {
        if self.leader.as_ref().is_some_and(|leader| leader.term() != term) {
            self.set_leader(None);
        }
        self.state.ledger.stamp(stamp_unix_us);
        let reply = self.state.apply(change, &mut self.effects);
        let effects = self.effects.drain(..);
        if let Some(leader) = &mut self.leader {
            leader.on_commit(&self.state, effects, reply);
        }
    }

    fn set_leader(&mut self, leader: Option<Leader>) {
        self.leader = leader;
        self.shards.0.leading.send_if_modified(|leading| match self.leader {
            Some(_) => leading.insert(self.shard),
            None => leading.remove(&self.shard),
        });
    }
}
