//! The catalog's commands and queries, sent to the right shards and retried.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{Stream, future::try_join_all, stream::FuturesUnordered};
use kiln_catalog::{
    Added, Answer, Census, Command, Location, PackFacts, Pin, Query, Reply, Scanned, Shortfall,
};
use kiln_format::Manifest;
use kiln_types::{Handle, NodeInfo, PackId, ShardId};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Referred, Shards, StoreError, error::Result};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The most packs in one command.
const BATCH_LEN: usize = 512;

pub(crate) fn facts(manifest: &Manifest) -> PackFacts {
    let Manifest { id, copies, refs, .. } = manifest;
    let (digest, hooks) = (manifest.digest(), manifest.hooks());
    PackFacts { id: *id, digest, copies: *copies, refs: refs.clone(), hooks }
}

/// The outcome of a hold.
pub(crate) struct Held {
    pub missing: Vec<PackId>,
    /// `None` if the collector has not said.
    pub valid: Option<Duration>,
}

pub(crate) struct Catalog {
    shards: Arc<dyn Shards>,
    patience: Duration,
}

impl Catalog {
    pub fn new(shards: Arc<dyn Shards>, patience: Duration) -> Self {
        Self { shards, patience }
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        ShardId::all(self.shards.count())
    }

    pub fn shard_of(&self, key: &[u8]) -> ShardId {
        ShardId::of(key, self.shards.count())
    }

    async fn retry<T, F: Future<Output = Result<T>>>(&self, call: impl Fn() -> F) -> Result<T> {
        let deadline = Instant::now() + self.patience;
        loop {
            match timeout_at(deadline, call()).await {
                Err(_) => {
                    return Err(StoreError::unavailable("a shard has no leader that answers"));
                }
                Ok(Err(error))
                    if error.is_transient() && Instant::now() + RETRY_PAUSE < deadline =>
                {
                    sleep(RETRY_PAUSE).await;
                }
                Ok(outcome) => return outcome,
            }
        }
    }

    pub async fn write(&self, shard: ShardId, command: Command) -> Result<Reply> {
        self.retry(|| self.shards.write(shard, command.clone())).await
    }

    async fn read(&self, shard: ShardId, query: Query) -> Result<Answer> {
        self.retry(|| self.shards.read(shard, query.clone())).await
    }

    pub async fn roster(&self) -> Result<Vec<(NodeInfo, bool)>> {
        self.retry(|| self.shards.roster()).await
    }

    pub async fn nodes_up(&self) -> Result<Vec<NodeInfo>> {
        Ok(self.roster().await?.into_iter().filter_map(|(info, up)| up.then_some(info)).collect())
    }

    pub async fn sources(&self) -> Result<Vec<NodeInfo>> {
        self.retry(|| self.shards.sources()).await
    }

    pub async fn live_objects(&self, shard: ShardId) -> Result<Referred> {
        self.retry(|| self.shards.live_objects(shard)).await
    }

    /// Sends each item to its pack's shard, in batches, and gathers the packs that are replied.
    async fn scatter<T: Clone>(
        &self,
        items: Vec<T>,
        pack_of: impl Fn(&T) -> PackId,
        command: impl Fn(ShardId, Vec<T>) -> Command,
    ) -> Result<Held> {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for item in items {
            by_shard.entry(self.shard_of(&pack_of(&item).0)).or_default().push(item);
        }
        let command = &command;
        let writes = by_shard.into_iter().map(|(shard, items)| async move {
            let mut replies = Vec::new();
            for batch in items.chunks(BATCH_LEN) {
                replies.push(self.write(shard, command(shard, batch.to_vec())).await?);
            }
            Ok::<_, StoreError>(replies)
        });
        let mut held = Held { missing: Vec::new(), valid: None };
        for reply in try_join_all(writes).await?.into_iter().flatten() {
            let (packs, valid_ms) = match reply {
                Reply::Packs(packs) => (packs, 0),
                Reply::Held { missing, valid_ms } => (missing, valid_ms),
                _ => return Err(mismatch()),
            };
            held.missing.extend(packs);
            let valid = (valid_ms > 0).then(|| Duration::from_millis(valid_ms));
            held.valid = held.valid.into_iter().chain(valid).min();
        }
        Ok(held)
    }

    /// Returns the packs that have been collected.
    pub async fn add(&self, packs: Vec<Added>) -> Result<Vec<PackId>> {
        Ok(self.scatter(packs, |it| it.facts.id, |_, packs| Command::Add(packs)).await?.missing)
    }

    pub async fn hold(&self, packs: Vec<PackId>) -> Result<Held> {
        self.scatter(packs, |&pack| pack, |_, packs| Command::Hold(packs)).await
    }

