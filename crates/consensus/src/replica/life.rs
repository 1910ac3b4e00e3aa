//! The one task that loads, recovers, starts, stops and erases a seat's replica.

use std::{io, sync::Arc, time::Duration};

use tokio::{
    sync::mpsc,
    task::JoinHandle,
    time::{Instant, sleep},
};

use super::{
    Running, Seat,
    machine::Machine,
    outbox::Outbox,
    seat::{HostRequest, Phase, Request},
    throne, trim, watchdog,
};
use crate::{
    Command, Replica, config,
    peers::{
        link::Links,
        wire::{Holding, Standing},
    },
    raft::{LogId, Member, Raft, ReplicaId},
    recovery::{Floor, Survey, is_unwanted, seek, survey},
    storage::{Contents, Identity, LoadError, Log, Saved, Snapshots},
};

const FAILURE_PAUSE: Duration = Duration::from_secs(2);

pub(crate) struct Life<C> {
    seat: Arc<Seat>,
    requests: mpsc::Receiver<Request>,
    started: mpsc::Sender<Replica<C>>,
    last_id: ReplicaId,
}

enum Step {
    Load,
    Host(HostRequest),
    Retire,
    Stop,
    Fail(String),
}

/// What must be wound up when a replica stops.
struct Parts<C> {
    running: Arc<Running>,
    outbox: Arc<Outbox<C>>,
    snapshots: Arc<Snapshots>,
    writer: JoinHandle<io::Result<()>>,
}

impl<C: Command> Life<C> {
    pub fn new(
        seat: Arc<Seat>,
        requests: mpsc::Receiver<Request>,
        started: mpsc::Sender<Replica<C>>,
        seed: u64,
    ) -> Self {
        Self { seat, requests, started, last_id: seed }
    }

    pub async fn run(mut self) {
        let shard = self.seat.shard();
        let mut step = Step::Load;
        loop {
            step = match step {
                Step::Stop => return,
                Step::Load => self.load().await,
                Step::Host(request) => self.host(request).await,
                Step::Retire => {
                    tracing::info!(%shard, "erasing a replica that has been replaced");
                    let erased = self.seat.files.erase().await;
                    erased.map_or_else(|error| Step::Fail(error.to_string()), |()| Step::Load)
                }
                Step::Fail(reason) => {
                    tracing::error!(%shard, "a replica has stopped, and will try again: {reason}");
                    let holding = match self.seat.files.load().await {
                        Ok(Some(saved)) => Holding::Replica(standing(&saved)),
                        Ok(None) => Holding::Nothing,
                        Err(_) => Holding::Unknown,
                    };
                    self.seat.enter(Phase::Failed(reason, holding));
                    sleep(FAILURE_PAUSE).await;
                    Step::Load
                }
            };
        }
    }

    async fn load(&mut self) -> Step {
        match self.seat.files.load().await {
            Ok(Some(saved)) => self.recover(saved).await,
            Ok(None) => {
                self.seat.enter(Phase::Vacant);
                evicted(&mut self.requests, None).await
            }
            Err(error @ LoadError::Damaged(_)) => self.lie_damaged(error).await,
            Err(error) => Step::Fail(error.to_string()),
        }
    }

