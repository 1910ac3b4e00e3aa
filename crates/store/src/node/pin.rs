//! Pins objects for users, as long as everything that a user's pins keep alive fits in their quota.
//!
//! Data that another user wrote costs a pin nothing while that user needs it too. But they may
//! release it at any time, and pinned data is never taken away. So the quota must have room for it
//! from the start.

use std::{sync::Arc, time::UNIX_EPOCH};

use futures::future::try_join_all;
use kiln_catalog::{Command, OverQuota, Pin, PinNote, Reply, Statement, UNLIMITED_BYTES};
use kiln_format::Link;
use kiln_net::{Peer, Role};
use kiln_types::Handle;

use super::{StoreNode, persist::OUTPUT_COPIES, verify_links::Reached};
use crate::{
    StoreError,
    error::Result,
    wire::{PinObject, VerifyError},
};

impl StoreNode {
    pub(super) async fn on_pin(
        self: Arc<Self>,
        peer: Arc<Peer>,
        request: PinObject,
    ) -> Result<(), VerifyError> {
        let PinObject { handle, pack, left_ms, label } = request;
        let root = Link::root(handle, pack);
        let reached = self.walk(&peer.name, vec![root], None).await?;
        let packs = self.pin(&peer, root, left_ms, &label, reached).await?;
        Ok(self.cluster.raise_copies_of_needed(packs, OUTPUT_COPIES).await?)
    }

    /// Pins the object under `root`, holds the records that it has `reached`, and returns their packs.
    pub(super) async fn pin(
        self: &Arc<Self>,
        peer: &Peer,
        root: Link,
        left_ms: Option<u64>,
        label: &str,
        reached: Reached,
    ) -> Result<Vec<kiln_types::PackId>, VerifyError> {
        let user = (peer.role == Role::User).then(|| peer.name.clone());
        let shared_bytes = user.as_ref().map_or(0, |user| reached.bytes_of_others(user));
        let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let note = PinNote::new(label, &peer.name, unix_ms).into();
        let pin =
            Pin { handle: root.handle(), left_ms, packs: vec![root.pack], shared_bytes, note };
        // This is spawned, so that a refused pin is removed again even if the caller hangs up.
        tokio::spawn(self.clone().add_pin(pin, user)).await.map_err(StoreError::from)??;
        // The hold comes after the pin, so that the records are protected without a gap however
        // long the pin took.
        self.hold_reached(&peer.name, reached).await
    }

    /// Adds the pin, and removes it again if it exceeds the quota. It is added before it is
    /// checked, so that concurrent pins see each other.
    async fn add_pin(self: Arc<Self>, pin: Pin, user: Option<String>) -> Result<()> {
        let (catalog, Pin { handle, shared_bytes, .. }) = (&self.cluster.catalog, pin.clone());
        let statement = match &user {
            Some(user) => Some(catalog.statement(user).await?),
            None => None,
        };
        let statement = statement.filter(|it| it.quota_bytes != UNLIMITED_BYTES);
        if let Some(statement) = &statement {
            statement.room_after(0).map_err(StoreError::OverQuota)?;
        }
        let shard = catalog.shard_of(&handle.hash);
        let reply = catalog.write(shard, Command::Pin { pin, user: user.clone() }).await?;
        let is_new = reply == Reply::Pinned { is_new: true };
        let Some(statement) = statement.filter(|_| shared_bytes > 0) else { return Ok(()) };
        let outcome = self.check_pins(&statement, handle).await;
        if outcome.is_err() && is_new {
            catalog.write(shard, Command::Unpin { handle, user }).await?;
        }
        outcome
    }

    /// Checks that all of a user's pins fit in their quota. The cheap sum counts data twice if two
    /// pins share it, so if that sum is too large, the pinned objects are walked for the exact
    /// size.
    async fn check_pins(&self, statement: &Statement, newest: Handle) -> Result<()> {
        let (catalog, Statement { user, usage, .. }) = (&self.cluster.catalog, statement);
        let sums = try_join_all(catalog.shards().map(|it| catalog.shared_bytes(it, user))).await?;
        if statement.room_after(sums.into_iter().fold(0, u64::saturating_add)).is_ok() {
            return Ok(());
        }
        let pins = try_join_all(catalog.shards().map(|it| catalog.pins(it, Some(user)))).await?;
        let roots = |pin: Pin| pin.packs.into_iter().map(move |pack| Link::root(pin.handle, pack));
        let reached =
            self.walk(user, pins.into_iter().flatten().flat_map(roots).collect(), None).await;
        let reached = reached.map_err(|error| {
            StoreError::Unavailable(format!(
                "cannot tell whether {newest} fits beside your other pins: {error}"
            ))
        })?;
        let used_bytes = reached.size_bytes() + usage.finished_bytes + usage.running_bytes;
        // A default quota is half of the space that other users leave. So it grows by half of the
        // shared bytes if they release those.
        let growth_bytes = if statement.is_default { reached.bytes_of_others(user) / 2 } else { 0 };
        let quota_bytes = statement.quota_bytes;
        match used_bytes <= quota_bytes.saturating_add(growth_bytes) {
            true => Ok(()),
            false => Err(StoreError::OverQuota(OverQuota {
                user: user.clone(),
                used_bytes,
                quota_bytes,
            })),
        }
    }
}
