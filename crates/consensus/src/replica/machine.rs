//! The state machine as openraft sees it. The real one is at the far end of the outbox.

use std::{io, sync::Arc};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder, StoredMembership,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias::StoredMembershipOf,
};
use tokio::sync::{Notify, oneshot};

use super::outbox::Deliver;
use crate::{
    Config, Source,
    raft::{Entry, LogId, Place, Proposal, Snapshot, SnapshotMeta, Types, entry_bytes},
    storage::{Image, Snapshots},
};

pub(crate) struct Machine {
    outbox: Arc<dyn Deliver>,
    snapshots: Arc<Snapshots>,
    applied: SnapshotMeta,
    due: Place,
    /// How much has been applied since the last snapshot.
    grown_bytes: u64,
    least_growth_bytes: u64,
    growth: Arc<Notify>,
}

impl Machine {
    pub fn new(outbox: Arc<dyn Deliver>, snapshots: Arc<Snapshots>, config: &Config) -> Self {
        Self {
            outbox,
            snapshots,
            applied: SnapshotMeta::default(),
            due: Place::default(),
            grown_bytes: 0,
            least_growth_bytes: config.snapshot_after_bytes,
            growth: Arc::default(),
        }
    }

    /// Signalled when it is time for a snapshot.
    pub fn growth(&self) -> Arc<Notify> {
        self.growth.clone()
    }

    pub async fn restore(&mut self, image: Image) -> io::Result<()> {
        (self.applied, self.due, self.grown_bytes) = (image.meta, image.due, 0);
        self.outbox.restore(image.state).await
    }

    async fn apply_one(&mut self, entry: Entry) -> io::Result<()> {
        self.grown_bytes += entry_bytes(&entry) as u64;
        self.applied.last_log_id = Some(entry.log_id);
        match entry.payload {
            EntryPayload::Normal(Proposal::Begin) => {
                self.due = Place { reign: entry.log_id.index, batch: 0 };
                self.outbox.begin(self.due.reign).await?;
            }
            EntryPayload::Normal(Proposal::Batch { place, commands }) if place == self.due => {
                self.due.batch += 1;
                self.outbox.commit(&commands).await?;
            }
            // Skipping what is out of place is what keeps a reign free of gaps and repeats.
            EntryPayload::Normal(Proposal::Batch { .. }) | EntryPayload::Blank => {}
            EntryPayload::Membership(members) => {
                self.applied.last_membership = StoredMembership::new(Some(entry.log_id), members);
            }
        }
        Ok(())
    }
}

impl From<Image> for Snapshot {
    fn from(image: Image) -> Self {
        Self { meta: image.meta.clone(), snapshot: image }
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Image;
    type SnapshotBuilder = Builder;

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

    async fn get_snapshot_builder(&mut self) -> Builder {
        self.grown_bytes = 0;
        Builder {
            snapshots: self.snapshots.clone(),
            meta: self.applied.clone(),
            due: self.due,
            state: self.outbox.snapshot().await.ok(),
        }
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, image: Image) -> io::Result<()> {
        self.snapshots.save(&image).await?;
        self.restore(image).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.snapshots.read().await?.map(Snapshot::from))
    }
}

/// A snapshot that has been asked for.
pub(crate) struct Builder {
    snapshots: Arc<Snapshots>,
    meta: SnapshotMeta,
    due: Place,
    state: Option<oneshot::Receiver<Source>>,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = Image;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let unanswered = || io::Error::other("the state machine gave no snapshot");
        let state = self.state.take().ok_or_else(unanswered)?.await.map_err(|_| unanswered())?;
        self.snapshots.save_from(self.meta.clone(), self.due, state).await?;
        // Raft takes only `meta` from this. To send a snapshot, it asks for the current one.
        Ok(Image { meta: self.meta.clone(), due: self.due, state: Bytes::new() }.into())
    }
}
