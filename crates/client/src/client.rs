//! Connecting to a cluster, and submitting, joining and cancelling its jobs.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_net::{Credential, NetError, Network, Runtimes, Tls};
use kiln_protocol::{
    Cancel, CancelReply, GetNodeStats, Join, JoinReply, Leaders, NodeStats, SubmitError,
};
use kiln_store::Client as Store;
use kiln_types::{JobId, MAX_PAYLOAD_BYTES, Refusal, TaskId};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout};

use crate::{
    CLUSTER_VARIABLE, CREDENTIAL_VARIABLE, ClusterFile, Error, Job, Joined, Status, resolve,
    window::Window,
};

const PROBED_CONTACTS: usize = 3;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// All that a client needs to reach a cluster.
#[derive(Clone)]
pub struct Settings {
    /// A few nodes, of which one must be up.
    pub contacts: Vec<SocketAddr>,
    /// How many shards the cluster has.
    pub shards: u16,
    /// Who the client is.
    pub credential: Credential,
    /// How long a call goes on trying while its shard is out of reach, or overloaded. A transfer
    /// waits no longer than this either, and 45 s at most.
    pub patience: Duration,
}

impl Settings {
    /// The settings of the cluster in `dir`, with its own credential unless another is named.
    pub fn read(dir: &Path, credential: Option<&Path>) -> Result<Self, Error> {
        let file = ClusterFile::read(dir)?;
        if !file.founded {
            return Err(Error::NotFounded);
        }
        // A machine that was retired may have left DNS too.
        let contacts = file.contacts.iter().filter_map(|contact| resolve(contact).ok()).collect();
        Ok(Self {
            contacts,
            shards: file.shards.len() as u16,
            credential: Credential::load(credential.unwrap_or(&dir.join(file.credential)))?,
            patience: Duration::from_secs(60),
        })
    }
}

/// A connection to a cluster. Clones are cheap. Jobs go on when it is dropped.
#[derive(Clone)]
pub struct Client {
    pub(crate) credential: Credential,
    contacts: Arc<[SocketAddr]>,
    leaders: Leaders,
    /// One for each shard.
    windows: Arc<[Window]>,
    pub(crate) store: Arc<Store>,
}

impl Client {
    /// Connects to the cluster that `KILN_CLUSTER` names.
    pub async fn from_env() -> Result<Self, Error> {
        let path = |variable| std::env::var_os(variable).map(PathBuf::from);
        let dir = path(CLUSTER_VARIABLE).ok_or(Error::NotConfigured)?;
        Self::connect(Settings::read(&dir, path(CREDENTIAL_VARIABLE).as_deref())?).await
    }

    /// Fails at once if the cluster turns the credential or the version away. A cluster that is
    /// merely out of reach is left for each call to wait for.
    pub async fn connect(settings: Settings) -> Result<Self, Error> {
        let Settings { contacts, shards, credential, patience } = settings;
        let network = Tls::network(&credential, Runtimes::current());
        timeout(PROBE_TIMEOUT, probe(&network, &contacts)).await.unwrap_or(Ok(()))?;
        let leaders =
            Leaders::new(network.clone(), contacts.clone(), shards).with_patience(patience);
        let patience_ms = patience.as_millis().min(Store::PATIENCE_MS.into()) as u64;
        let store = Store::with_patience_ms(network, Arc::new(leaders.clone()), patience_ms).into();
        let windows = (0..leaders.shard_count()).map(|_| Window::default()).collect();
        Ok(Self { credential, contacts: contacts.into(), leaders, windows, store })
    }

    /// The name in its credential.
    pub fn user(&self) -> &str {
        &self.credential.holder().name
    }

    /// The id that `job` has, or will have.
    pub fn id_of(&self, job: &Job) -> JobId {
        JobId::from_key(job.user.as_deref().unwrap_or(self.user()), &job.key)
    }

