//! Has a module compiled by one machine, and fetched by the others that have the same engine and
//! processor features. For a large module, nodes first agree who compiles it. `small` has the rest.
//!
//! Each node puts at most one [`Notice`] under the module's key in the key-value store, which only
//! nodes can write. The code itself is an ordinary object, so its bytes are checked against the hash
//! in the notice. All of this is best effort: whatever goes wrong, a node compiles for itself.

mod small;

use std::{
    collections::{BTreeMap, HashSet},
    fs::File,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context as _, Result};
use futures::StreamExt;
use kiln_kv::{Key, Kv, KvEntry};
use kiln_sandbox::CodeExchange;
use kiln_store::{Durability, Store};
use kiln_types::{Handle, NodeId, Object};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt},
    runtime,
    sync::{oneshot, watch},
    time::{Instant, sleep, timeout},
};

use self::small::SmallExchange;
use crate::kv_values::{encode, get_decoded};

/// A smaller module compiles in about the time that it takes to agree who should do it.
const MIN_LARGE_MODULE_BYTES: u64 = 4 << 20;
/// A smaller one compiles in about the time that it takes to fetch its code.
const MIN_SHARED_MODULE_BYTES: u64 = 128 << 10;

const HEARTBEAT: Duration = Duration::from_secs(1);
/// A claim whose heartbeat has not changed for this long belongs to a node that is dead or cut off.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(6);
/// Nodes pause for a random part of this before they claim, so that few of a thousand do.
const MAX_CLAIM_DELAY: Duration = Duration::from_millis(300);
/// How often a node reads the notices while it waits, and how long after its own claim it checks
/// for competing ones.
const POLL_EVERY: Duration = Duration::from_millis(200);
/// After waiting in vain for this many other nodes, a node compiles for itself.
const MAX_NODES_AWAITED: usize = 3;
/// Compiling is better than waiting longer than this for the next piece of the code.
const MAX_STALL: Duration = Duration::from_secs(10);
const PIECE_BYTES: usize = 1 << 20;

/// What one node says about one module.
#[derive(Serialize, Deserialize)]
enum Notice {
    /// It is compiling the module, and keeps changing `beat` for as long as it is.
    Claim {
        node: NodeId,
        beat: u64,
    },
    Withdrawn,
    Compiled(Object),
}

/// The parts of the node that sharing compiled code needs.
#[derive(Clone)]
pub(crate) struct SharedCode {
    pub(crate) me: NodeId,
    pub(crate) kv: Kv,
    pub(crate) store: Store,
    pub(crate) bulk: runtime::Handle,
    /// Unless this is set, it shares small modules while it has a `proxy`, as only a large cluster's nodes do.
    pub(crate) shares_small: Option<bool>,
    pub(crate) proxy: watch::Receiver<Option<SocketAddr>>,
}

/// The notices about one module. `user` is charged for them, and for the code.
#[derive(Clone)]
struct Notices {
    node: SharedCode,
    user: Arc<str>,
    /// The module's handle, and then the engine's fingerprint.
    code_key: Arc<str>,
    key: Key,
}

struct KvCodeExchange {
    node: SharedCode,
    user: Arc<str>,
    claim: Option<CompileClaim>,
}

/// This node's claim to compile a module. It is renewed until the compiled file is sent on it, or
/// it is dropped.
type CompileClaim = oneshot::Sender<File>;

/// Other nodes' claims, each with its latest heartbeat and when that was first seen.
#[derive(Default)]
struct OtherClaims(BTreeMap<NodeId, (u64, Instant)>);

impl SharedCode {
    /// `None` if each machine should compile the module for itself.
    pub(crate) fn exchange(
        &self,
        user: &Arc<str>,
        module: Handle,
    ) -> Option<Box<dyn CodeExchange>> {
        let (node, user) = (self.clone(), user.clone());
        let shares_small = self.shares_small.unwrap_or_else(|| self.proxy.borrow().is_some());
        match module.len_bytes {
            MIN_LARGE_MODULE_BYTES.. => Some(Box::new(KvCodeExchange { node, user, claim: None })),
            MIN_SHARED_MODULE_BYTES.. if shares_small => {
                Some(Box::new(SmallExchange::new(node, user, module.len_bytes)))
            }
            _ => None,
        }
    }
}

#[async_trait::async_trait]
impl CodeExchange for KvCodeExchange {
    async fn fetch(&mut self, key: &str, file: File) -> bool {
        let notices = Notices::new(&self.node, &self.user, key);
        let mut file = tokio::fs::File::from_std(file);
        let (mut other_claims, mut tried, mut awaited) =
            (OtherClaims::default(), HashSet::new(), HashSet::new());
        let mut has_paused = false;
        loop {
            let found = notices.read().await;
            let tried_count = tried.len();
            if notices.download_any(&found, &mut tried, &mut file).await {
                return true;
            } else if tried.len() > tried_count {
                // Failing may have taken long, and the notices have changed meanwhile.
                continue;
            }
            let me = self.node.me;
            match other_claims.first_alive(&found, me) {
                Some(other) if awaited.contains(&other) || awaited.len() < MAX_NODES_AWAITED => {
                    awaited.insert(other);
                    // Of the nodes that claim at once, the one with the lowest id keeps its claim. It
                    // too waits, since the other may have seen no claim and begun to compile.
                    if other < me {
                        self.claim = None;
                    }
                    has_paused = false;
                    sleep(POLL_EVERY).await;
                }
                _ if self.claim.is_some() => return false,
                _ if !std::mem::replace(&mut has_paused, true) => {
                    sleep(MAX_CLAIM_DELAY.mul_f64(rand::random())).await;
                }
                _ => {
                    self.claim = Some(notices.claim().await);
                    sleep(POLL_EVERY).await;
                }
            }
        }
    }