    /// The files stay until a leader, which has a sound copy, asks for the seat or does without it.
    async fn lie_damaged(&mut self, error: LoadError) -> Step {
        let seat = &self.seat;
        tracing::error!(shard = %seat.shard(), "a replica must be replaced: {error}");
        seat.enter(Phase::Damaged(error.to_string()));
        let contacts = seat.files.contacts().await.unwrap_or_default();
        let replaced = async {
            while !is_unwanted(seat, &contacts).await {
                sleep(FAILURE_PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            step = evicted(&mut self.requests, None) => step,
            () = replaced => Step::Retire,
        }
    }

    async fn recover(&mut self, mut saved: Saved) -> Step {
        let Identity { id, contacts } = saved.log.identity.clone();
        let own = standing(&saved);
        self.seat.enter(Phase::Recovering { standing: own.clone(), doubt: None, vouched: false });
        let floor = tokio::select! {
            biased;
            step = evicted(&mut self.requests, Some(id)) => return step,
            floor = find_floor(&self.seat, &own, &contacts) => floor,
        };
        let Some(floor) = floor else { return Step::Retire };
        saved.log.vote = floor.vote(&own);
        match self.start(saved, floor.log).await {
            Ok(parts) => self.serve(parts).await,
            Err(error) => Step::Fail(error.to_string()),
        }
    }

    /// A replica with a new id has promised nothing, so it needs no floor.
    async fn host(&mut self, HostRequest { host, reply }: HostRequest) -> Step {
        self.seat.enter(Phase::Loading);
        self.last_id = self.last_id.wrapping_add(1);
        let id = self.last_id;
        let log = Contents::new(Identity { id, contacts: host.contacts });
        let started = match self.seat.files.erase().await {
            Ok(()) => self.start(Saved { log, snapshot: None }, None).await,
            Err(error) => Err(error),
        };
        _ = reply.send(started.as_ref().map(|_| id).map_err(io::Error::to_string));
        match started {
            Ok(parts) => self.serve(parts).await,
            Err(error) => Step::Fail(error.to_string()),
        }
    }

    async fn start(&self, saved: Saved, floor: Option<LogId>) -> io::Result<Parts<C>> {
        let (seat, identity) = (&self.seat, saved.log.identity.clone());
        let snapshots = Arc::new(Snapshots::new(seat.files.clone(), identity.id));
        if let Some(image) = &saved.snapshot {
            // What was read may have been only in the kernel's cache.
            snapshots.save(image).await?;
        }
        let (log, writer) = Log::create(&seat.files, saved.log).await?;
        let (outbox, events) = Outbox::new();
        let built = async {
            let mut machine = Machine::new(outbox.clone(), snapshots.clone(), &seat.config);
            let growth = machine.growth();
            if let Some(image) = saved.snapshot {
                machine.restore(image).await?;
            }
            let (config, links) = (Arc::new(config::for_raft()), Links(seat.clone()));
            let raft = Raft::new(identity.id, config, links, log.clone(), machine).await;
            Ok((raft.map_err(io::Error::other)?, growth))
        };
        let (raft, growth) = built.await.inspect_err(|_: &io::Error| log.close())?;
        let running = Arc::new(Running::new(raft, log, identity.contacts, floor, growth));
        seat.enter(Phase::Running(running.clone()));
        _ = self.started.send(Replica { shard: seat.shard(), events }).await;
        Ok(Parts { running, outbox, snapshots, writer })
    }

    async fn serve(&mut self, parts: Parts<C>) -> Step {
        let Parts { running, outbox, snapshots, writer } = parts;
        let seat = &self.seat;
        let step = tokio::select! {
            biased;
            reason = running.failure() => Step::Fail(reason),
            step = evicted(&mut self.requests, Some(running.id())) => step,
            () = watchdog::until_dismissed(seat, &running) => Step::Retire,
            never = running.open_at_floor() => match never {},
            never = throne::run(seat, &running, &outbox) => match never {},
            never = trim::run(seat, &running) => match never {},
        };
        // What follows waits for the disk, which may hang for ever.
        seat.enter(match &step {
            Step::Fail(reason) => {
                tracing::error!(shard = %seat.shard(), "a replica is stopping: {reason}");
                Phase::Failed(reason.clone(), Holding::Replica(running.last_standing()))
            }
            _ => Phase::Loading,
        });
        outbox.close();
        running.log.close();
        _ = running.raft.shutdown().await;
        snapshots.close().await;
        match (step, writer.await) {
            (Step::Fail(_), Ok(Err(cause))) => Step::Fail(format!("its disk failed: {cause}")),
            (step, _) => step,
        }
    }
}

fn standing(saved: &Saved) -> Standing {
    let (id, vote) = (saved.log.identity.id, saved.log.vote);
    Standing { id, vote, last: saved.last(), floor: None, members: saved.members(), led: false }
}

/// Waits for a request that may take the seat from `occupant`.
async fn evicted(requests: &mut mpsc::Receiver<Request>, occupant: Option<ReplicaId>) -> Step {
    while let Some(Request::Host(request)) = requests.recv().await {
        let is_wanted = !request.reply.is_closed();
        if is_wanted && (occupant.is_none() || request.host.replaces == occupant) {
            return Step::Host(request);
        }
        _ = request.reply.send(Err("it already has a replica of this shard".into()));
    }
    Step::Stop
}

/// Asks around for as long as it takes. `None` means that the replica has been replaced.
async fn find_floor(seat: &Seat, own: &Standing, contacts: &[Member]) -> Option<Floor> {
    let (mut contacts, known_count) = (contacts.to_vec(), contacts.len());
    let (mut pause, mut next_seek) = (Duration::from_millis(20), Instant::now() + FAILURE_PAUSE);
    loop {
        match survey(seat, own, &contacts).await {
            Survey::Floor(floor) => return Some(floor),
            Survey::Dismissed => return None,
            Survey::Doubt(doubt, best) if seat.doubt(doubt.to_string()) => return Some(best),
            Survey::Doubt(..) if Instant::now() >= next_seek => {
                contacts.splice(known_count.., seek(seat).await);
                next_seek = Instant::now() + FAILURE_PAUSE;
            }
            Survey::Doubt(..) => sleep(pause).await,
        }
        pause = (pause + pause / 4).min(2 * config::HEARTBEAT);
    }
}
