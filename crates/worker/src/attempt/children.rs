//! An attempt as a parent: it spawns other tasks, and cancels them.

use std::{collections::BTreeMap, pin::Pin, sync::atomic::Ordering::Relaxed, time::Duration};

use kiln_protocol::{
    NoLeader,
    events::{Action, Spawn},
    outcomes::{GetArgumentPacks, GetOutcomes, GetStagedNames, IsLive},
    watch::PhaseMarks,
};
use kiln_types::{Object, Outcome, PackId, Spec, Stopped, TaskId};
use tokio::time::timeout;

use super::Attempt;
use crate::{
    history::Command,
    slots::AwayReason,
    state::{Awaited, Unsent},
};

/// A spawn or a cancel that waits longer than this for the ledger gives up its slot.
const COMMAND_HOLDS_SLOT_FOR: Duration = Duration::from_millis(250);

/// For how long an attempt keeps its slot while it asks for an outcome again.
const RECALL_GRACE: Duration = Duration::from_millis(100);

impl Attempt {
    /// Names its next child. It must then give that to [`Self::spawn`], before any that it names later.
    pub fn name_child(&self, spec: &Spec) -> TaskId {
        let child = self.child_ids.lock().next(spec.hash());
        // If it has diverged, it is stopped, and the spawn will say so.
        let entrypoint = spec.entrypoint.clone();
        _ = self.command(Command::Spawn(child), |commands| Unsent::Spawn {
            child,
            entrypoint,
            commands,
        });
        child
    }

    /// Applies backpressure: waits while the job has too many events in the outbox. Call this
    /// before each spawn.
    ///
    /// The parent keeps its slot during a short wait, unless it is preempted. Otherwise one of its
    /// own long children could take the slot, and the parent could not spawn the rest, however many
    /// other nodes were idle.
    pub async fn await_room_to_spawn(&self) -> Result<(), Stopped> {
        let child_count = self.child_count.fetch_add(1, Relaxed);
        if self.has_room_in_outbox(child_count) {
            return self.check_live();
        }
        let room = || self.room_in_outbox(child_count);
        tokio::select! {
            biased;
            _ = timeout(COMMAND_HOLDS_SLOT_FOR, room()) => {}
            () = self.until_interrupted() => self.checkpoint().await?,
        }
        self.without_slot(room()).await?;
        self.check_live()
    }

    /// Queues a child for the ledger, which starts it or reattaches the parent to it.
    /// `OpenSession::send` in `worker/session/mod.rs` takes it from the outbox.
    pub fn spawn(&self, spawn: Spawn) -> Result<(), Stopped> {
        let mut spawn = Spawn { awake: self.awake(), ..spawn };
        let mut state = self.shared.state.lock();
        let at_wake = self.phases_at_wake().unwrap_or_default();
        spawn.phases = state.slots.phases(self.id).map(|total| PhaseMarks { at_wake, total });
        state.send_spawn(self.id, spawn);
        self.check_live()
    }

    /// Adds a task from the arguments to those that [`Self::wait`] reports.
    pub fn watch(&self, task: TaskId) {
        self.shared.state.lock().watch(self.id, task);
    }

    /// Whether it has named a child that it has neither reserved nor given to [`Self::spawn`]. All that it has
    /// done since waits behind that child.
    pub fn is_held_up_by_a_child(&self) -> bool {
        self.shared.state.lock().attempts.get(&self.id).is_some_and(|it| !it.unsent.is_empty())
    }

    /// Has the ledger [reserve](Action::Reserve) each such child. They may then be given to [`Self::spawn`]
    /// in any order.
    pub fn reserve_children(&self) {
        self.shared.state.lock().reserve_children(self.id);
    }

