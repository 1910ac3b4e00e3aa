//! Answers people who watch jobs. Nothing here runs, and no node is asked, unless someone does.

mod views;

use std::{sync::Arc, time::Duration};

use kiln_ledger::{Job, Submission};
use kiln_net::{Peer, Router};
use kiln_protocol::{
    Leaders, NotLeader, SubmitError,
    session::too_large_to_log,
    watch::{GetTasks, Glimpse, ListJobs, PEEK_ATTEMPTS, PeekVia, Rerun, Unseen, WhyQueued},
};
use kiln_types::{JobId, Refusal};
use tokio::time::timeout;

use crate::{
    Shards,
    actor::Inbox,
    leader::Leader,
    service::{may_act_for, may_take_id},
    state::State,
};

const PEEK_WITHIN: Duration = Duration::from_secs(2);

type Seen<T> = Result<Result<T, Unseen>, NotLeader>;

impl Shards {
    pub(crate) fn serve_watchers(&self, router: &mut Router) {
        self.route(router, |inbox, peer, call: ListJobs| async move {
            let list = move |leader: &mut Leader, state: &State| {
                let is_asked_for = |user: &str| call.user.as_ref().is_none_or(|only| only == user);
                let is_wanted = |user: &str| may_act_for(&peer, user) && is_asked_for(user);
                views::jobs(&state.ledger, call.from, is_wanted, leader.unix_us())
            };
            inbox.ask(list).await
        });
        self.route(router, |inbox, peer, call: GetTasks| async move {
            let page = look(&inbox, peer, call.job, move |leader, state, job| {
                Some(views::tasks(state.ledger.roster(), job, &call, leader.unix_us()))
            });
            page.await
        });
        self.route(router, |inbox, peer, WhyQueued { task }| async move {
            let lack = look(&inbox, peer, task.job, move |leader, state, job| {
                job.tasks.get(&task).map(|found| leader.lack(state, task, found))
            });
            lack.await
        });
        let leaders = self.context().leaders.clone();
        self.route(router, move |inbox, peer, call| peek(inbox, peer, call, leaders.clone()));
        self.route(router, rerun);
    }
}

/// Shows a job to `view`, if `peer` may see it. A deposed leader's view is only old, but it may not
/// say that there is no such job.
async fn look<T: Send + 'static>(
    inbox: &Inbox,
    peer: Arc<Peer>,
    job: JobId,
    view: impl FnOnce(&Leader, &State, &Job) -> Option<T> + Clone + Send + 'static,
) -> Seen<T> {
    let errand = move |leader: &mut Leader, state: &State| {
        let job = state.ledger.recall(job).ok_or(Unseen::Unknown)?;
        if !may_act_for(&peer, &job.user) {
            return Err(Unseen::Forbidden);
        }
        view(leader, state, &job).ok_or(Unseen::Unknown)
    };
    match inbox.ask(errand.clone()).await? {
        Err(Unseen::Unknown) => inbox.ask_confirmed(errand).await,
        seen => Ok(seen),
    }
}

async fn peek(
    inbox: Inbox,
    peer: Arc<Peer>,
    PeekVia { job, node, mut peek }: PeekVia,
    leaders: Leaders,
) -> Seen<Option<Vec<Glimpse>>> {
    let address = look(&inbox, peer, job, move |_, state, _| {
        Some(state.ledger.roster().member(node).map(|member| member.info.node.address))
    });
    let address = match address.await? {
        Ok(Some(address)) => address,
        other => return Ok(other.map(|_| None)),
    };
    peek.0.truncate(PEEK_ATTEMPTS);
    peek.0.retain(|(attempt, _)| attempt.task.job == job);
    let glimpses = timeout(PEEK_WITHIN, leaders.network().call(address, &peek)).await;
    Ok(Ok(glimpses.ok().and_then(Result::ok)))
}

/// The spec is taken from the ledger, because an inner task's arguments cannot be found by their
/// handles alone.
async fn rerun(inbox: Inbox, peer: Arc<Peer>, call: Rerun) -> Seen<Result<(), SubmitError>> {
    if !may_take_id(&peer, call.job) {
        return Ok(Ok(Err(SubmitError::Forbidden)));
    }
    let user: Arc<str> = peer.name.as_str().into();
    let submission = look(&inbox, peer, call.task.job, move |_, _, job| {
        Submission::rerun(job, call.task, call.job, user)
    });
    let submission = match submission.await? {
        Ok(submission) => submission,
        Err(unseen) => return Ok(Err(unseen)),
    };
    if let Some(size_bytes) = too_large_to_log(&submission) {
        return Ok(Ok(Err(Refusal::OversizedArguments { size_bytes: size_bytes as u64 }.into())));
    }
    inbox.await_answer(|leader, state, reply| leader.submit(state, submission, reply)).await.map(Ok)
}
