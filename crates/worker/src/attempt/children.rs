//! An attempt as a parent: it spawns other tasks, waits for them and cancels them.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kiln_ledger::{Action, Near, Spawn};
use kiln_types::{Outcome, Receipt, Spec, SpecHash, Stopped, TaskId};
use tokio::time::{Instant, timeout};

use super::Attempt;
use crate::{board::Board, slots::Absence};

/// A parent that polls for its children, and never waits, would keep them from the only slot. So
/// for each `POLLING_TURN` of slot time, one of its polls becomes a wait of `POLLING_REST`.
const POLLING_TURN: Duration = Duration::from_millis(250);
const POLLING_REST: Duration = Duration::from_millis(25);
/// A spawn that waits longer than this for the ledger gives up its slot.
const SPAWN_HOLDS_SLOT_FOR: Duration = Duration::from_millis(250);

impl Attempt {
    /// The id of the next child with this spec. Waits only if the ledger is behind with its job.
    pub async fn name_child(&self, spec: &Spec) -> Result<TaskId, Stopped> {
        self.await_room_in_link().await?;
        self.check_live().map(|()| self.next_child(spec.hash()))
    }

    /// Starts a child that has been named, or reattaches to it.
    pub fn spawn(
        &self,
        child: TaskId,
        spec: Spec,
        near: Vec<Near>,
        receipts: Vec<Receipt>,
    ) -> Result<(), Stopped> {
        let spawn = Spawn { child, spec: Arc::new(spec), near, receipts, awake: self.awake() };
        let mut board = self.shared.board.lock();
        board.expect(self.id, child, true);
        board.act(self.id, Action::Spawn(spawn));
        self.check_live()
    }

    /// Adds a task from the arguments to those that [`Self::wait`] reports.
    pub fn watch(&self, task: TaskId) {
        let mut board = self.shared.board.lock();
        board.expect(self.id, task, false);
        board.link(self.shard).watch(task);
    }

    /// The spawned and watched tasks that have ended since the last call: at least one, unless
    /// `limit` passes.
    pub async fn wait(&self, limit: Option<Duration>) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        let limit = if limit == Some(Duration::ZERO) { Some(self.rest_due()) } else { limit };
        let has_news =
            |board: &Board| board.attempts.get(&self.id).is_none_or(|it| !it.ended.is_empty());
        if limit != Some(Duration::ZERO) && !has_news(&self.shared.board.lock()) {
            let awaits_none = |board: &Board| {
                board
                    .attempts
                    .get(&self.id)
                    .is_some_and(|it| it.open.is_empty() && it.ended.is_empty())
            };
            if let Some(limit) = limit.filter(|_| awaits_none(&self.shared.board.lock())) {
                return self.idle(limit).await.map(|()| Vec::new());
            }
            self.leave(Absence::Long);
            let news = self.signal.until(|| {
                let mut board = self.shared.board.lock();
                if !has_news(&board) {
                    board.begin_waiting(self.id, limit.is_some());
                }
                has_news(&board).then_some(())
            });
            let news = async {
                news.await;
                *self.woke.lock() = Some(Instant::now());
            };
            match limit {
                Some(limit) => _ = timeout(limit, news).await,
                None => news.await,
            }
            self.shared.board.lock().stop_waiting(self.id);
            self.checkpoint().await?;
        }
        let mut board = self.shared.board.lock();
        Ok(std::mem::take(&mut board.attempts.get_mut(&self.id).ok_or(Stopped)?.ended))
    }

    /// Cancels a child, and returns once that is acknowledged.
    pub async fn cancel(&self, child: TaskId) -> Result<(), Stopped> {
        self.with_board(|board| {
            if board.attempts.contains_key(&self.id) {
                board.link(self.shard).cancelling.insert(child, self.id);
                board.act(self.id, Action::Cancel(child));
            }
        });
        self.leave(Absence::Long);
        let is_pending =
            || self.shared.board.lock().link(self.shard).cancelling.get(&child) == Some(&self.id);
        self.signal.until(|| (!is_pending()).then_some(())).await;
        self.checkpoint().await
    }

    /// Waits for a timer alone. Such a guest cannot be evicted, so only so many may give their slots
    /// up. The rest keep theirs, which keeps more from coming, and can be preempted.
    async fn idle(&self, limit: Duration) -> Result<(), Stopped> {
        let slot_time = self.slot_time();
        let rest = async {
            let _room = tokio::select! {
                biased;
                room = self.shared.room_to_idle.acquire() => room,
                _ = self.sleep(Duration::MAX) => return,
            };
            self.leave(Absence::Long);
            self.stopped().await;
        };
        _ = timeout(limit, rest).await;
        self.checkpoint().await?;
        *self.tenure.lock() = self.shared.board.lock().slots.tenure(self.id);
        let held = self.slot_time().saturating_sub(slot_time);
        *self.excused.lock() += held;
        Ok(())
    }

    fn rest_due(&self) -> Duration {
        let (slot_time, mut rested_at) = (self.slot_time(), self.rested_at.lock());
        if slot_time < *rested_at + POLLING_TURN {
            return Duration::ZERO;
        }
        *rested_at = slot_time;
        POLLING_REST
    }

    fn next_child(&self, spec: SpecHash) -> TaskId {
        let mut occurrences = self.occurrences.lock();
        let occurrence = occurrences.entry(spec).or_default();
        loop {
            let child = self.id.task.child(spec, *occurrence);
            *occurrence += 1;
            if !self.disowned.contains(&child) {
                return child;
            }
        }
    }

    /// A short wait keeps the slot, unless it is preempted. If its own long children took the slot,
    /// the parent could not spawn the rest however many other nodes stood idle.
    async fn await_room_in_link(&self) -> Result<(), Stopped> {
        let (job, child_count) = (self.id.task.job, self.child_count.fetch_add(1, Relaxed));
        let has_room = || self.shared.board.lock().link(self.shard).has_room(job, child_count);
        if has_room() {
            return Ok(());
        }
        let drained = self.shared.board.lock().link(self.shard).drained.clone();
        let room = async || {
            loop {
                let drained = drained.notified();
                if has_room() {
                    return;
                }
                drained.await;
            }
        };
        tokio::select! {
            biased;
            _ = timeout(SPAWN_HOLDS_SLOT_FOR, room()) => {}
            () = self.disturbed() => self.checkpoint().await?,
        }
        self.without_slot(room()).await
    }
}