    /// Returns the packs that the catalog does not have.
    pub async fn name(&self, names: Vec<(Handle, PackId)>) -> Result<Vec<PackId>> {
        Ok(self.scatter(names, |it| it.1, |_, names| Command::Name(names)).await?.missing)
    }

    /// Asks for `copies` of the packs and of all that they lead to. Repair makes them.
    pub async fn raise(&self, mut packs: Vec<PackId>, copies: u8) -> Result<()> {
        // A pack is raised only once, so this ends.
        while !packs.is_empty() {
            let raise = |_, packs| Command::Raise { packs, copies };
            packs = self.scatter(packs, |&pack| pack, raise).await?.missing;
        }
        Ok(())
    }

    /// `since_ms` has each shard's clock reading. Returns the packs that are gone.
    pub async fn collect(&self, packs: Vec<PackId>, since_ms: &[u64]) -> Result<Vec<PackId>> {
        let since_ms = |shard: ShardId| since_ms.get(usize::from(shard.0)).copied().unwrap_or(0);
        let collect = |shard, packs| Command::Collect { packs, since_ms: since_ms(shard) };
        Ok(self.scatter(packs, |&pack| pack, collect).await?.missing)
    }

    pub async fn advance(&self, shard: ShardId, period: Duration) -> Result<u64> {
        match self.write(shard, Command::Advance { period_ms: period.as_millis() as u64 }).await? {
            Reply::Clock(now_ms) => Ok(now_ms),
            _ => Err(mismatch()),
        }
    }

    async fn locations(&self, shard: ShardId, query: Query) -> Result<Vec<Location>> {
        match self.read(shard, query).await? {
            Answer::Locations(locations) => Ok(locations),
            _ => Err(mismatch()),
        }
    }

    pub async fn locate(&self, pack: PackId) -> Result<Vec<Location>> {
        self.locations(self.shard_of(&pack.0), Query::Locate(pack)).await
    }

    /// Each shard's answer, as it comes.
    pub fn search(&self, query: Query) -> impl Stream<Item = Result<Vec<Location>>> + Unpin {
        let answers = self.shards().map(|shard| self.locations(shard, query.clone()));
        answers.collect::<FuturesUnordered<_>>()
    }

    pub async fn scan(&self, shard: ShardId) -> Result<Vec<Scanned>> {
        let mut all = Vec::<Scanned>::new();
        loop {
            let after = all.last().map(|last| last.location.pack);
            match self.read(shard, Query::Scan { after }).await? {
                Answer::Scanned(page) if page.is_empty() => return Ok(all),
                Answer::Scanned(page) => all.extend(page),
                _ => return Err(mismatch()),
            }
        }
    }

    pub async fn inspect(&self, packs: &[PackId]) -> Result<Vec<Scanned>> {
        let inspect = |shard| async move {
            let mine = packs.iter().copied().filter(|pack| self.shard_of(&pack.0) == shard);
            let mut found = Vec::new();
            for batch in mine.collect::<Vec<_>>().chunks(BATCH_LEN) {
                match self.read(shard, Query::Inspect(batch.to_vec())).await? {
                    Answer::Scanned(page) => found.extend(page),
                    _ => return Err(mismatch()),
                }
            }
            Ok(found)
        };
        Ok(try_join_all(self.shards().map(inspect)).await?.into_iter().flatten().collect())
    }

    pub async fn pins(&self, shard: ShardId) -> Result<Vec<Pin>> {
        let mut all = Vec::<Pin>::new();
        loop {
            match self.read(shard, Query::Pins { after: all.last().map(|it| it.handle) }).await? {
                Answer::Pins(page) if page.is_empty() => return Ok(all),
                Answer::Pins(page) => all.extend(page),
                _ => return Err(mismatch()),
            }
        }
    }

    pub async fn shortfalls(&self, shard: ShardId, census: &Census) -> Result<Vec<Shortfall>> {
        self.select(shard, |after| Query::Short { census: census.clone(), after }).await
    }

    pub async fn surpluses(&self, shard: ShardId, census: &Census) -> Result<Vec<Shortfall>> {
        self.select(shard, |after| Query::Surplus { census: census.clone(), after }).await
    }

    async fn select(
        &self,
        shard: ShardId,
        page: impl Fn(Option<PackId>) -> Query,
    ) -> Result<Vec<Shortfall>> {
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let answer = self.read(shard, page(after)).await?;
            let Answer::Short { packs, next } = answer else { return Err(mismatch()) };
            all.extend(packs);
            if next.is_none() {
                return Ok(all);
            }
            after = next;
        }
    }
}

fn mismatch() -> StoreError {
    StoreError::unavailable("the catalog answered another question")
}
