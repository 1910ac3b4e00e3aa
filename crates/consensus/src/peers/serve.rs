//! The receiving side of every message.

use std::{future::ready, sync::Arc};

use futures::{StreamExt, future::join_all, stream};
use kiln_net::{Call, Peer, Receiver, Role, Router, Sender};
use kiln_types::NodeId;
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, TransferLeaderResponse, VoteResponse,
};

use super::wire::{
    Append, Appended, Appends, CreateReplica, DiskState, ForceRecover, ForceReplica, ForcingStep,
    GetRoom, GetStatus, Initialize, InstallSnapshot, MakeWay, Probe, ProbeReply, RaftEnvelope,
    RequestVote, SendCanary, SnapshotChunk, TransferLeader,
};
use crate::{
    LogCommand, ReplicaStatus, Replicas,
    operator::CALL_TIMEOUT,
    raft::{RaftMember, ReplicaId, Runtime, Types},
    recovery::lending::is_loan,
    replica::RunningReplica,
    storage::{Snapshot, SnapshotImage},
};

impl<C: LogCommand> Replicas<C> {
    /// Answers other nodes' replicas, and operators.
    pub fn serve(&self, router: &mut Router) {
        self.route_from_sender(router, |it| &it.envelope, Self::on_request_vote);
        self.route_from_sender(router, |it| &it.envelope, Self::on_transfer_leader);
        self.route_from_sender(router, |it| &it.envelope, Self::on_make_way);
        self.route_from_sender(router, |it| &it.envelope, Self::on_heartbeat);
        self.route_from_sender(router, |it| &it.envelope, Self::on_snapshot_chunk);
        self.route_from_sender(router, |it| &it.envelope, Self::on_install_snapshot);
        let this = self.clone();
        router.on_call(move |peer, probe: Probe| {
            let from = probe.from.filter(|member| is_sender(&peer, member));
            let commit = probe.commit.filter(|_| peer.role == Role::Node);
            this.clone().on_probe(Probe { from, commit, ..probe })
        });
        self.route(router, Self::on_initialize);
        let this = self.clone();
        router.on_call(move |peer, request| this.clone().on_create_replica(peer.role, request));
        // It goes on if the operator hangs up.
        self.route(router, |this, request| async move {
            tokio::spawn(this.on_force_recover(request)).await.map_err(|it| it.to_string())?
        });
        self.route(router, Self::on_force_replica);
        self.route(router, Self::on_status);
        self.route(router, Self::on_get_room);
        self.route(router, |this, SendCanary(to)| async move { this.network().canary(to).await });
        router.serve_canaries();
        let this = self.clone();
        router.on_stream::<Appends, _>(move |peer, answers, appends| {
            let this = this.clone();
            Runtime::scope(0, async move { _ = this.on_appends(&peer, answers, appends).await })
        });
    }

