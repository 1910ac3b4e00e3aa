//! The task that loads, recovers, starts, stops and erases a node's replica of one shard.

use std::{io, sync::Arc, time::Duration};

use kiln_types::ShardIdentity;
use tokio::{
    sync::mpsc,
    task::JoinHandle,
    time::{Instant, sleep},
};

use super::{
    ReplicaHandle, RunningReplica, compaction,
    event_sender::EventSender,
    handle::{LifecycleRequest, ReplicaPhase, Reply},
    proposer, scrub,
    state_machine::{Raft, StateMachine},
    watchdog,
};
use crate::{
    LogCommand, Replica, config,
    lineage::{Lineage, MembersNote},
    peers::{
        client::PeerClients,
        wire::{CreateReplica, DiskState, ForceReplica, ForcingStep, KnownCommit, ReplicaProgress},
    },
    raft::{LogId, RaftMember, ReplicaId},
    recovery::{
        Floor, FloorSearch, NoFloor, confirm_unwanted,
        lending::{Loan, lend},
        probe_contacts, search_for_floor,
    },
    storage::{LogContents, RaftLog, ReplicaIdentity, ReplicaLoadError, SavedReplica, Snapshots},
};

const FAILURE_PAUSE: Duration = Duration::from_secs(2);

pub(crate) struct Lifecycle<C> {
    handle: Arc<ReplicaHandle>,
    requests: mpsc::Receiver<LifecycleRequest>,
    started: mpsc::Sender<Replica<C>>,
    last_id: ReplicaId,
    /// The floor of the replica that last ran in this process, which does not depend on the disk.
    remembered: Option<(ReplicaId, Lineage, Floor)>,
}

enum LifecycleStep {
    Load,
    Create(CreateReplica, Reply<ReplicaId>),
    Force(ForceReplica, Reply<()>),
    Borrow(Loan),
    /// A leader with these members has no use for the replica.
    Erase(MembersNote),
    Stop,
    Fail(String),
    /// Like a failure, but the replica does not start again by itself.
    Halt(String, Box<ReplicaProgress>),
}

