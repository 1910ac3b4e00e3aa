//! The task that owns one replica's state.

use std::{mem, pin::pin, sync::Arc, time::Duration};

use kiln_consensus::{Replica, ReplicaEvent};
use kiln_ledger::Effect;
use kiln_types::ShardId;
use kiln_upgrade::{FORMAT_VERSION, ReadError};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, sleep_until},
};

use crate::{
    LocalShards, ShardEntry, ShardServices, archive,
    clock::FollowedClock,
    entry::{EntryBody, Logged},
    leader::{Envelope, Inbox, Leader},
    replicated::Replicated,
    state::StateChange,
};

/// The time from the end of one tick's round to the next tick.
pub(crate) const TICK: Duration = Duration::from_millis(50);
/// Under many small jobs, rounds begin at least this far apart, which Tokio's timer makes about twice as
/// long. Each commit and each frame then serves many jobs, and costs hardly more than for one.
const ROUND_GAP: Duration = Duration::from_millis(1);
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
    replicated: Replicated,
    clock: FollowedClock,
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
        replicated: Replicated::default(),
        clock: FollowedClock::at(Duration::ZERO),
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
        let mut next_tick = pin!(sleep(Duration::ZERO));
        let (mut happened, mut next_round) = (Vec::new(), Instant::now());
        loop {
            let is_tick = tokio::select! {
                biased;
                () = &mut next_tick, if self.leader.is_some() => {
                    // A late leader finds a tick due in every second round, and must not lose that round.
                    happened.extend(std::iter::from_fn(|| events.try_recv().ok()).take(ROUND_EVENTS));
                    true
                }
                count = events.recv_many(&mut happened, ROUND_EVENTS) => match count {
                    0 => break,
                    _ => false,
                },
                Some(envelope) = envelopes.recv() => {
                    self.deliver(envelope);
                    false
                }
            };
            if let Err(error) = self.on_events(&mut happened).await {
                tracing::error!(shard = %self.shard, %error, "cannot read the shard's state; this replica stops");
                break;
            }
            // The next round comes only when every ready connection has had its turn, and each may
            // have left a message. So all are taken now, or the leader would fall ever further behind.
            self.deliver_queued(&mut envelopes);
            if let Some(leader) = &mut self.leader {
                // It comes last, since a node whose renewal waited in the inbox has not been silent.
                if is_tick {
                    leader.tick(&self.replicated.state);
                }
                leader.flush(&self.replicated.state);
            }
            // Lets what was just proposed or sent leave, before the next round begins.
            match self.leader {
                Some(_) => self.services.between_rounds().await,
                None => tokio::task::yield_now().await,
            }
            if is_tick {
                next_tick.as_mut().reset(Instant::now() + TICK);
            }
            if self.leader.as_ref().is_some_and(Leader::has_many_small_jobs)
                && Instant::now() < next_round
            {
                sleep_until(next_round).await;
            }
            next_round = Instant::now() + ROUND_GAP;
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
            None => leader.handle(&self.replicated.state, message),
            Some((budget, give_back)) if budget.is_spent() => _ = give_back.send(message),
            Some((budget, _give_back)) => {
                let began = Instant::now();
                leader.handle(&self.replicated.state, message);
                budget.charge(began.elapsed());
            }
        }
    }

    async fn on_events(
        &mut self,
        events: &mut Vec<ReplicaEvent<ShardEntry>>,
    ) -> Result<(), ReadError> {
        for event in events.drain(..) {
            self.on_event(event).await?;
        }
        Ok(())
    }

    async fn on_event(&mut self, event: ReplicaEvent<ShardEntry>) -> Result<(), ReadError> {
        match event {
            ReplicaEvent::Committed(entries) => {
                for entry in entries {
                    self.on_committed(entry).await?;
                }
            }
            ReplicaEvent::Snapshot(reply) => _ = reply.send(self.replicated.snapshot()),
            ReplicaEvent::Restore(snapshot) => {
                let restore = move |stale| {
                    drop(stale);
                    Replicated::restore(&snapshot)
                };
                self.replace_state(restore).await?;
            }
            ReplicaEvent::Lead(leadership) => {
                self.enter_format(FORMAT_VERSION).await?;
                let (context, inbox) = (self.shards.context(), self.inbox.clone());
                let services = self.services.clone();
                let (term, ledger) = (leadership.term(), &self.replicated.state.ledger);
                archive::writer::spawn(inbox.clone(), services.clone(), term, ledger);
                let leader = Leader::new(
                    self.shard,
                    leadership,
                    context,
                    services,
                    inbox,
                    self.clock.lead(),
                    &self.replicated.state,
                );
                self.set_leader(Some(leader));
            }
            ReplicaEvent::Follow => self.set_leader(None),
        }
        Ok(())
    }

    async fn on_committed(&mut self, entry: ShardEntry) -> Result<(), ReadError> {
        match entry.0 {
            Logged::Earlier(entry) => {
                self.enter_format(entry.format()).await?;
                let revokes = entry.revokes();
                self.replicated.apply_earlier(*entry);
                if revokes {
                    self.services.revoke(&self.replicated.revoked());
                }
            }
            Logged::Current(body) => {
                self.enter_format(FORMAT_VERSION).await?;
                if self.apply(body) > MANY_EFFECTS {
                    tokio::task::yield_now().await;
                }
            }
        }
        Ok(())
    }

    async fn enter_format(&mut self, format: u32) -> Result<(), ReadError> {
        match self.replicated.format() {
            now if now == format => {}
            0 => self.replicated = mem::take(&mut self.replicated).into_format(format)?,
            from => {
                self.replace_state(move |old| old.into_format(format)).await?;
                tracing::info!(shard = %self.shard, from, format, "converted the shard's state");
            }
        }
        Ok(())
    }

    /// Runs `replace`, which may take long, on another thread than the one that keeps leases.
    async fn replace_state(
        &mut self,
        replace: impl FnOnce(Replicated) -> Result<Replicated, ReadError> + Send + 'static,
    ) -> Result<(), ReadError> {
        self.set_leader(None);
        let (old, (reply, replaced)) = (mem::take(&mut self.replicated), oneshot::channel());
        self.services.run_in_background(Box::new(move || _ = reply.send(replace(old))));
        self.replicated = replaced.await.or(Err(postcard::Error::SerdeDeCustom))??;
        self.clock = FollowedClock::at(self.replicated.state.ledger.clock());
        self.services.revoke(&self.replicated.revoked());
        Ok(())
    }

    /// Applies a committed entry, which for a task's commands is [`kiln_ledger::Ledger::apply`], and gives
    /// the effects to [`Leader::on_commit`] if this replica leads. Returns how many there were.
    fn apply(&mut self, EntryBody { term, stamp_unix_us, clock, change }: EntryBody) -> usize {
        if self.leader.as_ref().is_some_and(|leader| leader.term() != term) {
            self.set_leader(None);
        }
        self.replicated.state.ledger.stamp(stamp_unix_us);
        self.clock.on_entry(term, clock);
        self.replicated.state.ledger.advance_clock(clock, &mut self.effects);
        let revoked = match &change {
            StateChange::Registry(command) => command.revokes(),
            _ => None,
        };
        let reply = self.replicated.state.apply(change, &mut self.effects);
        if let Some(subject) = revoked {
            self.services.revoke(&self.replicated.state.registry.revocation_of(subject));
        }
        let released = self.replicated.state.ledger.take_released_jobs();
        if !released.is_empty() {
            self.services.run_in_background(Box::new(move || drop(released)));
        }
        let (count, effects) = (self.effects.len(), self.effects.drain(..));
        if let Some(leader) = &mut self.leader {
            leader.on_commit(&self.replicated.state, effects, reply);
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
