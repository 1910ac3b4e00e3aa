//! The task that loads, recovers, starts, stops and erases a node's replica of one shard.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use kiln_types::ShardIdentity;
use tokio::{
    sync::mpsc,
    task::JoinHandle,
    time::{Instant, sleep},
};

use super::{
    ReplicaHandle, RunningReplica, compaction,
    event_sender::EventSender,
    handle::{CreateRequest, HAS_TWIN, LifecycleRequest, ReplicaPhase},
    proposer,
    state_machine::{Raft, StateMachine},
    watchdog,
};
use crate::{
    LogCommand, Replica, config,
    peers::{
        client::PeerClients,
        wire::{DiskState, ReplicaProgress},
    },
    raft::{LogId, RaftMember, ReplicaId},
    recovery::{
        Floor, FloorSearch, TwinSearch, is_rival_alive, is_unwanted, search_for_floor,
        search_for_peers, search_for_twin,
    },
    storage::{LogContents, RaftLog, ReplicaIdentity, ReplicaLoadError, SavedReplica, Snapshots},
};

const FAILURE_PAUSE: Duration = Duration::from_secs(2);

pub(crate) struct Lifecycle<C> {
    handle: Arc<ReplicaHandle>,
    requests: mpsc::Receiver<LifecycleRequest>,
    started: mpsc::Sender<Replica<C>>,
    last_id: ReplicaId,
}

enum LifecycleStep {
    Load,
    Create(CreateRequest),
    Erase,
    Stop,
    Fail(String),
    /// Another process, at this address, has [claimed](super::claims) the replica.
    MakeWay(ReplicaId, SocketAddr),
}

/// The parts that must be shut down when a replica stops.
struct ReplicaParts<C> {
    running: Arc<RunningReplica>,
    event_sender: Arc<EventSender<C>>,
    snapshots: Arc<Snapshots>,
    writer: JoinHandle<io::Result<()>>,
}

impl<C: LogCommand> Lifecycle<C> {
    pub fn new(
        handle: Arc<ReplicaHandle>,
        requests: mpsc::Receiver<LifecycleRequest>,
        started: mpsc::Sender<Replica<C>>,
        seed: u64,
    ) -> Self {
        Self { handle, requests, started, last_id: seed }
    }

    pub async fn run(mut self) {
        let shard = self.handle.shard();
        let mut step = LifecycleStep::Load;
        loop {
            step = match step {
                LifecycleStep::Stop => return,
                LifecycleStep::Load => self.load().await,
                LifecycleStep::Create(request) => self.create(request).await,
                LifecycleStep::MakeWay(id, rival) => self.make_way(id, rival).await,
                LifecycleStep::Erase => {
                    tracing::info!(%shard, "erasing a replica that has been replaced");
                    let erased = self.handle.files.erase().await;
                    erased.map_or_else(
                        |error| LifecycleStep::Fail(error.to_string()),
                        |()| LifecycleStep::Load,
                    )
                }
                LifecycleStep::Fail(reason) => {
                    tracing::error!(%shard, "a replica has stopped, and will try again: {reason}");
                    let disk_state = match self.handle.files.load().await {
                        Ok(Some(saved)) => DiskState::Replica(progress(&saved)),
                        Ok(None) => DiskState::Nothing,
                        Err(_) => DiskState::Unknown,
                    };
                    self.handle.enter(ReplicaPhase::Failed(reason, disk_state));
                    sleep(FAILURE_PAUSE).await;
                    LifecycleStep::Load
                }
            };
        }
    }

    async fn load(&mut self) -> LifecycleStep {
        self.handle.claims.rival.send_replace(None);
        match self.handle.files.load().await {
            Ok(Some(saved)) => self.recover(saved).await,
            Ok(None) => {
                self.handle.enter(ReplicaPhase::Empty);
                self.handle.claims.replace(Default::default());
                await_request(&mut self.requests, None).await
            }
            Err(error @ ReplicaLoadError::Damaged(_)) => self.wait_while_damaged(error).await,
            Err(error) => LifecycleStep::Fail(error.to_string()),
        }
    }

