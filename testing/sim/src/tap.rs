//! Sits between each replica and its shard, and checks that replicas agree: on the log, and on
//! the state that they make of it.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use bytes::{Buf, Bytes};
use kiln_consensus::{Replica, ReplicaEvent};
use kiln_ledger::LedgerCommand;
use kiln_shard::ShardEntry;
use kiln_types::ShardId;
use tokio::sync::{mpsc, oneshot};

use crate::{
    history::{History, HistoryData},
    machine::network::machine_at,
    now,
    outages::{Resumption, SeenClock},
};

/// States are compared once in this many entries.
const STATE_EVERY: u64 = 200;
/// As many events may wait for the shard as would without the tap. A late leader takes them all in one round.
const EVENTS_AT_ONCE: usize = 64;

pub(crate) fn tap(
    mut replicas: mpsc::Receiver<Replica<ShardEntry>>,
    history: History,
) -> mpsc::Receiver<Replica<ShardEntry>> {
    let (started, tapped) = mpsc::channel(1);
    tokio::spawn(async move {
        while let Some(Replica { shard, events: source, control }) = replicas.recv().await {
            let (sink, events) = mpsc::channel(EVENTS_AT_ONCE);
            let clock = SeenClock::at(Duration::ZERO);
            let (history, resumption) = (history.clone(), None);
            let tap = Tap { shard, sink, history, length: 0, hash: 0, clock, resumption };
            tokio::spawn(tap.run(source));
            _ = started.send(Replica { shard, events, control }).await;
        }
    });
    tapped
}

struct Tap {
    shard: ShardId,
    sink: mpsc::Sender<ReplicaEvent<ShardEntry>>,
    history: History,
    length: u64,
    hash: u64,
    clock: SeenClock,
    resumption: Option<Resumption>,
}

pub(crate) fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl Tap {
    async fn run(mut self, mut source: mpsc::Receiver<ReplicaEvent<ShardEntry>>) -> Option<()> {
        loop {
            match source.recv().await? {
                ReplicaEvent::Committed(entries) => self.commit(entries).await?,
                ReplicaEvent::Snapshot(reply) => {
                    let place = [self.length, self.hash, self.clock.latest.as_nanos() as u64];
                    let place = place.map(u64::to_be_bytes).concat();
                    _ = reply.send([&place, &self.state().await?[..]].concat().into());
                }
                ReplicaEvent::Restore(mut state) => {
                    self.history.count("snapshots restored");
                    (self.length, self.hash) = (state.get_u64(), state.get_u64());
                    self.clock = SeenClock::at(Duration::from_nanos(state.get_u64()));
                    self.sink.send(ReplicaEvent::Restore(state)).await.ok()?;
                }
                ReplicaEvent::Lead(leadership) => {
                    self.history.count("leaderships");
                    self.history.lock().outages.on_leadership(self.shard, &self.clock);
                    // A late shard applied each entry up to a round after the tap saw it.
                    let most_lag = self.clock.most_lag() + self.history.lock().longest_round;
                    let term = leadership.term();
                    self.resumption = Some(Resumption { term, at: now(), most_lag });
                    self.sink.send(ReplicaEvent::Lead(leadership)).await.ok()?;
                }
                other => self.sink.send(other).await.ok()?,
            }
        }
    }

    async fn commit(&mut self, entries: Vec<ShardEntry>) -> Option<()> {
        let before = self.length;
        for entry in &entries {
            self.length += 1;
            self.check_clock(entry);
            for command in entry.commands() {
                if let LedgerCommand::Speculate { of, .. } = command {
                    self.history.lock().speculated.insert((*of, self.length));
                } else if let LedgerCommand::Assign { task, .. } = command {
                    self.history.lock().assigned.insert((*task, self.length));
                } else if let LedgerCommand::Lose { node, .. } = command {
                    self.history.lock().lost_machines.insert(machine_at(node.address));
                }
            }
            self.hash = hash((self.hash, postcard::to_stdvec(entry).ok()));
            self.compare("logs", self.hash, |record| &mut record.logs);
        }
        self.sink.send(ReplicaEvent::Committed(entries)).await.ok()?;
        if before / STATE_EVERY != self.length / STATE_EVERY {
            self.state().await?;
        }
        Some(())
    }

    fn check_clock(&mut self, entry: &ShardEntry) {
        let Some(((term, clock), stamp)) = entry.term_and_clock().zip(entry.stamp()) else {
            return;
        };
        self.clock.on_entry(term, clock);
        let Some(resumption) = self.resumption.take_if(|it| it.term == term) else { return };
        self.history.count("clocks resumed");
        if !resumption.allows(stamp, clock) {
            let (shard, at) = (self.shard, resumption.at);
            self.history
                .report_violation(format!("shard {shard}'s clock lost or gained time at {at:?}"));
        }
    }

    async fn state(&self) -> Option<Bytes> {
        let (reply, state) = oneshot::channel();
        self.sink.send(ReplicaEvent::Snapshot(reply)).await.ok()?;
        let state = Bytes::from(state.await.ok()?.to_vec().ok()?);
        self.compare("states", hash(&state), |record| &mut record.states);
        Some(state)
    }

    fn compare(
        &self,
        what: &str,
        mine: u64,
        table: impl Fn(&mut HistoryData) -> &mut BTreeMap<(ShardId, u64), u64>,
    ) {
        let Self { shard, length, .. } = *self;
        let first = *table(&mut self.history.lock()).entry((shard, length)).or_insert(mine);
        if first != mine {
            self.history
                .report_violation(format!("shard {shard}'s replicas' {what} differ at {length}"));
        }
    }
}
