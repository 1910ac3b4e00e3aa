//! Connecting to a cluster, and submitting, joining and cancelling its jobs.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_net::{Credential, NetError, Network, Patience, Runtimes, Tls};
use kiln_objects::StoreClient;
use kiln_protocol::{
    Cancel, CancelReply, Delete, DeleteReply, GetNodeStats, JobGone, Join, JoinReply, Leaders,
    NodeStats, SubmitError,
    backup::FreeKey,
    job_pins::{PinChange, PinJob},
    watch::JobLookupError,
};
use kiln_types::{JobId, JobKey, MAX_PAYLOAD_BYTES, Refusal, ShardId, TaskId};
use serde::de::DeserializeOwned;
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, timeout},
};

use crate::{
    CLUSTER_VARIABLE, CREDENTIAL_VARIABLE, ClusterFile, ClusterStatus, Error, JobRequest, Joined,
    deadline::Deadline, window::SubmitWindow,
};

const PROBED_CONTACTS: usize = 3;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection carries 16,384 calls at once, and a leader holds a join for seconds. Further joins take
/// turns here, so that there is room for submits and cancels.
const JOINS_AT_ONCE: usize = 12_288;

/// All that a client needs to reach a cluster.
#[derive(Clone)]
pub struct Settings {
    /// A few nodes, of which one must be up.
    pub contacts: Vec<SocketAddr>,
    /// How many shards the cluster has.
    pub shards: u16,
    /// The credential that identifies the client.
    pub credential: Credential,
    /// How long a call keeps retrying while its shard is unreachable or overloaded. It also bounds
    /// how long a transfer waits while nothing moves.
    pub max_wait: Duration,
}

impl Settings {
    /// The settings of the cluster in `dir`, with its own credential unless another is named.
    pub fn read(dir: &Path, credential: Option<&Path>) -> Result<Self, Error> {
        let file = ClusterFile::read(dir)?;
        if !file.bootstrapped {
            return Err(Error::NotBootstrapped);
        }
        Ok(Self {
            contacts: file.contact_addresses(),
            shards: file.shards.len() as u16,
            credential: file.credential(dir, credential)?,
            max_wait: Duration::from_secs(60),
        })
    }
}

/// A connection to a cluster. Clones are cheap. Jobs go on when it is dropped.
#[derive(Clone)]
pub struct Client {
    pub(crate) credential: Credential,
    contacts: Arc<[SocketAddr]>,
    leaders: Leaders,
    /// A submit window for each shard.
    windows: Arc<[SubmitWindow]>,
    join_turns: Arc<Semaphore>,
    pub(crate) submit_log: Option<Arc<Path>>,
    pub(crate) deadline: Option<Arc<Deadline>>,
    pub(crate) store: Arc<StoreClient>,
    _following_revoked: Arc<JoinSet<()>>,
}

impl Client {
    /// Connects to the cluster that `KILN_CLUSTER` names.
    pub async fn from_env() -> Result<Self, Error> {
        let path = |variable| std::env::var_os(variable).map(PathBuf::from);
        let dir = path(CLUSTER_VARIABLE).ok_or(Error::NotConfigured)?;
        Self::connect(Settings::read(&dir, path(CREDENTIAL_VARIABLE).as_deref())?).await
    }

