//! Routes each call and session that is meant for a shard's leader to the function that answers it.
//!
//! These functions run in tasks of their own. They send the leader short messages and do any waiting
//! themselves, so that the leader never blocks.

mod audit_log;
mod backup;
mod catalog;
mod drain;
mod job_pins;
mod jobs;
mod live_objects;
mod lookup;
mod open_jobs;
mod pools;
mod sessions;
mod settings;
mod trust;
mod watch;

use std::sync::Arc;

use kiln_net::{Peer, Role, Router};
use kiln_protocol::{
    Cancel, CatalogRead, CatalogWrite, ClaimKeys, Delete, GetMembers, GetProgress, GetRoster,
    Gossip, NotLeader, Recompute, ShardCall,
    control::ControlStream,
    meters::{GetMeters, Meters},
    outcomes::{
        ArgumentPacks, GetArgumentPacks, GetMarkers, GetOutcomes, GetStagedNames, IsLive,
        OUTCOMES_BYTES,
    },
    session::SessionStream,
};
use kiln_types::{Home, Outcome, TaskId};

use crate::{
    LocalShards,
    access::may_act_for,
    leader::{Inbox, Leader, LeaderCall},
    state::ShardState,
};

impl LocalShards {
    /// Adds the shards' calls and their session to a node's router.
    pub fn serve(&self, router: &mut Router) {
        let this = self.clone();
        router.on_stream::<SessionStream, _>(move |peer, orders, requests| {
            this.clone().run_session(peer, orders, requests)
        });
        let this = self.clone();
        router.on_stream::<ControlStream, _>(move |peer, orders, requests| {
            this.clone().run_control(peer, orders, requests)
        });
        self.context().fitness.serve(router);
        self.add_watch_routes(router);
        trust::add_routes(self, router);
        backup::add_routes(self, router);
        pools::add_routes(self, router);
        settings::add_routes(self, router);
        open_jobs::add_routes(self, router);
        audit_log::add_routes(self, router);
        let this = self.clone();
        router.on_call(move |peer, call| jobs::submit(this.clone(), peer, call));
        let this = self.clone();
        router.on_call(move |peer, call| jobs::join(this.clone(), peer, call));
        self.route(router, |inbox, peer, Cancel { task }| jobs::cancel(inbox, peer, task));
        self.route(router, |inbox, peer, Delete { job }| jobs::delete(inbox, peer, job));
        self.add_roster_routes(router);
        self.route(router, |inbox, peer, GetMeters { .. }| meters(inbox, peer));
        self.route(router, job_pins::change);
        self.route(router, drain::take_step);
        self.route(router, |inbox, _, call: GetOutcomes| async move {
            inbox.ask(move |_, state| first_outcomes(state, &call.tasks)).await
        });
        self.route(router, |inbox, _, GetMarkers { of, from }| async move {
            let page = move |_: &Leader, state: &ShardState| {
                state.ledger.job(of.task.job).map(|job| job.markers_from(of, from))
            };
            Ok(inbox.ask(page).await?.unwrap_or_default())
        });
        self.route(router, |inbox, _, GetStagedNames { root }| async move {
            let names = move |_: &Leader, state: &ShardState| {
                state.ledger.job(root.task.job).map(|job| job.names_staged_under(Some(root.number)))
            };
            Ok(inbox.ask_confirmed(names).await?.unwrap_or_default())
        });
        self.route(router, |inbox, _, call: GetArgumentPacks| async move {
            inbox.ask(move |_, state| argument_packs(state, &call)).await
        });
        self.route(router, |inbox, _, IsLive(attempt)| async move {
            inbox.ask_confirmed(move |_, state| state.ledger.is_live(attempt)).await
        });
        self.route(router, |inbox, _, gossip: Gossip| async move {
            inbox.call(|reply| LeaderCall::Gossip { gossip, reply }).await
        });
        self.route(router, |inbox, _, ClaimKeys { claims, .. }| async move {
            inbox.call(|reply| LeaderCall::ClaimKeys { claims, reply }).await
        });
        self.route(router, |inbox, _, call: GetProgress| async move {
            inbox.call(|reply| LeaderCall::GetProgress { call, reply }).await
        });
        let waiting = Arc::default();
        self.route(router, move |inbox, peer, CatalogWrite { command, .. }| {
            catalog::write(inbox, peer, command, Arc::clone(&waiting))
        });
        self.route(router, |inbox, peer, CatalogRead { query, .. }| {
            catalog::read(inbox, peer, query)
        });
        self.route(router, |inbox, _, call: Recompute| async move {
            inbox.call(|reply| LeaderCall::Recompute { call, reply }).await
        });
        self.route(router, |inbox, _, call| live_objects::page(inbox, call));
    }

    fn add_roster_routes(&self, router: &mut Router) {
        self.route(router, |inbox, peer, GetRoster { .. }| async move {
            let roster = inbox.ask_confirmed(|leader, state| leader.roster_view(state)).await?;
            Ok(if peer.role == Role::User { roster.redacted() } else { roster })
        });
        self.route(router, |inbox, _, GetMembers { digests, .. }| async move {
            inbox.ask_confirmed(move |leader, state| leader.changed_pages(state, &digests)).await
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
            let inbox = this.inbox_for(&peer, call.shard(this.context().leaders.shard_count()));
            let (answer, this) =
                (inbox.map(|inbox| handler(inbox, peer.clone(), call)), this.clone());
            async move {
                let (answer, _turn) = (answer?, this.context().limiter.take(&peer).await);
                answer.await
            }
        });
    }
}

async fn meters(inbox: Inbox, peer: Arc<Peer>) -> Result<Meters, NotLeader> {
    let mut credential_expiries = inbox.credential_expiries.lock().clone();
    credential_expiries.retain(|user, _| may_act_for(&peer, user));
    let meters = inbox.ask(move |leader, _| leader.meters_for(&peer)).await?;
    Ok(Meters { credential_expiries, ..meters })
}

fn first_outcomes(state: &ShardState, tasks: &[TaskId]) -> Vec<Outcome> {
    let mut taken_bytes = 0;
    let fits = |outcome: &&Outcome| {
        let has_room = taken_bytes < OUTCOMES_BYTES;
        taken_bytes += outcome.size_bytes();
        has_room
    };
    tasks.iter().map_while(|&task| state.ledger.outcome(task)).take_while(fits).cloned().collect()
}

fn argument_packs(state: &ShardState, call: &GetArgumentPacks) -> ArgumentPacks {
    /// A page ends with the child that takes it past this many children and objects.
    const PAGE_LEN: usize = 8192;
    let (mut page, mut len) = (ArgumentPacks::default(), 0);
    let children = state.ledger.task(call.task).map_or(&[][..], |task| task.children());
    for (index, &child) in children.iter().enumerate().skip(call.from as usize) {
        if len >= PAGE_LEN {
            return ArgumentPacks { next: Some(index as u32), ..page };
        }
        len += 1;
        for object in state.ledger.task(child).into_iter().flat_map(|it| it.spec.objects()) {
            len += 1;
            if let Home::Pack { pack, .. } = object.home {
                page.packs.insert(pack);
            }
        }
    }
    page
}