    fn route<R: Call, F>(&self, router: &mut Router, handler: fn(Self, R) -> F)
    where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let this = self.clone();
        router.on_call(move |_, request| handler(this.clone(), request));
    }

    /// Like [`Self::route`], but a request that names another node as its sender gets `None`.
    fn route_from_sender<R: Call<Reply = Option<T>>, T, F>(
        &self,
        router: &mut Router,
        envelope: fn(&R) -> &RaftEnvelope,
        handler: fn(Self, R) -> F,
    ) where
        F: Future<Output = Option<T>> + Send + 'static,
    {
        let this = self.clone();
        router.on_call(move |peer, request| {
            let answer =
                is_sender(&peer, &envelope(&request).from).then(|| handler(this.clone(), request));
            async { answer?.await }
        });
    }

    fn recipient(&self, envelope: &RaftEnvelope) -> Option<Arc<RunningReplica>> {
        let handle = self.handle(envelope.shard)?;
        handle.heard_from(&envelope.from);
        let running = handle.running()?;
        Some(running).filter(|it| it.id() == envelope.to && it.lineage.key() == envelope.lineage)
    }

    async fn on_request_vote(self, vote: RequestVote) -> Option<VoteResponse<Types>> {
        let running = self.recipient(&vote.envelope)?;
        if !running.may_vote_for(vote.request.last_log_id) {
            return None;
        }
        match vote.pre_vote {
            true => running.raft.pre_vote(vote.request).await.ok(),
            false => running.raft.vote(vote.request).await.ok(),
        }
    }

    async fn on_transfer_leader(
        self,
        transfer: TransferLeader,
    ) -> Option<TransferLeaderResponse<Types>> {
        // A campaign is a vote for oneself, which a replica below its floor must not cast.
        let running = self.recipient(&transfer.envelope).filter(|it| !it.is_behind())?;
        running.raft.handle_transfer_leader(transfer.request).await.ok()
    }

    async fn on_make_way(self, make_way: MakeWay) -> Option<TransferLeaderResponse<Types>> {
        let MakeWay { envelope, request } = make_way;
        self.recipient(&envelope)?.hand_overs.lock().note();
        self.on_transfer_leader(TransferLeader { envelope, request }).await
    }

    async fn on_heartbeat(self, append: Append) -> Option<Appended> {
        let running = self.recipient(&append.envelope)?;
        if is_loan(&append.request) {
            self.handle(append.envelope.shard)?.borrow(&running, append.request);
            return None;
        }
        let request = Some(append.request).filter(|it| !running.is_from_fork(it, None))?;
        running.raft.append_entries(request).await.ok().map(Appended::from)
    }

    async fn on_appends(
        self,
        peer: &Peer,
        answers: Sender<Appended>,
        mut appends: Receiver<Append>,
    ) -> Option<()> {
        let first = appends.recv().await.filter(|first| is_sender(peer, &first.envelope.from))?;
        let running = self.recipient(&first.envelope)?;
        let rest =
            stream::unfold(appends, async |mut appends| Some((appends.recv().await?, appends)));
        let requests = stream::iter([first]).chain(rest);
        let replica = Arc::downgrade(&running);
        let is_sound = move |Append { request, outline, .. }: &Append| {
            ready(replica.upgrade().is_some_and(|to| !to.is_from_fork(request, outline.as_ref())))
        };
        let requests = requests.take_while(is_sound).map(|append| append.request);
        let mut results = std::pin::pin!(running.raft.stream_append(requests));
        drop(running);
        loop {
            answers.send(&results.next().await?.ok()?.into()).ok()?;
        }
    }

    async fn on_snapshot_chunk(self, chunk: SnapshotChunk) -> Option<()> {
        let running = self.recipient(&chunk.envelope)?;
        let mut incoming = running.incoming.lock();
        if chunk.offset == 0 {
            *incoming = Some((chunk.snapshot_id, Vec::new()));
        }
        let (snapshot_id, state) = incoming.as_mut()?;
        let follows = *snapshot_id == chunk.snapshot_id && state.len() as u64 == chunk.offset;
        follows.then(|| state.extend_from_slice(&chunk.data))
    }

    async fn on_install_snapshot(
        self,
        install: InstallSnapshot,
    ) -> Option<SnapshotResponse<Types>> {
        let InstallSnapshot { envelope, snapshot_id, meta, next_batch_id, outline } = install;
        let running = self.recipient(&envelope)?;
        let (_, state) = running.incoming.lock().take_if(|(received, state)| {
            *received == snapshot_id && state.len() as u64 == snapshot_id.total_bytes
        })?;
        // If the log conflicts with a snapshot, openraft first cuts it back to the last commit that it
        // knows of. After a restart that drops later commits too, so cut it only at the conflict.
        let (vote, prev_log_id) = (snapshot_id.vote, meta.last_log_id);
        let cut = AppendEntriesRequest { vote, prev_log_id, entries: vec![], leader_commit: None };
        let cut = Some(cut).filter(|it| !running.is_from_fork(it, outline.as_ref()))?;
        running.log.expect_snapshot(outline);
        _ = running.raft.append_entries(cut).await.ok()?;
        let image = SnapshotImage { meta: meta.clone(), next_batch_id, state: state.into() };
        let snapshot = Snapshot { meta, snapshot: image };
        running.raft.install_full_snapshot(vote, snapshot).await.ok()
    }

    async fn on_probe(self, probe: Probe) -> ProbeReply {
        let mut reply = ProbeReply {
            from: self.me().clone(),
            disk_state: DiskState::Nothing,
            note: None,
            removal: None,
            knows_shard: self.known_origin(probe.shard).is_some(),
            has_failed: false,
            nonce: self.nonce(),
        };
        let Some(handle) = self.handle(probe.shard) else { return reply };
        probe.from.iter().for_each(|member| handle.heard_from(member));
        if let Some((id, running)) = probe.asker.zip(handle.running())
            && running.check_history(probe.commit, probe.from.map(|it| it.address))
        {
            reply.removal = running.confirm_removal(id).await;
        }
        // The note is read last, since it is written before a replica is erased.
        (reply.disk_state, reply.has_failed) = (handle.disk_state().await, handle.has_failed());
        ProbeReply { note: handle.note(), ..reply }
    }

    async fn on_create_replica(
        self,
        by: Role,
        request: CreateReplica,
    ) -> Result<ReplicaId, String> {
        // An operator only bootstraps, which must not be able to erase a replica that has a history.
        if by != Role::Node && request.note.is_some() {
            return Err("only a shard's leader adds a replica to it".into());
        }
        if self.config().is_transient {
            return Err("it is `transient`, and so can have no replica".into());
        }
        self.check_identity(&request).await?;
        self.handle_for(request.shard).create(request).await
    }

    /// Refuses a replica of any shard but the one that this node knows under that number.
    async fn check_identity(&self, request: &CreateReplica) -> Result<(), String> {
        self.config().check_shard_count(request.shard_count)?;
        let held = self.clone().on_probe(Probe::anonymous(request.shard)).await;
        let held = held.disk_state.log().filter(|it| it.last.is_some());
        let known = self.known_origin(request.shard).or(held.map(|it| it.lineage.origin));
        match known {
            Some(_) if request.note.is_none() => Err("the shard is bootstrapped already".into()),
            Some(_) if known != request.origin => {
                Err("it belongs to another shard with this number".into())
            }
            _ => Ok(()),
        }
    }

    async fn on_get_room(self, GetRoom(shard): GetRoom) -> Option<u64> {
        self.handle(shard)?.files.room_bytes().await
    }

    async fn on_status(self, _: GetStatus) -> Vec<ReplicaStatus> {
        self.status()
    }

    async fn on_force_recover(self, request: ForceRecover) -> Result<(), String> {
        let ForceRecover { generation, seed, places } = request;
        let ask = async |step, address| {
            let request = ForceReplica(step, generation.clone());
            let answer = match address == self.me().address {
                true => Ok(self.clone().on_force_replica(request).await),
                false => super::call(self.network(), address, &request, CALL_TIMEOUT).await,
            };
            answer.map_err(|it| it.to_string()).flatten().map_err(|why| format!("{address}: {why}"))
        };
        // None enters until all have stopped, so none can help to commit what the seed lacks.
        for &address in &places {
            ask(ForcingStep::Stop, address).await?;
        }
        // The longest log goes first, so the latest generation always has it.
        ask(ForcingStep::Enter, seed).await?;
        let rest = places.iter().filter(|&&it| it != seed).map(|&it| ask(ForcingStep::Enter, it));
        let answers = join_all(Vec::from_iter(rest)).await;
        let failures = Vec::from_iter(answers.into_iter().filter_map(Result::err));
        (2 * failures.len() < places.len()).then_some(()).ok_or(failures.join("; "))
    }

    async fn on_force_replica(self, request: ForceReplica) -> Result<(), String> {
        let ForceReplica(_, generation) = &request;
        let handle = self.handle(generation.shard).ok_or("it has no replica of this shard")?;
        // The replica must stop to be forced, so it is spared a request that would be refused.
        if let Some(running) = handle.disk_state().await.progress() {
            generation.check(Some(running))?;
        }
        handle.force(request).await
    }

    async fn on_initialize(self, request: Initialize) -> Result<(), String> {
        let handle = self.handle(request.envelope.shard);
        let running =
            handle.and_then(|handle| handle.running()).filter(|it| it.id() == request.envelope.to);
        let running = running.ok_or("its new replica has stopped")?;
        running.raft.initialize(request.members).await.map_err(|error| error.to_string())
    }
}

fn is_sender(peer: &Peer, member: &RaftMember) -> bool {
    member.node == NodeId::from_name(&peer.name)
}