    /// Connects to a cluster. It fails at once if the cluster rejects the credential or the
    /// version. An unreachable cluster is not an error here, since each call waits for it.
    pub async fn connect(settings: Settings) -> Result<Self, Error> {
        let Settings { contacts, shards, credential, max_wait } = settings;
        let network = Tls::network(&credential, Runtimes::current());
        let (probed, following) = tokio::join!(
            timeout(PROBE_TIMEOUT, probe(&network, &contacts, &credential)),
            crate::revoked::follow(network.clone(), &contacts, credential.revocations().clone()),
        );
        probed.unwrap_or(Ok(()))?;
        let leaders =
            Leaders::new(network.clone(), contacts.clone(), shards).with_patience(max_wait);
        let patience_ms = max_wait.as_millis().min(u32::MAX.into()) as u64;
        let store =
            StoreClient::with_patience_ms(network, Arc::new(leaders.clone()), patience_ms).into();
        let windows = (0..leaders.shard_count()).map(|_| SubmitWindow::default()).collect();
        let join_turns = Arc::new(Semaphore::new(JOINS_AT_ONCE));
        Ok(Self {
            credential,
            contacts: contacts.into(),
            leaders,
            windows,
            join_turns,
            submit_log: None,
            deadline: None,
            store,
            _following_revoked: following.into(),
        })
    }

    /// The credential that identifies this client.
    pub fn credential(&self) -> &Credential {
        &self.credential
    }

    /// The user's name, from the credential.
    pub fn user(&self) -> &str {
        &self.credential.holder().name
    }

    /// Whether the credential may see and change what belongs to other users.
    pub fn is_operator(&self) -> bool {
        self.credential.holder().role != kiln_net::Role::User
    }

    /// Generates a new id for `job`, in the shard that its key belongs to.
    pub fn new_id(&self, job: &JobRequest) -> JobId {
        let user = job.user.as_deref().unwrap_or(self.user());
        self.new_id_in(user, JobKey::new(user, &job.key).shard(self.leaders.shard_count()))
    }

    /// A new id for a job of `user`'s in `shard`.
    pub fn new_id_in(&self, user: &str, shard: ShardId) -> JobId {
        loop {
            let id = JobId(rand::random()).marked_for(user);
            if id.shard(self.leaders.shard_count()) == shard {
                return id;
            }
        }
    }

    /// Submits `job`, and returns once it is in the ledger. If this fails with [`Error::NoQuorum`],
    /// the job may still have been accepted. Submit the same job again to find out.
    ///
    /// While the cluster is overloaded this waits, for as long as [`Settings::max_wait`]. A job with a name
    /// needs every shard to have a leader, since the name's latest job is looked up first.
    pub async fn submit(&self, job: &JobRequest) -> Result<JobId, Error> {
        self.submit_as(job, self.new_id(job)).await
    }

    /// Like [`submit`](Self::submit), with an id from [`new_id`](Self::new_id). If the job's key
    /// already names a job, that job's id is returned instead.
    pub async fn submit_as(&self, job: &JobRequest, id: JobId) -> Result<JobId, Error> {
        match self.submit_to_shard_of(job, id).await {
            Err(Error::Submit(SubmitError::KeyHasMoved(moved))) => {
                Box::pin(self.follow_key(job, id, moved)).await
            }
            outcome => outcome,
        }
    }

    /// Submits again, now that the key has turned out to name `moved`.
    async fn follow_key(&self, job: &JobRequest, id: JobId, moved: JobId) -> Result<JobId, Error> {
        // No pin has the number 0, so this only looks the job up.
        match self.leaders.call(&PinJob { job: moved, change: PinChange::End(0) }).await? {
            Err(
                JobLookupError::Unknown | JobLookupError::Gone(JobGone::Deleted | JobGone::Expired),
            ) => {
                let user = job.user.as_deref().unwrap_or(self.user()).into();
                self.leaders.call(&FreeKey { user, key: job.key.clone(), job: moved }).await?;
                self.submit_to_shard_of(job, id).await
            }
            _ => self.submit_to_shard_of(job, moved).await,
        }
    }