    /// Returns once the job is in the ledger. If this fails with [`Error::NoQuorum`], it may be
    /// there all the same: submit the same job again.
    ///
    /// While the cluster is overloaded this waits, for as long as [`Settings::patience`].
    pub async fn submit(&self, job: &Job) -> Result<JobId, Error> {
        // The shard checks this too, but the largest would not fit in a frame to get there.
        let size_bytes = job.args.size_bytes();
        if size_bytes > MAX_PAYLOAD_BYTES {
            return Err(Refusal::OversizedArguments { size_bytes: size_bytes as u64 }.into());
        }
        let id = self.id_of(job);
        let shard = id.shard(self.leaders.shard_count());
        let window = &self.windows[usize::from(shard.0)];
        let (began, patience) = (Instant::now(), self.leaders.patience());
        let place = timeout(patience, window.enter()).await;
        let _place = place.map_err(|_| window.why_full(shard, patience))?;
        loop {
            // Boxed, so that the many that may be waiting above stay small.
            let verdict = Box::pin(self.leaders.call(&job.request(id))).await?;
            window.note_answer();
            match verdict {
                Err(SubmitError::Overloaded) if began.elapsed() < patience => {}
                verdict => return Ok(verdict.map(|()| id)?),
            }
        }
    }

    /// Waits for a task to end. A job's own task is [`JobId::root`].
    pub async fn join(&self, task: TaskId) -> Result<Joined, Error> {
        loop {
            match self.leaders.call(&Join { task }).await? {
                JoinReply::Ended(ended) => return Ok(ended.into()),
                JoinReply::Pending(_) => {}
                JoinReply::Forbidden => return Err(Error::NotOwner),
                JoinReply::Unknown => return Err(Error::UnknownTask(task)),
            }
        }
    }

    /// Submits, joins and decodes the result.
    pub async fn run<T: DeserializeOwned>(&self, job: &Job) -> Result<T, Error> {
        self.join(self.submit(job).await?.root()).await?.value()
    }

    /// Cancels a task and all below it. Once this returns, none of them will start.
    pub async fn cancel(&self, task: TaskId) -> Result<(), Error> {
        match self.leaders.call(&Cancel { task }).await? {
            CancelReply::Acknowledged => Ok(()),
            CancelReply::Unknown => Err(Error::UnknownTask(task)),
            CancelReply::Forbidden => Err(Error::NotOwner),
        }
    }

    /// The cluster's nodes and shards. It fails only if no shard at all is in reach.
    pub async fn status(&self) -> Result<Status, Error> {
        Status::gather(&self.leaders).await
    }

    /// Asks one node, once, for its counters. For operators.
    pub async fn node_stats(&self, node: SocketAddr, reset_peak: bool) -> Result<NodeStats, Error> {
        Ok(self.leaders.network().call(node, &GetNodeStats { reset_peak }).await?)
    }

    /// The nodes that it was told to ask first.
    pub fn contacts(&self) -> &[SocketAddr] {
        &self.contacts
    }

    /// The way to the shards, for calls that have no method here.
    pub fn leaders(&self) -> &Leaders {
        &self.leaders
    }
}

/// Fails if a contact turns this client away for good, and none lets it in.
async fn probe(network: &Network, contacts: &[SocketAddr]) -> Result<(), NetError> {
    let ask = |&to| network.call(to, &GetNodeStats { reset_peak: false });
    let mut replies: FuturesUnordered<_> = contacts.iter().take(PROBED_CONTACTS).map(ask).collect();
    let mut verdict = Ok(());
    while let Some(reply) = replies.next().await {
        match reply {
            Ok(_) | Err(NetError::Denied(_)) => return Ok(()),
            Err(error @ (NetError::Untrusted(_) | NetError::Version { .. })) => {
                verdict = Err(error)
            }
            Err(error) if error.is_dismissal() => return Err(error),
            Err(_) => {}
        }
    }
    verdict
}

#[tokio::test]
async fn a_shard_that_is_out_of_reach_is_not_said_to_be_overloaded_however_many_submits_wait() {
    use kiln_net::{Authority, Role};
    use kiln_types::{Handle, Kind};

    let credential = Authority::generate().unwrap().issue("ada", Role::User).unwrap();
    let (contacts, patience) = (Vec::new(), Duration::from_millis(150));
    let client = Client::connect(Settings { contacts, shards: 1, credential, patience });
    let client = client.await.unwrap();
    let module = Handle { kind: Kind::Blob, len_bytes: 0, hash: [0; 32] };
    let jobs = Vec::from_iter((0..1_000).map(|_| Job::new(module, "root", &()).unwrap()));
    for verdict in futures::future::join_all(jobs.iter().map(|job| client.submit(job))).await {
        assert_eq!(verdict.unwrap_err().code(), "no_quorum");
    }
}
