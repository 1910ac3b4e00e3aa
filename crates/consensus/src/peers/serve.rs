//! The receiving side of every message.

use std::sync::Arc;

use futures::{StreamExt, stream};
use kiln_net::{Call, Peer, Receiver, Router, Sender};
use kiln_types::NodeId;
use openraft::raft::{SnapshotResponse, TransferLeaderResponse, VoteResponse};

use super::wire::{
    Append, Appended, Appends, Ballot, Envelope, GetStatus, Holding, Host, Initialize, Install,
    Piece, Probe, Report, Succession, Vouch,
};
use crate::{
    Command, ReplicaStatus, Replicas,
    raft::{Member, ReplicaId, Runtime, Snapshot, Types},
    replica::Running,
    storage::Image,
};

impl<C: Command> Replicas<C> {
    /// Answers other nodes' replicas, and operators.
    pub fn serve(&self, router: &mut Router) {
        self.route_from_sender(router, |it| &it.envelope, Self::on_ballot);
        self.route_from_sender(router, |it| &it.envelope, Self::on_succession);
        self.route_from_sender(router, |it| &it.envelope, Self::on_heartbeat);
        self.route_from_sender(router, |it| &it.envelope, Self::on_piece);
        self.route_from_sender(router, |it| &it.envelope, Self::on_install);
        let this = self.clone();
        router.on_call(move |peer, Probe { shard, from }| {
            let from = from.filter(|(_, member)| is_sender(&peer, member));
            this.clone().on_probe(Probe { shard, from })
        });
        self.route(router, Self::on_initialize);
        self.route(router, Self::on_host);
        self.route(router, Self::on_vouch);
        self.route(router, Self::on_status);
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
        envelope: fn(&R) -> &Envelope,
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

    fn addressee(&self, envelope: &Envelope) -> Option<Arc<Running>> {
        let seat = self.seat(envelope.shard)?;
        seat.heard_from(&envelope.from);
        seat.running().filter(|running| running.id() == envelope.to)
    }

    async fn on_ballot(self, ballot: Ballot) -> Option<VoteResponse<Types>> {
        let running = self.addressee(&ballot.envelope)?;
        if !running.may_vote_for(ballot.request.last_log_id) {
            return None;
        }
        match ballot.pre_vote {
            true => running.raft.pre_vote(ballot.request).await.ok(),
            false => running.raft.vote(ballot.request).await.ok(),
        }
    }

    async fn on_succession(self, succession: Succession) -> Option<TransferLeaderResponse<Types>> {
        // A campaign is a vote for oneself, which a replica below its floor must not cast.
        let running = self.addressee(&succession.envelope).filter(|it| !it.is_behind())?;
        running.raft.handle_transfer_leader(succession.request).await.ok()
    }

    async fn on_heartbeat(self, append: Append) -> Option<Appended> {
        let running = self.addressee(&append.envelope)?;
        running.raft.append_entries(append.request).await.ok().map(Appended::from)
    }

    async fn on_appends(
        self,
        peer: &Peer,
        answers: Sender<Appended>,
        mut appends: Receiver<Append>,
    ) -> Option<()> {
        let first = appends.recv().await.filter(|first| is_sender(peer, &first.envelope.from))?;
        let running = self.addressee(&first.envelope)?;
        let rest =
            stream::unfold(appends, async |mut appends| Some((appends.recv().await?, appends)));
        let requests = stream::iter([first]).chain(rest).map(|append| append.request);
        let mut results = std::pin::pin!(running.raft.stream_append(requests));
        drop(running);
        loop {
            answers.send(&results.next().await?.ok()?.into()).ok()?;
        }
    }

    async fn on_piece(self, piece: Piece) -> Option<()> {
        let running = self.addressee(&piece.envelope)?;
        let mut incoming = running.incoming.lock();
        if piece.offset == 0 {
            *incoming = Some((piece.transfer, Vec::new()));
        }
        let (transfer, state) = incoming.as_mut()?;
        let follows = *transfer == piece.transfer && state.len() as u64 == piece.offset;
        follows.then(|| state.extend_from_slice(&piece.data))
    }

    async fn on_install(self, install: Install) -> Option<SnapshotResponse<Types>> {
        let Install { envelope, transfer, meta, due } = install;
        let running = self.addressee(&envelope)?;
        let (_, state) = running.incoming.lock().take_if(|(received, state)| {
            *received == transfer && state.len() as u64 == transfer.total_bytes
        })?;
        let image = Image { meta: meta.clone(), due, state: state.into() };
        let snapshot = Snapshot { meta, snapshot: image };
        running.raft.install_full_snapshot(transfer.vote, snapshot).await.ok()
    }

    async fn on_probe(self, probe: Probe) -> Report {
        let from = self.me().clone();
        let Some(seat) = self.seat(probe.shard) else {
            return Report { from, holding: Holding::Nothing, dismissed: false };
        };
        let mut dismissed = false;
        if let Some((id, member)) = &probe.from {
            seat.heard_from(member);
            if let Some(running) = seat.running() {
                dismissed = running.is_outsider(*id).await;
            }
        }
        Report { from, holding: seat.holding().await, dismissed }
    }

    async fn on_host(self, host: Host) -> Result<ReplicaId, String> {
        self.seat_for(host.shard).host(host).await
    }

    async fn on_status(self, _: GetStatus) -> Vec<ReplicaStatus> {
        self.status()
    }

    async fn on_vouch(self, Vouch { shard }: Vouch) -> bool {
        self.seat(shard).is_some_and(|seat| seat.vouch())
    }

    async fn on_initialize(self, request: Initialize) -> Result<(), String> {
        let seat = self.seat(request.envelope.shard);
        let running =
            seat.and_then(|seat| seat.running()).filter(|it| it.id() == request.envelope.to);
        let running = running.ok_or("its new replica has stopped")?;
        running.raft.initialize(request.members).await.map_err(|error| error.to_string())
    }
}

fn is_sender(peer: &Peer, member: &Member) -> bool {
    member.node == NodeId::from_name(&peer.name)
}