    async fn submit_to_shard_of(&self, job: &JobRequest, id: JobId) -> Result<JobId, Error> {
        job.options.check().map_err(SubmitError::from)?;
        // The shard checks this too, but very large arguments would not fit in a frame to get
        // there.
        let size_bytes = job.args.size_bytes();
        if size_bytes > MAX_PAYLOAD_BYTES {
            return Err(Refusal::OversizedArguments { size_bytes: size_bytes as u64 }.into());
        }
        let rank_in_name = match (&job.options.name, job.options.rank_in_name) {
            (Some(name), 0) => {
                Box::pin(self.next_rank(job.user.as_deref().unwrap_or(self.user()), name)).await?
            }
            (_, given) => given,
        };
        let shard = id.shard(self.leaders.shard_count());
        let window = &self.windows[usize::from(shard.0)];
        let began = Instant::now();
        let max_wait = self.leaders.patience();
        let permit = Patience::within(max_wait, || false, window.acquire()).await;
        let _permit = permit.ok_or_else(|| window.timeout_error(shard, max_wait))?;
        self.note_submitted(id);
        let mut named = Vec::<kiln_types::Object>::new();
        loop {
            // The call is boxed to keep this future small, since many may be waiting for a permit.
            let result = Box::pin(async {
                let mut request = job.request(id);
                request.waited = began.elapsed();
                request.options.rank_in_name = rank_in_name;
                request.options.deadline = self.time_left().or(request.options.deadline);
                request.credential_expires_unix_s = Some(self.credential.identity().expires_s);
                for object in &named {
                    let same =
                        request.args.objects.iter_mut().filter(|it| it.handle == object.handle);
                    same.for_each(|it| *it = object.clone());
                }
                self.leaders.call(&request).await
            })
            .await?;
            window.note_answer();
            match result {
                Err(SubmitError::Overloaded) if began.elapsed() < max_wait => {}
                Err(SubmitError::Refused(Refusal::UnknownObject { handle }))
                    if job.args.objects.contains(&handle.into())
                        && named.iter().all(|it| it.handle != handle) =>
                {
                    let found = Box::pin(self.name_from_jobs(handle)).await?;
                    named.push(found.ok_or(Refusal::UnknownObject { handle })?);
                }
                Ok(accepted) => {
                    if accepted != id {
                        self.note_submitted(accepted);
                    }
                    self.deadline.iter().for_each(|it| it.start());
                    return Ok(accepted);
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Waits for a task to end. A job's own task is [`JobId::root`].
    pub async fn join(&self, task: TaskId) -> Result<Joined, Error> {
        loop {
            let turn = self.join_turns.acquire().await;
            let reply = self.leaders.call(&Join { task }).await?;
            drop(turn);
            match reply {
                JoinReply::Ended(ended) => return Ok(ended.into()),
                JoinReply::Pending(_) => {}
                JoinReply::Forbidden => return Err(Error::NotOwner),
                JoinReply::Gone(gone) => return Err(Error::Gone(gone)),
                JoinReply::Unknown => return Err(Error::UnknownTask(task)),
            }
        }
    }

    /// Submits, joins and decodes the result.
    pub async fn run<T: DeserializeOwned>(&self, job: &JobRequest) -> Result<T, Error> {
        self.join(self.submit(job).await?.root()).await?.value()
    }

    /// Cancels a task and its descendants. Once this returns, none of them will start.
    pub async fn cancel(&self, task: TaskId) -> Result<(), Error> {
        match self.leaders.call(&Cancel { task }).await? {
            CancelReply::Acknowledged => Ok(()),
            CancelReply::Unknown => Err(Error::UnknownTask(task)),
            CancelReply::Unreadable => Err(Error::Gone(JobGone::Unreadable)),
            CancelReply::Forbidden => Err(Error::NotOwner),
        }
    }

    /// Deletes a finished job. Objects that only this job referred to are collected some minutes
    /// later.
    pub async fn delete(&self, job: JobId) -> Result<(), Error> {
        match self.leaders.call(&Delete { job }).await? {
            DeleteReply::Deleted => Ok(()),
            DeleteReply::Live => Err(Error::JobIsLive(job)),
            DeleteReply::Pinned => Err(Error::JobIsPinned(job)),
            DeleteReply::Unknown => Err(Error::UnknownTask(job.root())),
            DeleteReply::Unreadable => Err(Error::Gone(JobGone::Unreadable)),
            DeleteReply::Forbidden => Err(Error::NotOwner),
        }
    }

    /// The cluster's nodes and shards. It fails only if no shard at all is in reach.
    pub async fn status(&self) -> Result<ClusterStatus, Error> {
        ClusterStatus::gather(&self.leaders).await
    }

    /// Asks one node, once, for its counters. For operators.
    pub async fn node_stats(&self, node: SocketAddr, reset_peak: bool) -> Result<NodeStats, Error> {
        Ok(self.leaders.network().call(node, &GetNodeStats { reset_peak }).await?)
    }

    /// The nodes that the client contacts first.
    pub fn contacts(&self) -> &[SocketAddr] {
        &self.contacts
    }

    /// The connections to the shards' leaders, for calls that have no method here.
    pub fn leaders(&self) -> &Leaders {
        &self.leaders
    }
}

/// Fails if a contact permanently rejects this client, and none accepts it.
async fn probe(
    network: &Network,
    contacts: &[SocketAddr],
    credential: &Credential,
) -> Result<(), NetError> {
    let ask = |&to| network.call(to, &GetNodeStats { reset_peak: false });
    let mut replies: FuturesUnordered<_> = contacts.iter().take(PROBED_CONTACTS).map(ask).collect();
    let (mut result, mut rest) = (Ok(()), contacts.iter().skip(PROBED_CONTACTS));
    while let Some(reply) = replies.next().await {
        match reply {
            Ok(_) | Err(NetError::Denied(_)) => return Ok(()),
            Err(error @ (NetError::Untrusted(_) | NetError::Version { .. })) => {
                // A retired contact's address may now be another cluster's.
                replies.extend(rest.by_ref().map(ask));
                result = Err(error);
            }
            // That contact's clock may be fast.
            Err(error @ NetError::Expired(_)) if !credential.identity().time_left().is_zero() => {
                replies.extend(rest.by_ref().map(ask));
                result = Err(error);
            }
            Err(error) if error.is_revoked_or_expired() => return Err(error),
            Err(_) => {}
        }
    }
    result
}

#[tokio::test]
async fn a_shard_that_is_out_of_reach_is_not_said_to_be_overloaded_however_many_submits_wait() {
    use kiln_net::{Authority, Role};
    use kiln_types::{Handle, ObjectKind};

    let credential = Authority::generate().unwrap().issue("ada", Role::User).unwrap();
    let contacts = Vec::new();
    let max_wait = Duration::from_millis(150);
    let client = Client::connect(Settings { contacts, shards: 1, credential, max_wait });
    let client = client.await.unwrap();
    let module = Handle { kind: ObjectKind::Blob, len_bytes: 0, hash: [0; 32] };
    let jobs = Vec::from_iter((0..1_000).map(|_| JobRequest::new(module, "root", &()).unwrap()));
    for result in futures::future::join_all(jobs.iter().map(|job| client.submit(job))).await {
        assert_eq!(result.unwrap_err().code(), "no_quorum");
    }
}

#[tokio::test]
async fn one_contact_that_calls_a_valid_credential_expired_does_not_decide() {
    use kiln_net::{Authority, Pipe, Role, Transport};

    /// The contact on port 1 has a fast clock. The others accept the credential, but later.
    struct Contacts;

    #[async_trait::async_trait]
    impl Transport for Contacts {
        async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
            if to.port() == 1 {
                return Err(NetError::Expired("ada".into()));
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
            Err(NetError::Denied(String::new()))
        }
    }

    let credential = Authority::generate().unwrap().issue("ada", Role::User).unwrap();
    let network = Network::new(Arc::new(Contacts));
    let contacts = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    assert_eq!(probe(&network, &contacts, &credential).await, Ok(()));
    assert!(probe(&network, &contacts[..1], &credential).await.is_err());
}
