//! The state machine that openraft drives. It forwards everything as events to the real one, which
//! is in `kiln_shard`.

use std::{io, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder, StoredMembership,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias::StoredMembershipOf,
};
use tokio::sync::{Notify, oneshot};

use crate::{
    ConsensusConfig, LazyBytes,
    raft::{BatchId, LogId, Proposal, RaftEntry, SnapshotMeta, Types, entry_bytes},
    storage::{Snapshot, SnapshotImage, Snapshots},
};

pub(crate) type Raft = openraft::Raft<Types, StateMachine>;

/// Where the state machine sends its events. This hides the type of command, so that Raft is
/// compiled only once.
#[async_trait]
pub(crate) trait EventSink: Send + Sync {
    /// Ends any leadership here, since the one numbered `leadership_id` has begun.
    async fn begin(&self, leadership_id: u64) -> io::Result<()>;
    async fn commit(&self, commands: &[u8]) -> io::Result<()>;
    async fn restore(&self, state: Bytes) -> io::Result<()>;
    async fn snapshot(&self) -> io::Result<oneshot::Receiver<LazyBytes>>;
}

pub(crate) struct StateMachine {
    event_sender: Arc<dyn EventSink>,
    snapshots: Arc<Snapshots>,
    applied: SnapshotMeta,
    next_batch_id: BatchId,
    /// How much has been applied since the last snapshot.
    grown_bytes: u64,
    least_growth_bytes: u64,
    growth: Arc<Notify>,
}

impl StateMachine {
    pub fn new(
        event_sender: Arc<dyn EventSink>,
        snapshots: Arc<Snapshots>,
        config: &ConsensusConfig,
    ) -> Self {
        Self {
            event_sender,
            snapshots,
            applied: SnapshotMeta::default(),
            next_batch_id: BatchId::default(),
            grown_bytes: 0,
            least_growth_bytes: config.snapshot_after_bytes,
            growth: Arc::default(),
        }
    }

    /// Signalled when it is time for a snapshot.
    pub fn growth(&self) -> Arc<Notify> {
        self.growth.clone()
    }

    pub async fn restore(&mut self, image: SnapshotImage) -> io::Result<()> {
        (self.applied, self.next_batch_id, self.grown_bytes) = (image.meta, image.next_batch_id, 0);
        self.event_sender.restore(image.state).await
    }

    async fn apply_one(&mut self, entry: RaftEntry) -> io::Result<()> {
        self.grown_bytes += entry_bytes(&entry) as u64;
        self.applied.last_log_id = Some(entry.log_id);
        match entry.payload {
            EntryPayload::Normal(Proposal::EarlierBegin | Proposal::Begin { .. }) => {
                self.next_batch_id = BatchId { leadership_id: entry.log_id.index, sequence: 0 };
                self.event_sender.begin(self.next_batch_id.leadership_id).await?;
            }
            EntryPayload::Normal(Proposal::Batch { batch_id, commands })
                if batch_id == self.next_batch_id =>
            {
                self.next_batch_id.sequence += 1;
                self.event_sender.commit(&commands).await?;
            }
            // A batch that is out of sequence is skipped, which keeps a leadership's commands free
            // of gaps and repeats.
            EntryPayload::Normal(Proposal::Batch { .. }) | EntryPayload::Blank => {}
            EntryPayload::Membership(members) => {
                self.applied.last_membership = StoredMembership::new(Some(entry.log_id), members);
            }
        }
        Ok(())
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = SnapshotImage;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.apply_one(entry).await?;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        if self.grown_bytes >= self.least_growth_bytes.max(self.snapshots.next_after_bytes()) {
            self.growth.notify_one();
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        self.grown_bytes = 0;
        SnapshotBuilder {
            snapshots: self.snapshots.clone(),
            meta: self.applied.clone(),
            next_batch_id: self.next_batch_id,
            state: self.event_sender.snapshot().await.ok(),
        }
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, image: SnapshotImage) -> io::Result<()> {
        self.snapshots.save(&image).await?;
        self.restore(image).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let image = match self.snapshots.read().await {
            Ok(image) => image,
            // The state is whole in memory, and a leader that stopped now might cost its shard a quorum.
            Err(error) => {
                tracing::warn!(%error, "writing a snapshot again, since its file cannot be read");
                self.snapshots.discard().await;
                self.get_snapshot_builder().await.build_snapshot().await?;
                self.snapshots.read().await?
            }
        };
        Ok(image.map(Snapshot::from))
    }
}

/// A snapshot that has been asked for.
pub(crate) struct SnapshotBuilder {
    snapshots: Arc<Snapshots>,
    meta: SnapshotMeta,
    next_batch_id: BatchId,
    state: Option<oneshot::Receiver<LazyBytes>>,
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = SnapshotImage;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let unanswered = || io::Error::other("the state machine gave no snapshot");
        let state = self.state.take().ok_or_else(unanswered)?.await.map_err(|_| unanswered())?;
        let is_saved =
            self.snapshots.save_if_room(self.meta.clone(), self.next_batch_id, state).await?;
        // Raft takes only `meta` from this, and ignores one that covers nothing. To send a snapshot,
        // it asks for the current one.
        Ok(SnapshotImage {
            meta: if is_saved { self.meta.clone() } else { SnapshotMeta::default() },
            next_batch_id: self.next_batch_id,
            state: Bytes::new(),
        }
        .into())
    }
}
