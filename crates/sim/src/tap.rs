//! Sits between each replica and its shard, and checks that replicas agree: on the log, and on
//! the state that they make of it.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use bytes::{Buf, Bytes};
use kiln_consensus::{Event, Replica};
use kiln_ledger::Command;
use kiln_shard::Entry;
use kiln_types::ShardId;
use tokio::sync::{mpsc, oneshot};

use crate::history::{History, Record};

/// States are compared once in this many entries.
const STATE_EVERY: u64 = 200;

pub(crate) fn tap(
    mut replicas: mpsc::Receiver<Replica<Entry>>,
    history: History,
) -> mpsc::Receiver<Replica<Entry>> {
    let (started, tapped) = mpsc::channel(1);
    tokio::spawn(async move {
        while let Some(Replica { shard, events: source }) = replicas.recv().await {
            let (sink, events) = mpsc::channel(1);
            let tap = Tap { shard, sink, history: history.clone(), length: 0, hash: 0 };
            tokio::spawn(tap.run(source));
            _ = started.send(Replica { shard, events }).await;
        }
    });
    tapped
}

struct Tap {
    shard: ShardId,
    sink: mpsc::Sender<Event<Entry>>,
    history: History,
    length: u64,
    hash: u64,
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl Tap {
    async fn run(mut self, mut source: mpsc::Receiver<Event<Entry>>) -> Option<()> {
        loop {
            match source.recv().await? {
                Event::Committed(entries) => self.commit(entries).await?,
                Event::Snapshot(reply) => {
                    let place = [self.length.to_be_bytes(), self.hash.to_be_bytes()].concat();
                    _ = reply.send([&place, &self.state().await?[..]].concat().into());
                }
                Event::Restore(mut state) => {
                    self.history.count("snapshots restored");
                    (self.length, self.hash) = (state.get_u64(), state.get_u64());
                    self.sink.send(Event::Restore(state)).await.ok()?;
                }
                Event::Lead(reign) => {
                    self.history.count("reigns");
                    self.sink.send(Event::Lead(reign)).await.ok()?;
                }
                other => self.sink.send(other).await.ok()?,
            }
        }
    }

    async fn commit(&mut self, entries: Vec<Entry>) -> Option<()> {
        let before = self.length;
        for entry in &entries {
            self.length += 1;
            for command in entry.commands() {
                if let Command::Twin { of, .. } = command {
                    self.history.lock().twinned.insert((*of, self.length));
                }
            }
            self.hash = hash((self.hash, postcard::to_stdvec(entry).ok()));
            self.compare("logs", self.hash, |record| &mut record.logs);
        }
        self.sink.send(Event::Committed(entries)).await.ok()?;
        if before / STATE_EVERY != self.length / STATE_EVERY {
            self.state().await?;
        }
        Some(())
    }

    async fn state(&self) -> Option<Bytes> {
        let (reply, state) = oneshot::channel();
        self.sink.send(Event::Snapshot(reply)).await.ok()?;
        let state = Bytes::from(state.await.ok()?.to_vec().ok()?);
        self.compare("states", hash(&state), |record| &mut record.states);
        Some(state)
    }

    fn compare(
        &self,
        what: &str,
        mine: u64,
        table: impl Fn(&mut Record) -> &mut BTreeMap<(ShardId, u64), u64>,
    ) {
        let Self { shard, length, .. } = *self;
        let first = *table(&mut self.history.lock()).entry((shard, length)).or_insert(mine);
        if first != mine {
            self.history.complain(format!("shard {shard}'s replicas' {what} differ at {length}"));
        }
    }
}
