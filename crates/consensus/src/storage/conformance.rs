//! openraft's own test suite for a log and a state machine, run on ours.

use std::{io, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use openraft::{
    EntryPayload, LogIdOptionExt, LogState, StorageError,
    storage::{IOFlushed, RaftLogStorage},
    testing::log::{StoreBuilder, Suite},
    type_config::alias::CommittedLeaderIdOf,
};
use tokio::sync::oneshot;

use super::{
    tests::{OWNER, files},
    *,
};
use crate::{
    ConsensusConfig, LazyBytes, MemoryDisk,
    raft::RaftMember,
    raft::{RaftEntry, Types, Vote},
    replica::state_machine::{EventSink, StateMachine},
};

#[tokio::test(start_paused = true)]
async fn the_log_and_the_state_machine_pass_the_suite_of_openraft() {
    Suite::test_all(SuiteBuilder).await.unwrap();
}

struct SuiteBuilder;

impl StoreBuilder<Types, Padded, StateMachine> for SuiteBuilder {
    async fn build(&self) -> Result<((), Padded, StateMachine), StorageError<Types>> {
        let files = files(MemoryDisk::default());
        let contents = LogContents::new(ReplicaIdentity::for_tests(OWNER));
        let (log, _writer) = RaftLog::open(&files, contents, None).await.unwrap();
        let snapshots = Arc::new(Snapshots::new(files, OWNER));
        Ok((
            (),
            Padded(log),
            StateMachine::new(Arc::new(Stateless), snapshots, &ConsensusConfig::default()),
        ))
    }
}

/// Many of the suite's cases begin a log at index 1 or later. Raft never does, and our log refuses
/// such a gap as damage. So this fills the gap with blank entries, and passes all else on as it is.
struct Padded(RaftLog);

impl RaftLogStorage<Types> for Padded {
    type LogReader = RaftLog;

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = RaftEntry> + Send,
    {
        let entries = Vec::from_iter(entries);
        let next_index = self.0.get_log_state().await?.last_log_id.next_index();
        let gap = next_index..entries.first().map_or(0, |entry| entry.log_id.index);
        let blank = |index| RaftEntry {
            log_id: LogId::new(CommittedLeaderIdOf::<Types>::new(0), index),
            payload: EntryPayload::Blank,
        };
        self.0.append(gap.map(blank).chain(entries), flushed).await
    }

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        self.0.get_log_state().await
    }

    async fn get_log_reader(&mut self) -> RaftLog {
        self.0.get_log_reader().await
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.0.save_vote(vote).await
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.0.truncate_after(last).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.0.purge(last).await
    }
}

/// The suite applies only blank entries and memberships, so the application has no state.
struct Stateless;

#[async_trait]
impl EventSink for Stateless {
    async fn begin(&self, _: u64) -> io::Result<()> {
        Ok(())
    }

    async fn commit(&self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    async fn restore(&self, _: Bytes) -> io::Result<()> {
        Ok(())
    }

    async fn snapshot(&self) -> io::Result<oneshot::Receiver<LazyBytes>> {
        let (reply, state) = oneshot::channel();
        _ = reply.send(Bytes::new().into());
        Ok(state)
    }
}

/// The suite makes its memberships of default members.
impl Default for RaftMember {
    fn default() -> Self {
        let address = ([10, 0, 0, 1], 7000).into();
        Self { node: kiln_types::NodeId([0; 8]), address, machine: String::new() }
    }
}