    /// Asks the leader again for the outcome of a task that has ended.
    pub async fn outcome(&self, task: TaskId) -> Result<Option<Outcome>, Stopped> {
        let call = GetOutcomes { job: task.job, tasks: vec![task] };
        // A parent may ask for thousands in a row, and would wait behind a sibling for each if it
        // gave up its slot at once.
        let mut call = std::pin::pin!(self.shared.leaders.call(&call));
        let outcomes =
            match self.unless_stopped(tokio::time::timeout(RECALL_GRACE, &mut call)).await? {
                Ok(outcomes) => outcomes,
                Err(_) => self.without_slot(call).await?,
            };
        Ok(outcomes.unwrap_or_default().pop())
    }

    /// For a job's root whose guest has returned, asks its leader which names its descendants have
    /// published. Children that have not ended yet will add none.
    pub async fn staged_names(&self) -> Result<BTreeMap<String, Object>, NoLeader> {
        // Its children may now be cancelled, and a replay must reach this point without hearing of that.
        self.send_last_markers();
        let has_open_children = self.with_state(|state| {
            let has_any = state
                .attempts
                .get(&self.id)
                .is_some_and(|it| it.open.values().any(|&it| it == Awaited::Child));
            if has_any {
                state.send_event(self.id, Action::Return);
            }
            has_any
        });
        // A later attempt's spawn may reattach it to a child that has published already.
        if has_open_children || self.id.number > 1 {
            self.until_outbox(|outbox| outbox.pending_attempts().all(|it| it != self.id)).await;
        }
        self.shared.leaders.call(&GetStagedNames { root: self.id }).await
    }

    /// Asks the leader which packs have the roots of the arguments of its task's children. The future
    /// does not keep the attempt from being dropped.
    pub fn argument_packs(&self) -> impl Future<Output = Result<Vec<PackId>, NoLeader>> + use<> {
        let (leaders, task) = (self.shared.leaders.clone(), self.original_task());
        async move {
            let (mut packs, mut next) = (Vec::new(), Some(0));
            while let Some(from) = next {
                let page = leaders.call(&GetArgumentPacks { task, from }).await?;
                packs.extend(page.packs);
                next = page.next;
            }
            Ok(packs)
        }
    }

    /// Returns a function that asks the leader whether this attempt is live, and that does not keep
    /// the attempt from being dropped. It gives false if no leader answers.
    pub fn liveness_check(
        &self,
    ) -> impl Fn() -> Pin<Box<dyn Future<Output = bool> + Send>> + use<> {
        let (shared, id) = (self.shared.clone(), self.id);
        move || {
            let leaders = shared.leaders.clone();
            Box::pin(async move { leaders.call(&IsLive(id)).await.unwrap_or(false) })
        }
    }

    /// Cancels a child, and returns once that is acknowledged.
    pub async fn cancel(&self, child: TaskId) -> Result<(), Stopped> {
        self.begin_cancel(child)?;
        self.await_cancels(&[child]).await
    }

    /// Queues the cancel of a child. Each child that it has named must have been reserved, or given to
    /// [`Self::spawn`].
    pub fn begin_cancel(&self, child: TaskId) -> Result<(), Stopped> {
        let event = |commands| Unsent::Event(Action::Cancel { child, commands });
        self.command(Command::Cancel(child), event).map(drop)
    }

    /// Returns once the cancels of these children are acknowledged.
    pub async fn await_cancels(&self, children: &[TaskId]) -> Result<(), Stopped> {
        let is_pending = || {
            let mut state = self.shared.state.lock();
            let cancelling = &state.outbox(self.shard).cancelling;
            children.iter().rev().any(|&child| cancelling.contains_key(&(self.id, child)))
        };
        let acknowledged = || self.signal.until(|| (!is_pending()).then_some(()));
        // If it gave up its slot at once, a child that it is about to cancel would take that, and it would wait
        // to get it back for each of its cancels.
        tokio::select! {
            biased;
            _ = timeout(COMMAND_HOLDS_SLOT_FOR, acknowledged()) => {}
            () = self.until_interrupted() => {}
        }
        if is_pending() {
            self.release_slot(AwayReason::Waiting);
            acknowledged().await;
        }
        self.checkpoint().await
    }
}