    /// Keeps the damaged files until a leader, which has an intact copy, either creates a new
    /// replica here or removes this node from the shard.
    async fn wait_while_damaged(&mut self, error: ReplicaLoadError) -> LifecycleStep {
        let handle = &self.handle;
        tracing::error!(shard = %handle.shard(), "a replica must be replaced: {error}");
        handle.enter(ReplicaPhase::Damaged(error.to_string()));
        let contacts = handle.files.contacts().await.unwrap_or_default();
        let replaced = async {
            while !is_unwanted(handle, &contacts).await {
                sleep(FAILURE_PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            step = await_request(&mut self.requests, None) => step,
            () = replaced => LifecycleStep::Erase,
        }
    }

    /// Stays out of the shard for as long as the other process has the replica.
    async fn make_way(&mut self, id: ReplicaId, rival: SocketAddr) -> LifecycleStep {
        let handle = &self.handle;
        let reason = format!("a process at {rival} {HAS_TWIN}");
        let wait = async {
            // A peer may only have missed that this node has moved.
            let mut is_told = false;
            while is_rival_alive(handle, id, rival).await {
                if !std::mem::replace(&mut is_told, true) {
                    tracing::error!(shard = %handle.shard(), "a replica has stopped: {reason}");
                    handle.enter(ReplicaPhase::Failed(reason.clone(), DiskState::Unknown));
                }
                sleep(FAILURE_PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            step = await_request(&mut self.requests, Some(id)) => step,
            () = wait => LifecycleStep::Load,
        }
    }

    async fn recover(&mut self, mut saved: SavedReplica) -> LifecycleStep {
        let ReplicaIdentity { id, shard, contacts } = saved.log.identity.clone();
        let own = progress(&saved);
        if let Err(reason) = self.handle.config.check_shard_count(shard.shard_count) {
            tracing::error!(shard = %self.handle.shard(), "a replica cannot run: {reason}");
            self.handle.enter(ReplicaPhase::Failed(reason, DiskState::Replica(own)));
            return await_request(&mut self.requests, Some(id)).await;
        }
        self.handle.enter(ReplicaPhase::Recovering {
            progress: own.clone(),
            reason: None,
            is_forced: false,
        });
        let floor = tokio::select! {
            biased;
            step = await_request(&mut self.requests, Some(id)) => return step,
            step = until_displaced(&self.handle, id) => return step,
            floor = find_floor(&self.handle, &own, &contacts) => floor,
        };
        let floor = match floor {
            Ok(floor) => floor,
            Err(step) => return step,
        };
        saved.log.vote = floor.vote(&own);
        match self.start(saved, floor.log).await {
            Ok(parts) => self.serve(parts).await,
            Err(error) => LifecycleStep::Fail(error.to_string()),
        }
    }

    /// A replica with a new id has promised nothing, so it needs no floor.
    async fn create(&mut self, CreateRequest { create, reply }: CreateRequest) -> LifecycleStep {
        self.handle.enter(ReplicaPhase::Loading);
        self.handle.claims.rival.send_replace(None);
        self.handle.claims.replace(create.claims);
        self.last_id = self.last_id.wrapping_add(1);
        let id = self.last_id;
        let origin = create.origin.unwrap_or(id);
        let shard = ShardIdentity { shard_count: create.shard_count, origin };
        let log = LogContents::new(ReplicaIdentity { id, shard, contacts: create.contacts });
        let started = match self.handle.files.erase().await {
            Ok(()) => self.start(SavedReplica { log, tail: None, snapshot: None }, None).await,
            Err(error) => Err(error),
        };
        _ = reply.send(started.as_ref().map(|_| id).map_err(io::Error::to_string));
        match started {
            Ok(parts) => self.serve(parts).await,
            Err(error) => LifecycleStep::Fail(error.to_string()),
        }
    }

    async fn start(
        &self,
        saved: SavedReplica,
        floor: Option<LogId>,
    ) -> io::Result<ReplicaParts<C>> {
        let (handle, identity) = (&self.handle, saved.log.identity.clone());
        let snapshots = Arc::new(Snapshots::new(handle.files.clone(), identity.id));
        if let Some(image) = &saved.snapshot {
            snapshots.adopt(image.clone()).await?;
        }
        let (log, writer) = RaftLog::open(&handle.files, saved.log, saved.tail).await?;
        let (event_sender, events) = EventSender::new();
        let built = async {
            let mut machine =
                StateMachine::new(event_sender.clone(), snapshots.clone(), &handle.config);
            let growth = machine.growth();
            if let Some(image) = saved.snapshot {
                machine.restore(image).await?;
            }
            let (config, clients) = (Arc::new(config::for_raft()), PeerClients(handle.clone()));
            let raft = Raft::new(identity.id, config, clients, log.clone(), machine).await;
            snapshots.unload();
            Ok((raft.map_err(io::Error::other)?, growth))
        };
        let (raft, growth) = built.await.inspect_err(|_: &io::Error| log.close())?;
        let running =
            Arc::new(RunningReplica::new(raft, log, handle.peers.me.node, identity, floor, growth));
        handle.enter(ReplicaPhase::Running(running.clone()));
        _ = self.started.send(Replica { shard: handle.shard(), events }).await;
        Ok(ReplicaParts { running, event_sender, snapshots, writer })
    }

    async fn serve(&mut self, parts: ReplicaParts<C>) -> LifecycleStep {
        let ReplicaParts { running, event_sender, snapshots, writer } = parts;
        let handle = &self.handle;
        let step = tokio::select! {
            biased;
            reason = running.failure() => LifecycleStep::Fail(reason),
            step = await_request(&mut self.requests, Some(running.id())) => step,
            step = until_displaced(handle, running.id()) => step,
            () = watchdog::until_removed(handle, &running) => LifecycleStep::Erase,
            never = running.enable_elections_at_floor() => match never {},
            never = proposer::run(handle, &running, &event_sender) => match never {},
            never = compaction::run(handle, &running, &snapshots) => match never {},
        };
        // Set the phase first, because the shutdown below waits for the disk, which may hang for
        // ever.
        handle.enter(match &step {
            LifecycleStep::Fail(reason) => {
                tracing::error!(shard = %handle.shard(), "a replica is stopping: {reason}");
                ReplicaPhase::Failed(reason.clone(), DiskState::Replica(running.last_progress()))
            }
            _ => ReplicaPhase::Loading,
        });
        event_sender.close();
        running.log.close();
        _ = running.raft.shutdown().await;
        snapshots.close().await;
        match (step, writer.await) {
            (LifecycleStep::Fail(_), Ok(Err(cause))) => {
                LifecycleStep::Fail(format!("its disk failed: {cause}"))
            }
            (step, _) => step,
        }
    }
}

fn progress(saved: &SavedReplica) -> ReplicaProgress {
    let (id, vote) = (saved.log.identity.id, saved.log.vote);
    ReplicaProgress {
        id,
        origin: Some(saved.log.identity.shard.origin),
        vote,
        last: saved.last(),
        floor: None,
        members: saved.members(),
        led: false,
    }
}

async fn until_displaced(handle: &ReplicaHandle, id: ReplicaId) -> LifecycleStep {
    let mut rivals = handle.claims.rival.subscribe();
    match rivals.wait_for(Option::is_some).await.ok().and_then(|it| *it) {
        Some(rival) => LifecycleStep::MakeWay(id, rival),
        None => LifecycleStep::Stop,
    }
}

/// Waits for a request to stop, or to create a replica that is allowed to replace `current_id`.
async fn await_request(
    requests: &mut mpsc::Receiver<LifecycleRequest>,
    current_id: Option<ReplicaId>,
) -> LifecycleStep {
    while let Some(LifecycleRequest::Create(request)) = requests.recv().await {
        let is_wanted = !request.reply.is_closed();
        if is_wanted && (current_id.is_none() || request.create.replaces == current_id) {
            return LifecycleStep::Create(request);
        }
        _ = request.reply.send(Err("it already has a replica of this shard".into()));
    }
    LifecycleStep::Stop
}

/// Probes the other replicas until it has a floor. Returns what to do instead if this replica has
/// been replaced, or must leave its place to a twin.
async fn find_floor(
    handle: &ReplicaHandle,
    own: &ReplicaProgress,
    contacts: &[RaftMember],
) -> Result<Floor, LifecycleStep> {
    let (mut contacts, known_count) = (contacts.to_vec(), contacts.len());
    let (mut pause, mut next_probe) = (Duration::from_millis(20), Instant::now() + FAILURE_PAUSE);
    let mut twins = search_for_twin(handle, own, &contacts).await;
    loop {
        let search = match &twins {
            TwinSearch::Twin(address) => return Err(LifecycleStep::MakeWay(own.id, *address)),
            TwinSearch::Alone(reason, best) => FloorSearch::Incomplete(*reason, *best),
            TwinSearch::MayClaim => search_for_floor(handle, own, &contacts, None).await,
        };
        match search {
            FloorSearch::Floor(floor) => return Ok(floor),
            FloorSearch::Removed => return Err(LifecycleStep::Erase),
            FloorSearch::Incomplete(reason, best) if handle.note_wait(reason.to_string()) => {
                return Ok(best);
            }
            FloorSearch::Incomplete(..) if Instant::now() >= next_probe => {
                contacts.splice(known_count.., search_for_peers(handle, own).await);
                next_probe = Instant::now() + FAILURE_PAUSE;
            }
            FloorSearch::Incomplete(..) => sleep(pause).await,
        }
        pause = (pause + pause / 4).min(2 * config::HEARTBEAT);
        if matches!(twins, TwinSearch::Alone(..)) {
            twins = search_for_twin(handle, own, &contacts).await;
        }
    }
}
