//! Answers the calls and sessions that are meant for a shard's leader.

use std::sync::Arc;

use kiln_ledger::{Job, Submission};
use kiln_net::{Peer, Receiver, Role, Router, Sender};
use kiln_protocol::{
    Cancel, CancelReply, CatalogRead, CatalogWrite, ClaimKeys, Drain, Ended, GetProgress,
    GetRoster, JOIN_POLL, Join, JoinReply, LiveObjects, NotLeader, ShardCall, ShareNews, Submit,
    SubmitError,
    session::{Order, Request, SUSPECT_AFTER, Session, too_large_to_log},
};
use kiln_types::{JobId, NodeId, Refusal, TaskId};
use tokio::time::timeout;

use crate::{NotAdmitted, Shards, actor::Inbox, live_objects, state::State};

impl Shards {
    /// Adds the shards' calls and their session to a node's router.
    pub fn serve(&self, router: &mut Router) {
        let this = self.clone();
        router.on_stream::<Session, _>(move |peer, orders, requests| {
            this.clone().run_session(peer, orders, requests)
        });
        self.serve_watchers(router);
        crate::trust::add_routes(self, router);
        let this = self.clone();
        router.on_call(move |peer, call| submit(this.clone(), peer, call));
        let this = self.clone();
        router.on_call(move |peer, call| join(this.clone(), peer, call));
        self.route(router, |inbox, peer, Cancel { task }| cancel(inbox, peer, task));
        self.route(router, |inbox, _, GetRoster { .. }| async move {
            inbox.ask_confirmed(|leader, state| leader.roster_view(state)).await
        });
        self.route(router, |inbox, _, Drain { node, step, .. }| async move {
            inbox
                .await_answer(move |leader, state, reply| leader.drain(state, node, step, reply))
                .await
        });
        self.route(router, |inbox, _, news: ShareNews| async move {
            inbox.ask(move |leader, _| leader.hear_news(news)).await
        });
        self.route(router, |inbox, _, ClaimKeys { claims, .. }| async move {
            inbox.ask(|leader, state| leader.claim_keys(state, claims)).await
        });
        self.route(router, |inbox, _, GetProgress { tasks, .. }| async move {
            inbox.ask(|leader, state| leader.progress(state, tasks)).await
        });
        self.route(router, |inbox, peer, CatalogWrite { mut command, .. }| async move {
            let is_forbidden = command.is_for_nodes() && peer.role != Role::Node;
            if is_forbidden || too_large_to_log(&command).is_some() {
                return Ok(kiln_catalog::Reply::Denied);
            }
            if peer.role == Role::User {
                command.confine_to(&peer.name);
            }
            inbox.await_answer(|leader, _, reply| leader.write_catalog(command, reply)).await
        });
        self.route(router, |inbox, _, CatalogRead { query, .. }| async move {
            inbox.ask_confirmed(|_, state| state.catalog.query(query)).await
        });
        self.route(router, |inbox, _, LiveObjects { from, .. }| async move {
            inbox.ask_confirmed(move |_, state| live_objects::page(&state.ledger, from)).await
        });
    }

    /// Hands each call of one kind to `handler`, with the inbox of the shard that it is for.
    pub(crate) fn route<C, F>(
        &self,
        router: &mut Router,
        handler: impl Fn(Inbox, Arc<Peer>, C) -> F + Send + Sync + 'static,
    ) where
        C: ShardCall,
        F: Future<Output = C::Reply> + Send + 'static,
    {
        let this = self.clone();
        router.on_call(move |peer: Arc<Peer>, call: C| {
            let inbox = this.inbox(call.shard(this.context().leaders.shard_count()));
            let (answer, this) =
                (inbox.map(|inbox| handler(inbox, peer.clone(), call)), this.clone());
            async move {
                let (answer, _turn) = (answer?, this.context().turns.take(&peer).await);
                answer.await
            }
        });
    }

    async fn run_session(
        self,
        peer: Arc<Peer>,
        orders: Sender<Vec<Order>>,
        mut requests: Receiver<Vec<Request>>,
    ) {
        let first = timeout(SUSPECT_AFTER, requests.recv()).await.ok().flatten();
        let Some(Request::Hello(hello)) = first.and_then(|mut first| first.pop()) else { return };
        let (node, Ok(inbox)) = (hello.info.node.id, self.inbox(hello.shard)) else { return };
        if hello.info.name != peer.name || node != NodeId::from_name(&peer.name) {
            return tracing::warn!(
                peer.name,
                claimed = hello.info.name,
                "a node used another's name"
            );
        }
        // It would send acts to the wrong shards. It logs why when it next looks for a leader.
        if hello.shard_count != self.context().leaders.shard_count() {
            return;
        }
        let welcome = inbox.await_answer(|leader, _, reply| leader.on_hello(*hello, orders, reply));
        let Ok(session) = welcome.await else { return };
        while let Some(batch) = requests.recv().await {
            inbox.tell(move |leader, state| leader.on_requests(state, node, session, batch)).await;
        }
        inbox.tell(move |leader, _| leader.on_hang_up(node, session)).await;
    }
}