/// What the node has of the shard, which a new replica would erase.
#[derive(Clone, Copy)]
enum Occupant<'a> {
    /// No log that can be read.
    Nothing,
    Shelved(&'a Lineage),
    Replica(ReplicaId, &'a Lineage),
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
        Self { handle, requests, started, last_id: seed, remembered: None }
    }

    pub async fn run(mut self) {
        let shard = self.handle.shard();
        let mut step = LifecycleStep::Load;
        loop {
            step = match step {
                LifecycleStep::Stop => return,
                LifecycleStep::Load => self.load().await,
                LifecycleStep::Create(create, reply) => self.create(create, reply).await,
                LifecycleStep::Force(force, reply) => self.force(force, reply).await,
                LifecycleStep::Borrow(loan) => match self.borrow(loan).await {
                    Ok(()) => LifecycleStep::Load,
                    Err(error) => LifecycleStep::Fail(error.to_string()),
                },
                LifecycleStep::Erase(note) => {
                    tracing::info!(%shard, "erasing a replica that has been replaced");
                    let erased = self.erase(Some(note)).await;
                    erased.map_or_else(
                        |error| LifecycleStep::Fail(error.to_string()),
                        |()| LifecycleStep::Load,
                    )
                }
                LifecycleStep::Fail(reason) => self.fail(reason).await,
                LifecycleStep::Halt(reason, own) => self.halt(reason, &own).await,
            };
        }
    }

    async fn fail(&self, reason: String) -> LifecycleStep {
        let handle = &self.handle;
        tracing::error!(shard = %handle.shard(), "a replica has stopped, and will try again: {reason}");
        let (disk_state, log) = match handle.files.load().await {
            Ok(Some(saved)) if self.reason_to_shelve(&progress(&saved)).is_some() => {
                (DiskState::Shelved(progress(&saved)), None)
            }
            Ok(Some(saved)) => (DiskState::Replica(progress(&saved)), Some(saved.log)),
            Ok(None) => (DiskState::Nothing, None),
            Err(_) => (DiskState::Unknown, None),
        };
        handle.enter(ReplicaPhase::Failed(reason, disk_state.clone()));
        sleep(FAILURE_PAUSE).await;
        if let Some((own, log)) = disk_state.progress().zip(log) {
            lend(handle, own, &log).await;
        }
        LifecycleStep::Load
    }

    async fn halt(&mut self, reason: String, own: &ReplicaProgress) -> LifecycleStep {
        let handle = &self.handle;
        tracing::error!(shard = %handle.shard(), "a replica cannot run: {reason}");
        handle.enter(ReplicaPhase::Failed(reason, DiskState::Replica(own.clone())));
        await_request(handle, &mut self.requests, Occupant::Replica(own.id, &own.lineage)).await
    }

    async fn borrow(&self, loan: Loan) -> Result<(), ReplicaLoadError> {
        let Some(SavedReplica { mut log, .. }) = self.handle.files.load().await? else {
            return Ok(());
        };
        let before = log.last();
        if log.splice(loan.prev_log_id, loan.entries).is_some() && log.last() > before {
            tracing::info!(shard = %self.handle.shard(), "taking entries from a replica that cannot run");
            self.handle.files.save_log(log).await?;
        }
        Ok(())
    }

    async fn load(&mut self) -> LifecycleStep {
        if let Err(error) = self.load_note().await {
            return LifecycleStep::Fail(error.to_string());
        }
        match self.handle.files.load().await {
            Ok(Some(saved)) => self.recover(saved).await,
            Ok(None) => {
                self.handle.enter(ReplicaPhase::Empty);
                await_request(&self.handle, &mut self.requests, Occupant::Nothing).await
            }
            Err(error @ ReplicaLoadError::Damaged(_)) => {
                tracing::error!(shard = %self.handle.shard(), "a replica must be replaced: {error}");
                self.handle.enter(ReplicaPhase::Damaged(error.to_string()));
                let identity = self.handle.files.identity().await;
                let lineage = identity.as_ref().map(ReplicaIdentity::lineage);
                let contacts = identity.map(|it| it.contacts).unwrap_or_default();
                self.await_leader(&contacts, lineage.as_ref(), None).await
            }
            Err(error) => LifecycleStep::Fail(error.to_string()),
        }
    }

    /// Brings the note on disk and the one in memory up to date with each other.
    async fn load_note(&self) -> Result<(), ReplicaLoadError> {
        let saved = self.handle.files.load_note().await?;
        if let (Some(saved), None) = (&saved, self.handle.note()) {
            self.handle.take_note(saved.clone());
        }
        match self.handle.note().filter(|it| Some(it) != saved.as_ref()) {
            Some(note) => Ok(self.handle.files.save_note(&note).await?),
            None => Ok(()),
        }
    }

    /// Erases the replica, and leaves a note of the members in its place.
    async fn erase(&self, note: Option<MembersNote>) -> io::Result<()> {
        let files = &self.handle.files;
        note.into_iter().for_each(|note| self.handle.take_note(note));
        let Some(note) = self.handle.note() else { return files.erase().await };
        // A full disk may have room for the note only afterwards.
        let saved = files.save_note(&note).await;
        files.erase().await?;
        if saved.is_ok() { saved } else { files.save_note(&note).await }
    }

    /// Keeps files that cannot be used until a leader, which has all that they do, either creates a
    /// new replica here or removes this node from the shard.
    async fn await_leader(
        &mut self,
        contacts: &[RaftMember],
        lineage: Option<&Lineage>,
        commit: Option<KnownCommit>,
    ) -> LifecycleStep {
        let (handle, occupant) =
            (&self.handle, lineage.map_or(Occupant::Nothing, Occupant::Shelved));
        let unwanted = async {
            loop {
                match confirm_unwanted(handle, contacts, lineage, commit).await {
                    Some(note) => return note,
                    None => sleep(FAILURE_PAUSE).await,
                }
            }
        };
        tokio::select! {
            biased;
            step = await_request(handle, &mut self.requests, occupant) => step,
            note = unwanted => LifecycleStep::Erase(note),
        }
    }

    /// A replica runs only at the address that it was made at, so a copy of it elsewhere never votes.
    fn reason_to_shelve(&self, own: &ReplicaProgress) -> Option<String> {
        let home = own.members.get_node(&own.id).map(|it| it.address);
        match home.filter(|&home| home != self.handle.peers.me.address) {
            _ if self.handle.is_superseded(&own.lineage) => {
                Some("a forced recovery has left it behind".into())
            }
            Some(home) => Some(format!("it has been moved or copied from {home}")),
            None => None,
        }
    }

    async fn recover(&mut self, mut saved: SavedReplica) -> LifecycleStep {
        let (own, contacts) = (progress(&saved), saved.log.identity.contacts.clone());
        let (handle, occupant) = (self.handle.clone(), Occupant::Replica(own.id, &own.lineage));
        if let Err(reason) = handle.config.check_shard_count(saved.log.identity.shard.shard_count) {
            return LifecycleStep::Halt(reason, own.into());
        }
        if let Some(reason) = self.reason_to_shelve(&own) {
            drop(saved);
            tracing::warn!(shard = %handle.shard(), "a replica waits to be replaced: {reason}");
            handle.enter(ReplicaPhase::Shelved(reason, own.clone()));
            let members = Vec::from_iter(own.members.nodes().map(|(_, it)| it.clone()));
            return self.await_leader(&members, Some(&own.lineage), own.known_commit()).await;
        }
        handle.enter(ReplicaPhase::Recovering { progress: own.clone(), reason: None });
        let remembered =
            self.remembered.as_ref().filter(|it| it.0 == own.id && it.1 == own.lineage);
        let floor = tokio::select! {
            biased;
            step = await_request(&handle, &mut self.requests, occupant) => return step,
            () = handle.until_superseded(&own.lineage) => return LifecycleStep::Load,
            floor = find_floor(&handle, &own, &contacts, remembered.map(|it| it.2)) => floor,
        };
        let floor = match floor {
            Ok(floor) => floor,
            Err(note) => return LifecycleStep::Erase(note),
        };
        saved.log.vote = floor.vote(&own);
        saved.owe(floor.log);
        let log = saved.log.clone();
        let lend_if_hung = async move {
            loop {
                sleep(FAILURE_PAUSE).await;
                lend(&handle, &own, &log).await;
            }
        };
        let started = tokio::select! {
            biased;
            started = self.start(saved, floor.log) => started,
            never = lend_if_hung => never,
        };
        self.serve(started).await
    }

    /// A replica with a new id has promised nothing, so it needs no floor.
    async fn create(&mut self, create: CreateReplica, reply: Reply<ReplicaId>) -> LifecycleStep {
        self.handle.enter(ReplicaPhase::Loading);
        self.last_id = self.last_id.wrapping_add(1);
        let id = self.last_id;
        let log = LogContents::new(ReplicaIdentity {
            id,
            shard: ShardIdentity {
                shard_count: create.shard_count,
                origin: create.origin.unwrap_or(id),
            },
            contacts: create.contacts,
            planned_count: create.planned_count,
            forcings: create.note.iter().flat_map(|it| it.lineage.forcings.clone()).collect(),
            owed: None,
        });
        let started = match self.erase(create.note).await {
            Ok(()) => self.start(SavedReplica { log, tail: None, snapshot: None }, None).await,
            Err(error) => Err(error),
        };
        _ = reply.send(started.as_ref().map(|_| id).map_err(io::Error::to_string));
        self.serve(started).await
    }

    /// The replica has promised nothing in the new generation, and its floor is that one's first entry.
    async fn force(&mut self, request: ForceReplica, reply: Reply<()>) -> LifecycleStep {
        let ForceReplica(step, force) = request;
        let forced = async {
            let saved = self.handle.files.load().await.map_err(|error| error.to_string())?;
            let mut saved = saved.ok_or("it has no replica of this shard")?;
            let own = progress(&saved);
            force.check(Some(&own).filter(|_| !self.handle.is_superseded(&force.lineage)))?;
            let first = saved.enter_generation(&force).map_err(|error| error.to_string())?;
            saved.log.vote = Floor { term: force.term, log: None }.vote(&own);
            // Until its log has the first entry, only this says whom to ask after a restart.
            let (lineage, members) = (force.lineage.clone(), force.voters.clone().into());
            let note = MembersNote { lineage, members, committed: Some(first) };
            self.handle.files.save_note(&note).await.map_err(|error| error.to_string())?;
            self.handle.take_note(note);
            Ok((saved, first))
        };
        let (saved, first) = match forced.await {
            Ok(forced) if step == ForcingStep::Enter => forced,
            outcome => {
                _ = reply.send(outcome.map(drop));
                return LifecycleStep::Load;
            }
        };
        let generation = force.lineage.generation();
        tracing::warn!(shard = %self.handle.shard(), generation, "an operator has forced a recovery");
        self.handle.enter(ReplicaPhase::Loading);
        let started = self.start(saved, Some(first)).await;
        _ = reply.send(started.as_ref().map(drop).map_err(io::Error::to_string));
        self.serve(started).await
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
            let config = Arc::new(config::for_raft());
            let clients = PeerClients { handle: handle.clone(), lineage: identity.lineage().key() };
            let raft = Raft::new(identity.id, config, clients, log.clone(), machine).await;
            snapshots.unload();
            Ok((raft.map_err(io::Error::other)?, growth))
        };
        let (raft, growth) = built.await.inspect_err(|_: &io::Error| log.close())?;
        let running =
            Arc::new(RunningReplica::new(raft, log, &handle.peers, identity, floor, growth));
        handle.enter(ReplicaPhase::Running(running.clone()));
        let control = crate::ReplicaControl::new(&running, handle.peers.me.address);
        _ = self.started.send(Replica { shard: handle.shard(), events, control }).await;
        Ok(ReplicaParts { running, event_sender, snapshots, writer })
    }

    async fn serve(&mut self, started: io::Result<ReplicaParts<C>>) -> LifecycleStep {
        let ReplicaParts { running, event_sender, snapshots, writer } = match started {
            Ok(parts) => parts,
            Err(error) => return LifecycleStep::Fail(error.to_string()),
        };
        let (handle, occupant) = (&self.handle, Occupant::Replica(running.id(), &running.lineage));
        let step = tokio::select! {
            biased;
            reason = running.failure() => LifecycleStep::Fail(reason),
            reason = running.until_forked() => {
                LifecycleStep::Halt(reason, running.last_progress().into())
            }
            step = await_request(handle, &mut self.requests, occupant) => step,
            () = handle.until_superseded(&running.lineage) => LifecycleStep::Load,
            () = watchdog::until_stalled_in_change(&running) => LifecycleStep::Load,
            note = watchdog::until_removed(handle, &running) => LifecycleStep::Erase(note),
            never = watchdog::look_for_forcings(handle, &running) => match never {},
            never = super::fitness::run(handle, &running) => match never {},
            never = scrub::run(handle, &running, &snapshots) => match never {},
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
        let written = writer.await;
        self.remembered = Some((running.id(), running.lineage.clone(), running.promised()));
        match (step, written) {
            (LifecycleStep::Fail(_), Ok(Err(cause))) => {
                LifecycleStep::Fail(format!("its disk failed: {cause}"))
            }
            (step, _) => step,
        }
    }
}

