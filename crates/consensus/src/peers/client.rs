//! The sending side of Raft's messages.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use kiln_net::{Call, Receiver, Sender};
use openraft::{
    RaftNetworkFactory,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{RPCOption, v2::RaftNetworkV2},
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use tokio::time::{Instant, sleep_until, timeout};

use super::{
    CallError,
    wire::{
        Append, Appended, Appends, InstallSnapshot, RaftEnvelope, RequestVote, SnapshotChunk,
        SnapshotId, TransferLeader,
    },
};
use crate::{
    config::{BATCH_BYTES, ELECTION_MAX},
    raft::{RaftMember, ReplicaId, Types, Vote, entry_bytes},
    replica::ReplicaHandle,
    storage::{Outline, Snapshot, SnapshotImage},
};

/// Long enough for a stalled fsync.
const APPEND_TIMEOUT: Duration = Duration::from_secs(3);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
/// A message has longer than those timeouts by the time that it takes at this rate.
const SLOW_LINK_BYTES_PER_S: f64 = 100_000.0;
const INSTALL_TIMEOUT: Duration = Duration::from_secs(60);
/// How far appends may run ahead of their answers.
const WINDOW_APPENDS: usize = 64;
const WINDOW_BYTES: usize = 4 * BATCH_BYTES;

/// A new commit index waits this long to be sent with an append. Followers need not apply at once, and
/// heartbeats tell them of it too. Sent by itself, it doubles the messages of a commit.
const NOTICE_DELAY: Duration = Duration::from_millis(150);

type AppendOutcome = Result<AppendResult<Types>, RPCError<Types>>;

fn time_to_send(size_bytes: usize) -> Duration {
    Duration::from_secs_f64(size_bytes as f64 / SLOW_LINK_BYTES_PER_S)
}

pub(crate) struct PeerClients {
    pub handle: Arc<ReplicaHandle>,
    /// See [`RaftEnvelope::lineage`].
    pub lineage: u64,
}

impl RaftNetworkFactory<Types> for PeerClients {
    type Network = PeerClient;

    async fn new_client(&mut self, to: ReplicaId, member: &RaftMember) -> PeerClient {
        let handle = self.handle.clone();
        let envelope = handle.peers.envelope(handle.shard(), self.lineage, to);
        PeerClient { handle, address: member.address, envelope, pipelined: true }
    }

    /// Heartbeats are plain calls, so that they never queue behind appends.
    async fn new_heartbeat_client(&mut self, to: ReplicaId, member: &RaftMember) -> PeerClient {
        PeerClient { pipelined: false, ..self.new_client(to, member).await }
    }
}

pub(crate) struct PeerClient {
    handle: Arc<ReplicaHandle>,
    address: SocketAddr,
    envelope: RaftEnvelope,
    pipelined: bool,
}

fn unreachable(error: impl Into<CallError>) -> Unreachable<Types> {
    Unreachable::new(&error.into())
}

impl PeerClient {
    async fn call<C: Call<Reply = Option<R>>, R>(
        &self,
        request: C,
        time_limit: Duration,
    ) -> Result<R, Unreachable<Types>> {
        let reply =
            super::call(&self.handle.peers.network, self.address, &request, time_limit).await;
        reply.and_then(|reply| reply.ok_or(CallError::Absent)).map_err(unreachable)
    }

    fn outline(&self) -> Option<Outline> {
        self.handle.running()?.log.outline()
    }

    fn may_lead(&self) -> Result<(), Unreachable<Types>> {
        match self.handle.is_muted() {
            true => Err(Unreachable::from_string("making way for another leader")),
            false => Ok(()),
        }
    }

    async fn open<S>(&self, input: S) -> Result<BoxStream<'static, AppendOutcome>, RPCError<Types>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        self.may_lead()?;
        let opened = timeout(ELECTION_MAX, self.handle.peers.network.open::<Appends>(self.address));
        let opened = opened.await.map_err(|_| unreachable(CallError::Timeout))?;
        let (sender, receiver) = opened.map_err(unreachable)?;
        let pipeline = Pipeline {
            envelope: self.envelope.clone(),
            outline: self.outline(),
            input: Some(input),
            sender,
            receiver,
            unanswered: Default::default(),
            has_sent: false,
            notice: None,
        };
        let answers = stream::try_unfold(pipeline, async |mut pipeline| {
            let answer = pipeline.next().await.map_err(unreachable)?;
            Ok(answer.map(|answer| (answer, pipeline)))
        });
        Ok(answers.map_ok(AppendResult::from).boxed())
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        image: SnapshotImage,
    ) -> Result<SnapshotResponse<Types>, Unreachable<Types>> {
        self.may_lead()?;
        let SnapshotImage { meta, next_batch_id, state } = image;
        let snapshot_id =
            SnapshotId { vote, covers: meta.last_log_id, total_bytes: state.len() as u64 };
        for offset in (0..state.len().max(1)).step_by(2 * BATCH_BYTES) {
            let data = state.slice(offset..state.len().min(offset + 2 * BATCH_BYTES));
            let (envelope, time_limit) =
                (self.envelope.clone(), CHUNK_TIMEOUT + time_to_send(data.len()));
            self.call(
                SnapshotChunk { envelope, snapshot_id, offset: offset as u64, data },
                time_limit,
            )
            .await?;
        }
        let (envelope, outline) = (self.envelope.clone(), self.outline());
        let install = InstallSnapshot { envelope, snapshot_id, meta, next_batch_id, outline };
        self.call(install, INSTALL_TIMEOUT).await
    }
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = SnapshotImage;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> AppendOutcome {
        self.may_lead()?;
        let append = Append { envelope: self.envelope.clone(), request, outline: None };
        Ok(self.call(append, ELECTION_MAX).await?.into())
    }

    fn stream_append<'s, S>(
        &'s mut self,
        input: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, AppendOutcome>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        match self.pipelined {
            true => async { Ok(self.open(input).await? as BoxStream<'s, _>) }.boxed(),
            false => openraft::network::stream_append_sequential(self, input, option),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let request_vote =
            RequestVote { envelope: self.envelope.clone(), request, pre_vote: false };
        Ok(self.call(request_vote, APPEND_TIMEOUT).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let request_vote = RequestVote { envelope: self.envelope.clone(), request, pre_vote: true };
        Ok(self.call(request_vote, ELECTION_MAX).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self
            .call(TransferLeader { envelope: self.envelope.clone(), request }, ELECTION_MAX)
            .await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            sent = self.send_snapshot(vote, snapshot.snapshot) => Ok(sent?),
        }
    }
}

/// Sends appends without waiting for the answers to earlier ones.
struct Pipeline<S> {
    envelope: RaftEnvelope,
    /// Goes with the first append.
    outline: Option<Outline>,
    input: Option<S>,
    sender: Sender<Append>,
    receiver: Receiver<Appended>,
    /// When each append was sent or the one before it was answered, whichever was later, and its size in bytes.
    unanswered: std::collections::VecDeque<(Instant, usize)>,
    has_sent: bool,
    /// An append with no entries, and when it is due. It is dropped if a later append is sent
    /// first, because that carries the same commit index and answers are cumulative.
    notice: Option<(Instant, AppendEntriesRequest<Types>)>,
}

impl<S: Stream<Item = AppendEntriesRequest<Types>> + Unpin> Pipeline<S> {
    async fn next(&mut self) -> Result<Option<Appended>, CallError> {
        while self.input.is_some() || !self.unanswered.is_empty() {
            let has_room = self.unanswered.len() < WINDOW_APPENDS
                && self.unanswered.iter().map(|(_, bytes)| bytes).sum::<usize>() < WINDOW_BYTES;
            let due = self
                .unanswered
                .front()
                .map(|&(at, bytes)| at + APPEND_TIMEOUT + time_to_send(bytes));
            let notice_due = self.notice.as_ref().map(|(due, _)| *due);
            let input = self.input.as_mut().filter(|_| has_room);
            tokio::select! {
                biased;
                answer = self.receiver.recv() => {
                    self.unanswered.pop_front();
                    self.unanswered.iter_mut().take(1).for_each(|(at, _)| *at = Instant::now());
                    return answer.ok_or(CallError::Absent).map(Some);
                }
                Some(request) = async { Some(input?.next().await) } => match request {
                    Some(request) if request.entries.is_empty() && self.has_sent => {
                        let due = notice_due.unwrap_or_else(|| Instant::now() + NOTICE_DELAY);
                        self.notice = Some((due, request));
                    }
                    Some(request) => self.send(request)?,
                    None => {
                        self.input = None;
                        self.send_notice()?;
                    }
                },
                Some(()) = async { sleep_until(notice_due?).map(Some).await } => self.send_notice()?,
                Some(()) = async { sleep_until(due?).map(Some).await } => {
                    return Err(CallError::Timeout);
                }
            }
        }
        Ok(None)
    }

    fn send_notice(&mut self) -> Result<(), CallError> {
        self.notice.take().map_or(Ok(()), |(_, notice)| self.send(notice))
    }

    fn send(&mut self, request: AppendEntriesRequest<Types>) -> Result<(), CallError> {
        (self.has_sent, self.notice) = (true, None);
        self.unanswered.push_back((Instant::now(), request.entries.iter().map(entry_bytes).sum()));
        let (envelope, outline) = (self.envelope.clone(), self.outline.take());
        Ok(self.sender.send(&Append { envelope, request, outline })?)
    }
}
