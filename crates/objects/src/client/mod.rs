//! Puts objects into a cluster, and gets them out, from a process that is not a node.

mod layout;
mod put;
mod read_buffer;
mod records;
mod source;
mod under_replicated;
mod upload;
mod verify_links;

use std::{ops::Deref, sync::Arc, time::Duration};

use futures::future::try_join_all;
use kiln_catalog::{AccountCommand, Command, Pin, Statement};
use kiln_format::Link;
use kiln_net::Network;
use kiln_types::{Handle, ShardId};
pub use put::{Progress, Stored};
pub use records::{Record, RecordUpload};
pub use source::Piece;
use tokio::{sync::Semaphore, time::Instant};
pub use under_replicated::ShortPack;

use crate::{
    Reader, Shards, Tuning,
    cluster::{Cluster, candidates},
    error::Result,
    read::Records,
    wire::{PinLabel, PinObject, VerifyError},
};

/// Uploads and pinned objects have this many holders, where there are that many nodes.
const COPIES: u8 = 3;

/// The most bytes of packs that all of a client's uploads have in flight. Each copy of a pack is
/// buffered once more.
const SHIPPING_BYTES: usize = 64 << 20;

/// These estimate an object's number of packs from its length, which sets the first timeout for
/// verifying it.
const TYPICAL_PACK_BYTES: u64 = 3 << 20;
const MAX_EXPECTED_PACKS: u64 = 20_000;
/// A holder reports a new pack within this time, so a pin waits no longer for one that is missing.
const REPORTED_WITHIN: Duration = Duration::from_secs(5);

/// A client of a cluster's object store. It dereferences to its [`Reader`], and must be used inside
/// a Tokio runtime.
#[derive(Clone)]
pub struct StoreClient {
    reader: Reader,
    shipping_room: Arc<Semaphore>,
    small_uploads: Arc<layout::SmallUploads>,
    label: Arc<PinLabel>,
}

impl StoreClient {
    /// How long [`Self::new`]'s client waits for holders or the catalog.
    pub const PATIENCE_MS: u64 = 45_000;

    /// A client that works on the current runtime.
    pub fn new(network: Network, shards: Arc<dyn Shards>) -> Self {
        Self::with_patience_ms(network, shards, Self::PATIENCE_MS)
    }

    /// A client that waits this long for holders or the catalog before it fails.
    pub fn with_patience_ms(network: Network, shards: Arc<dyn Shards>, patience_ms: u64) -> Self {
        let (runtime, tuning) =
            (tokio::runtime::Handle::current(), Tuning { patience_ms, ..Tuning::default() });
        let (_, no_proxy) = tokio::sync::watch::channel(None);
        let (_, none_down) = tokio::sync::watch::channel(Arc::default());
        let cluster = Cluster::new(network, shards, runtime, tuning, None, no_proxy, none_down);
        Self {
            reader: Reader::new(Records::new(cluster, None)),
            shipping_room: Arc::new(Semaphore::new(SHIPPING_BYTES)),
            small_uploads: Arc::new(layout::SmallUploads::new()),
            label: Arc::default(),
        }
    }

    /// The same client, but what it puts or pins is listed among the pins under `label`, unless a user has given it one.
    pub fn labelled(&self, label: &str) -> Self {
        Self { label: PinLabel { text: label.into(), is_given: false }.into(), ..self.clone() }
    }

    /// Like [`Self::labelled`], but a label that a user has `given` replaces the earlier one.
    pub fn labelled_by_user(&self, given: Option<String>, otherwise: &str) -> Self {
        let label = |text| PinLabel { text, is_given: true }.into();
        given.map_or_else(
            || self.labelled(otherwise),
            |it| Self { label: label(it), ..self.clone() },
        )
    }

    /// How long it waits for holders or the catalog before it fails.
    pub fn patience(&self) -> Duration {
        self.cluster().tuning.patience()
    }

    /// Keeps an object for at least `duration`, or until it is unpinned. Returns false if the
    /// cluster does not have all of it.
    pub async fn pin(&self, handle: Handle, duration: Option<Duration>) -> Result<bool> {
        let Some(object) = self.resolve(handle).await? else { return Ok(false) };
        // The empty blob is always there.
        let Some(Link { pack, .. }) = self.hinted_root(&object) else { return Ok(true) };
        let left_ms = duration.map(|it| it.as_millis().try_into().unwrap_or(u64::MAX));
        let (cluster, label) = (self.cluster(), &*self.label);
        let (roster, deadline) =
            (cluster.catalog.full_roster().await?, Instant::now() + cluster.tuning.patience());
        let request =
            |seen_version| PinObject { handle, pack, left_ms, label: label.clone(), seen_version };
        let nodes = candidates(pack, &roster);
        let node_for = |turn: usize| Some(nodes.get(turn % nodes.len().max(1))?.node.address);
        let pack_count = expected_pack_count(handle);
        let if_missing = deadline.min(Instant::now() + REPORTED_WITHIN);
        let deadlines = verify_links::Deadlines { if_missing, otherwise: deadline };
        match verify_links::call_to_pin(
            cluster,
            node_for,
            (handle, None, request),
            pack_count,
            deadlines,
        )
        .await
        {
            Err(VerifyError::Missing(_) | VerifyError::FalseLink(_)) => Ok(false),
            verdict => Ok(verdict.map(|()| true)?),
        }
    }

    /// Ends this user's pin on an object, an upload's included. An operator ends everyone's.
    pub async fn unpin(&self, handle: Handle) -> Result<()> {
        let catalog = &self.cluster().catalog;
        let unpin = |seen_version| Command::Unpin { handle, user: None, seen_version };
        catalog.write_current(catalog.shard_of(&handle.hash), unpin).await
    }

    /// What each user stores, and may store. A user is told only of their own.
    pub async fn usage(&self) -> Result<Vec<Statement>> {
        self.cluster().catalog.statements().await
    }

    /// Sets a user's storage quota or, with `None`, restores the default. Returns false unless the
    /// caller is an operator.
    pub async fn set_quota(&self, user: &str, quota_bytes: Option<u64>) -> Result<bool> {
        let set = |seen_version| {
            Command::Account(AccountCommand::SetQuota {
                user: user.into(),
                quota_bytes,
                seen_version,
            })
        };
        match self.cluster().catalog.write_current(ShardId(0), set).await {
            Err(crate::StoreError::Invalid(_)) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// Sets a user's quota as a backup has it, unless an operator has ever set or lifted it.
    pub async fn restore_quota(&self, user: &str, quota_bytes: u64) -> Result<()> {
        let restore = AccountCommand::RestoreQuota { user: user.into(), quota_bytes };
        self.cluster().catalog.write(ShardId(0), Command::Account(restore)).await.map(drop)
    }

    /// This user's pins or, for an operator, everyone's. An object is listed once for each of its pins.
    pub async fn pins(&self) -> Result<Vec<Pin>> {
        let catalog = &self.cluster().catalog;
        Ok(try_join_all(catalog.shards().map(|shard| catalog.pins(shard, None))).await?.concat())
    }
}

fn expected_pack_count(handle: Handle) -> usize {
    (handle.len_bytes / TYPICAL_PACK_BYTES).min(MAX_EXPECTED_PACKS) as usize
}

impl Deref for StoreClient {
    type Target = Reader;

    fn deref(&self) -> &Reader {
        &self.reader
    }
}