fn progress(saved: &SavedReplica) -> ReplicaProgress {
    ReplicaProgress {
        id: saved.log.identity.id,
        lineage: saved.log.identity.lineage(),
        vote: saved.log.vote,
        last: saved.last(),
        committed: saved.log.last_commit(),
        members: saved.members(),
        planned_count: saved.log.identity.planned_count,
        has_gap: saved.has_gap(),
        ..ReplicaProgress::default()
    }
}

/// Waits for a request that may be carried out in place of `occupant`.
async fn await_request(
    handle: &ReplicaHandle,
    requests: &mut mpsc::Receiver<LifecycleRequest>,
    occupant: Occupant<'_>,
) -> LifecycleStep {
    loop {
        match requests.recv().await {
            None | Some(LifecycleRequest::Stop) => return LifecycleStep::Stop,
            Some(LifecycleRequest::Force(_, reply)) if reply.is_closed() => {}
            Some(LifecycleRequest::Force(force, reply)) => {
                return LifecycleStep::Force(force, reply);
            }
            Some(LifecycleRequest::Borrow(id, lineage, loan)) => {
                if handle.running().is_some_and(|it| {
                    it.id() == id && it.lineage == lineage && it.may_borrow(&loan)
                }) {
                    return LifecycleStep::Borrow(loan);
                }
            }
            Some(LifecycleRequest::Create(create, reply)) => {
                if !reply.is_closed() && may_replace(handle, &create, occupant) {
                    return LifecycleStep::Create(create, reply);
                }
                _ = reply.send(Err(
                    "it has a replica of this shard, or knows of a later generation".into(),
                ));
            }
        }
    }
}