    fn publish(self: Box<Self>, file: File) {
        if let Some(claim) = self.claim {
            _ = claim.send(file);
        }
    }
}

impl Notice {
    fn compiled(&self) -> Option<&Object> {
        if let Self::Compiled(code) = self { Some(code) } else { None }
    }
}

impl OtherClaims {
    fn first_alive(&mut self, notices: &[Notice], me: NodeId) -> Option<NodeId> {
        let is_alive = |notice: &Notice| {
            let &Notice::Claim { node, beat } = notice else { return None };
            let seen = self.0.entry(node).or_insert((beat, Instant::now()));
            if seen.0 != beat {
                *seen = (beat, Instant::now());
            }
            (node != me && seen.1.elapsed() < CLAIM_TIMEOUT).then_some(node)
        };
        notices.iter().filter_map(is_alive).min()
    }
}

impl Notices {
    fn new(node: &SharedCode, user: &Arc<str>, code_key: &str) -> Self {
        let key = Key(blake3::derive_key("kiln 2027-01 native code", code_key.as_bytes()));
        Self { node: node.clone(), user: user.clone(), code_key: code_key.into(), key }
    }

    /// Reads all nodes' notices, newest first.
    async fn read(&self) -> Vec<Notice> {
        get_decoded(&self.node.kv, &self.user, self.key, PIECE_BYTES).await
    }

    /// Replaces this node's notice.
    async fn post(&self, notice: Notice) {
        let value = encode(&notice).into();
        let entry = KvEntry { key: self.key, id: u64::from_le_bytes(self.node.me.0), value };
        self.node.kv.put(&self.user, vec![entry]).await;
    }

    async fn claim(&self) -> CompileClaim {
        let (this, (claim, compiled)) = (self.clone(), oneshot::channel());
        self.post(Notice::Claim { node: self.node.me, beat: rand::random() }).await;
        self.node.bulk.spawn(async move {
            let upload = async {
                let uploaded = this.upload(compiled.await.ok()?).await;
                uploaded
                    .inspect_err(|error| tracing::warn!(%error, "cannot share a compiled module"))
                    .ok()
            };
            let mut upload = std::pin::pin!(upload);
            let code = loop {
                // A heartbeat's write is never cancelled, because it could then land after the
                // final notice.
                match timeout(HEARTBEAT, &mut upload).await {
                    Ok(code) => break code,
                    Err(_) => {
                        this.post(Notice::Claim { node: this.node.me, beat: rand::random() }).await
                    }
                }
            };
            let is_shared = code.is_some();
            this.post(code.map_or(Notice::Withdrawn, Notice::Compiled)).await;
            if is_shared {
                tracing::info!("shared the code of {}", this.code_key);
            }
        });
        claim
    }

    async fn upload(&self, file: File) -> Result<Object> {
        let scratch = self.node.store.scratch_for(self.user.clone());
        scratch.stop_waiting_for_room();
        let (mut file, mut writer) = (tokio::fs::File::from_std(file), scratch.writer());
        let mut piece = vec![0; PIECE_BYTES];
        while let len @ 1.. = file.read(&mut piece).await? {
            writer.write(&piece[..len]).await?;
        }
        let (mut code, _) = scratch.persist(&[writer.finish().await?], Durability::Output).await?;
        scratch.mark_reusable().await?;
        code.pop().context("nothing was stored")
    }

    /// Fills `file` with the newest code in `notices` that can be fetched, and has not been `tried`.
    async fn download_any(
        &self,
        notices: &[Notice],
        tried: &mut HashSet<Handle>,
        file: &mut tokio::fs::File,
    ) -> bool {
        for code in notices.iter().filter_map(Notice::compiled) {
            if tried.insert(code.handle) {
                match self.download(code, file).await {
                    Ok(()) => return true,
                    Err(error) => tracing::info!(%error, "cannot fetch a compiled module"),
                }
            }
        }
        false
    }

    async fn download(&self, code: &Object, file: &mut tokio::fs::File) -> Result<()> {
        let store = &self.node.store;
        // Code that has been unused for some minutes moves to its holders' archives, and must be
        // adopted from there.
        let object = match timeout(MAX_STALL, store.resolve(code.handle)).await?? {
            Some(object) => Some(object),
            None => store.adopt(&self.user, std::slice::from_ref(code)).await.pop().flatten(),
        };
        let object = object.context("it has been deleted")?;
        let mut pieces = store.stream(&object, 0..code.handle.len_bytes);
        file.set_len(0).await?;
        file.rewind().await?;
        while let Some(piece) = timeout(MAX_STALL, pieces.next()).await? {
            file.write_all(&piece?).await?;
        }
        Ok(file.flush().await?)
    }
}