/// Promise 5: a job is either refused here with a reason, or is in the ledger before we answer.
///
/// It waits for its ticket without a turn, or a user's submits would hold up their cancels.
async fn submit(
    shards: Shards,
    peer: Arc<Peer>,
    submit: Submit,
) -> Result<Result<(), SubmitError>, NotLeader> {
    let inbox = shards.inbox(submit.shard(shards.context().leaders.shard_count()))?;
    let user: Arc<str> = submit.user.as_deref().unwrap_or(&peer.name).into();
    if !may_act_for(&peer, &user) || !may_take_id(&peer, submit.job) {
        return Ok(Err(SubmitError::Forbidden));
    }
    let (applicant, id) = (user.clone(), submit.job);
    let ticket = inbox
        .await_answer(move |leader, state, reply| leader.await_ticket(state, applicant, id, reply));
    let Some(_ticket) = ticket.await? else { return Ok(Err(SubmitError::Overloaded)) };
    let _turn = shards.context().turns.take(&peer).await;
    let outside = inbox.ask(|leader, _| leader.outside()).await?;
    let spec = match outside.admit(&submit).await {
        Ok(spec) => Arc::new(spec),
        Err(NotAdmitted::Refused(refusal)) => return Ok(Err(refusal.into())),
        Err(NotAdmitted::Unavailable) => return Err(NotLeader),
    };
    let job = Submission { job: id, user, spec, reuse: submit.reuse, stand_ins: Vec::new() };
    if let Some(size_bytes) = too_large_to_log(&job) {
        return Ok(Err(Refusal::OversizedArguments { size_bytes: size_bytes as u64 }.into()));
    }
    inbox.await_answer(|leader, state, reply| leader.submit(state, job, reply)).await
}

pub(crate) fn may_act_for(peer: &Peer, user: &str) -> bool {
    peer.role != Role::User || peer.name == user
}

pub(crate) fn may_take_id(peer: &Peer, job: JobId) -> bool {
    peer.role != Role::User || job == job.marked_for(&peer.name)
}

/// An outcome never changes, so even a deposed leader may give one. Only "unknown" needs a quorum.
///
/// It waits for the end without a turn, or a user could join only a few jobs at once.
async fn join(shards: Shards, peer: Arc<Peer>, call: Join) -> Result<JoinReply, NotLeader> {
    let (inbox, task) =
        (shards.inbox(call.shard(shards.context().leaders.shard_count()))?, call.task);
    let asker = peer.clone();
    let wait = inbox.await_answer(move |leader, state, reply| {
        match state.ledger.job(task.job).is_some_and(|job| is_hidden(job, &asker)) {
            true => _ = reply.send(()),
            false => leader.await_end(state, task, reply),
        }
    });
    if let Ok(Err(NotLeader)) = timeout(JOIN_POLL, wait).await {
        return Err(NotLeader);
    }
    let (asker, _turn) = (peer.clone(), shards.context().turns.take(&peer).await);
    match inbox.ask(move |_, state| join_reply(state, &asker, task)).await? {
        JoinReply::Unknown => {
            inbox.ask_confirmed(move |_, state| join_reply(state, &peer, task)).await
        }
        known => Ok(known),
    }
}

/// A result's handles let whoever knows them read it, so a job is its owner's secret.
fn is_hidden(job: &Job, peer: &Peer) -> bool {
    !may_act_for(peer, &job.user)
}

fn join_reply(state: &State, peer: &Peer, id: TaskId) -> JoinReply {
    let Some(job) = state.ledger.recall(id.job) else { return JoinReply::Unknown };
    if is_hidden(&job, peer) {
        return JoinReply::Forbidden;
    }
    let Some(task) = job.tasks.get(&id) else { return JoinReply::Unknown };
    let Some(outcome) = task.outcome().cloned() else { return JoinReply::Pending(job.counts) };
    let (published, log) = (job.published.clone(), task.log.as_deref().cloned());
    JoinReply::Ended(Ended { outcome, published, log, counts: job.counts })
}

async fn cancel(inbox: Inbox, peer: Arc<Peer>, task: TaskId) -> Result<CancelReply, NotLeader> {
    let owner = move |state: &State| {
        let job = state.ledger.recall(task.job)?;
        job.tasks.contains_key(&task).then(|| job.user.clone())
    };
    let Some(owner) = inbox.ask_confirmed(move |_, state| owner(state)).await? else {
        return Ok(CancelReply::Unknown);
    };
    if !may_act_for(&peer, &owner) {
        return Ok(CancelReply::Forbidden);
    }
    inbox.await_answer(move |leader, _, reply| leader.cancel(task, reply)).await?;
    Ok(CancelReply::Acknowledged)
}