/// No generation erases a log but one of its own, or of a generation that it descends from.
fn may_replace(handle: &ReplicaHandle, create: &CreateReplica, occupant: Occupant) -> bool {
    let theirs = create.note.as_ref().map(|it| &it.lineage);
    match (occupant, theirs) {
        (_, Some(theirs)) if handle.is_superseded(theirs) => false,
        (Occupant::Nothing, _) => true,
        (Occupant::Shelved(own), theirs) => theirs.is_some_and(|it| it.continues(own)),
        (Occupant::Replica(_, own), Some(theirs)) if theirs.forcings != own.forcings => {
            theirs.descends_from(own)
        }
        (Occupant::Replica(id, _), _) => create.replaces == Some(id),
    }
}

/// Probes the other replicas until it has a floor, or hears of members that it is not one of.
async fn find_floor(
    handle: &ReplicaHandle,
    own: &ReplicaProgress,
    contacts: &[RaftMember],
    remembered: Option<Floor>,
) -> Result<Floor, MembersNote> {
    let (mut contacts, known_count) = (contacts.to_vec(), contacts.len());
    let (mut pause, mut next_probe) = (Duration::from_millis(20), Instant::now() + FAILURE_PAUSE);
    loop {
        match search_for_floor(handle, own, &contacts, None).await {
            FloorSearch::Floor(floor) => return Ok(floor),
            FloorSearch::Removed(note) => return Err(note),
            FloorSearch::Incomplete(reason) => match (reason, remembered) {
                (NoFloor::Silent(_) | NoFloor::Lost(_) | NoFloor::Alone, Some(floor)) => {
                    return Ok(floor);
                }
                _ => handle.note_wait(reason.to_string()),
            },
        }
        if Instant::now() >= next_probe {
            contacts.splice(known_count.., probe_contacts(handle).await);
            next_probe = Instant::now() + FAILURE_PAUSE;
        }
        sleep(pause).await;
        pause = (pause + pause / 4).min(2 * config::HEARTBEAT);
    }
}
