//! The task that owns one replica's state.

use std::{mem, sync::Arc, time::Duration};

use kiln_consensus::{Replica, ReplicaEvent};
use kiln_ledger::Effect;
use kiln_types::ShardId;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, MissedTickBehavior, interval},
};

use crate::{
    LocalShards, ShardEntry, ShardServices, archive,
    leader::{Envelope, Inbox, Leader},
    state::{ShardState, StateChange},
};

const TICK: Duration = Duration::from_millis(50);
/// A full inbox slows down the sessions and clients that fill it.
const INBOX_DEPTH: usize = 8192;
/// The most events in one round.
const ROUND_EVENTS: usize = 64;
/// After an entry with more effects than this, as when a job is cancelled, heartbeats get their turn.
const MANY_EFFECTS: usize = 4_000;

struct Actor {
    shard: ShardId,
    shards: LocalShards,
    services: Arc<dyn ShardServices>,
    inbox: Inbox,
    state: ShardState,
    leader: Option<Leader>,
    effects: Vec<Effect>,
}

pub(crate) fn spawn(
    shards: LocalShards,
    services: Arc<dyn ShardServices>,
    archive: archive::ArchiveReader,
    replica: Replica<ShardEntry>,
) -> Inbox {
    let (sender, envelopes) = mpsc::channel(INBOX_DEPTH);
    let inbox = Inbox::new(sender, archive);
    let actor = Actor {
        shard: replica.shard,
        shards,
        services,
        inbox: inbox.clone(),
        state: ShardState::default(),
        leader: None,
        effects: Vec::new(),
    };
    tokio::spawn(actor.run(replica.events, envelopes));
    inbox
}

impl Actor {
    async fn run(
        mut self,
        mut events: mpsc::Receiver<ReplicaEvent<ShardEntry>>,
        mut envelopes: mpsc::Receiver<Envelope>,
    ) {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut happened = Vec::new();
        loop {
            let outcome = tokio::select! {
                biased;
                _ = ticks.tick(), if self.leader.is_some() => {
                    // A node whose renewal waits in the inbox has not been silent.
                    self.deliver_queued(&mut envelopes);
                    if let Some(leader) = &mut self.leader {
                        leader.tick(&self.state);
                    }
                    Ok(())
                }
                count = events.recv_many(&mut happened, ROUND_EVENTS) => match count {
                    0 => break,
                    _ => self.on_events(&mut happened).await,
                },
                Some(envelope) = envelopes.recv() => {
                    self.deliver(envelope);
                    Ok(())
                }
            };
            if let Err(error) = outcome {
                tracing::error!(shard = %self.shard, %error, "cannot read a snapshot; this replica stops");
                break;
            }
            // The next round comes only when every ready connection has had its turn, and each may
            // have left a message. So all are taken now, or the leader would fall ever further behind.
            self.deliver_queued(&mut envelopes);
            if let Some(leader) = &mut self.leader {
                leader.flush(&self.state);
            }
            // Lets what was just proposed or sent leave, before the next round begins.
            tokio::task::yield_now().await;
        }
        self.set_leader(None);
    }

    fn deliver_queued(&mut self, envelopes: &mut mpsc::Receiver<Envelope>) {
        for envelope in std::iter::from_fn(|| envelopes.try_recv().ok()).take(INBOX_DEPTH) {
            self.deliver(envelope);
        }
    }

    fn deliver(&mut self, Envelope { message, payer }: Envelope) {
        let Some(leader) = &mut self.leader else { return };
        match payer {
            None => leader.handle(&self.state, message),
            Some((budget, give_back)) if budget.is_spent() => _ = give_back.send(message),
            Some((budget, _give_back)) => {
                let began = Instant::now();
                leader.handle(&self.state, message);
                budget.charge(began.elapsed());
            }
        }
    }

    async fn on_events(
        &mut self,
        events: &mut Vec<ReplicaEvent<ShardEntry>>,
    ) -> postcard::Result<()> {
        for event in events.drain(..) {
            self.on_event(event).await?;
        }
        Ok(())
    }

    async fn on_event(&mut self, event: ReplicaEvent<ShardEntry>) -> postcard::Result<()> {
        match event {
            ReplicaEvent::Committed(entries) => {
                for entry in entries {
                    if self.apply(entry) > MANY_EFFECTS {
                        tokio::task::yield_now().await;
                    }
                }
            }
            ReplicaEvent::Snapshot(reply) => _ = reply.send(self.state.snapshot()),
            ReplicaEvent::Restore(snapshot) => {
                self.set_leader(None);
                let (stale, (reply, restored)) = (mem::take(&mut self.state), oneshot::channel());
                self.services.run_in_background(Box::new(move || {
                    drop(stale);
                    _ = reply.send(ShardState::restore(&snapshot));
                }));
                self.state = restored.await.or(Err(postcard::Error::SerdeDeCustom))??;
                self.services.revoke(self.state.registry.revoked());
            }
            ReplicaEvent::Lead(leadership) => {
                let (context, inbox) = (self.shards.context(), self.inbox.clone());
                let services = self.services.clone();
                let (term, ledger) = (leadership.term(), &self.state.ledger);
                archive::writer::spawn(inbox.clone(), services.clone(), term, ledger);
                let leader =
                    Leader::new(self.shard, leadership, context, services, inbox, &self.state);
                self.set_leader(Some(leader));
            }
            ReplicaEvent::Follow => self.set_leader(None),
        }
        Ok(())
    }

    /// Applies a committed entry, which for a task's commands is [`kiln_ledger::Ledger::apply`], and gives
    /// the effects to [`Leader::on_commit`] if this replica leads. Returns how many there were.
    fn apply(&mut self, ShardEntry { term, stamp_unix_us, change }: ShardEntry) -> usize {
        if self.leader.as_ref().is_some_and(|leader| leader.term() != term) {
            self.set_leader(None);
        }
        self.state.ledger.stamp(stamp_unix_us);
        let revoked = match &change {
            StateChange::Registry(command) => command.revokes(),
            _ => None,
        };
        let reply = self.state.apply(change, &mut self.effects);
        if let Some(subject) = revoked {
            self.services.revoke(&self.state.registry.revocation_of(subject));
        }
        let released = self.state.ledger.take_released_jobs();
        if !released.is_empty() {
            self.services.run_in_background(Box::new(move || drop(released)));
        }
        let (count, effects) = (self.effects.len(), self.effects.drain(..));
        if let Some(leader) = &mut self.leader {
            leader.on_commit(&self.state, effects, reply);
        }
        count
    }

    fn set_leader(&mut self, leader: Option<Leader>) {
        if let Some(previous) = mem::replace(&mut self.leader, leader) {
            previous.step_down();
        }
        self.shards.0.leading.send_if_modified(|leading| match self.leader {
            Some(_) => leading.insert(self.shard),
            None => leading.remove(&self.shard),
        });
    }
}
