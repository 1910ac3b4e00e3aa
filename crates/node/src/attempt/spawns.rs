//! Prepares an attempt's children and queues them for the ledger, without making the attempt wait.
//!
//! A child may be sent only once its arguments are durable. It should name an earlier task that is
//! equivalent, or else say which nodes hold its inputs. Each can take a round trip or several. So a
//! parent is given its child's id at once, and all the children that it spawns during one such wait
//! form the next batch. A wide parent has a few such batches under way at once.
//!
//! Storing can take minutes, as when disks are full. Children that hold their parent up are then reserved
//! (`ledger/reservations.rs`), and those that need nothing stored go past the others.

use std::{
    collections::{HashSet, VecDeque},
    mem,
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, TryStreamExt, future::join_all, stream};
use kiln_net::express::{PASS_BYTES, Pass};
use kiln_protocol::events::Spawn;
use kiln_store::{Durability, HoldDate, Scratch, StoreError};
use kiln_types::{HoldEpoch, Object, Receipt, Spec, Stopped, TaskId, WriterId};
use kiln_worker::Attempt;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

use super::{
    MAX_RENEWALS,
    context::NodeContext,
    recovery::with_recovery,
    store_errors::{classify, unstorable},
    waiting_writes::yield_while_writes_wait,
};
use crate::{
    hints::{Forecaster, last_node, locate},
    observation::Observer,
};

/// A parent's spawn waits once this many of its children are queued here.
const MAX_WAITING: usize = 256;
/// It also waits once their specs take this much, because they all enter the worker's outbox at
/// once, in front of other jobs' events.
const MAX_WAITING_BYTES: usize = 1 << 20;
/// The most batches that are in flight at once. Another starts only while those in flight together
/// weigh less than one full batch.
const MAX_BATCHES: usize = 4;
/// What each child takes of its parent's pass. A parent of more children than a small job has uses that up.
const CHILD_BYTES: u64 = PASS_BYTES / 32;
/// Children that have held their parent up for this long are reserved. Most are sent well before, with one event.
const RESERVE_AFTER: Duration = Duration::from_millis(100);

pub(crate) struct Spawns {
    node: Arc<NodeContext>,
    attempt: Arc<Attempt>,
    pass: Pass,
    scratch: Scratch,
    /// Holds the inline blobs that do not fit in a child's arguments. Batches depend on timing, so
    /// writing these to the attempt's own scratch would keep a recomputation from producing the
    /// same packs.
    spilled: OnceLock<Scratch>,
    pub(crate) observer: Observer,
    pub(super) forecaster: Forecaster,
    sent_count: AtomicU64,
    queue: Mutex<SpawnQueue>,
    changed: Notify,
}

type ChildBatch = Vec<(TaskId, Spec)>;
type StoredBatch = (ChildBatch, Vec<Receipt>, HoldDate);

/// The children that have not been sent yet. They are sent or reserved in order, since one may have been
/// given an earlier one to join.
#[derive(Default)]
struct SpawnQueue {
    waiting: ChildBatch,
    waiting_bytes: usize,
    /// The size of each batch that is under way, oldest first.
    batches_bytes: VecDeque<usize>,
    is_sending: bool,
    /// Set while the parent waits for all its children to be sent, so the next batch cannot grow.
    is_awaited: bool,
    /// A recomputation's children wait until it has written as much as the original had when it sent
    /// them. That was at most two queues later.
    is_recomputation: bool,
    /// Whether a batch has taken longer than [`RESERVE_AFTER`] to store, and is still being stored.
    is_stalled: bool,
    /// Whether a child has been queued since the last were taken past that batch.
    has_newcomers: bool,
}

impl SpawnQueue {
    fn has_room(&self) -> bool {
        let times = if self.is_recomputation { 3 } else { 1 };
        self.waiting.len() < times * MAX_WAITING && self.waiting_bytes < times * MAX_WAITING_BYTES
    }

    /// Queues a child. Returns true if no task is sending yet, so the caller must start one.
    fn push(&mut self, child: TaskId, spec: Spec) -> bool {
        self.waiting_bytes += spec.size_bytes();
        self.waiting.push((child, spec));
        (self.is_awaited, self.has_newcomers) = (false, true);
        !mem::replace(&mut self.is_sending, true)
    }

    /// Whether to start the next batch. A batch that could still grow waits until no other is under
    /// way.
    fn is_due(&self) -> bool {
        let is_complete = !self.has_room() || self.is_awaited && !self.waiting.is_empty();
        let sending_bytes: usize = self.batches_bytes.iter().sum();
        self.batches_bytes.is_empty() || is_complete && sending_bytes < MAX_WAITING_BYTES
    }

    /// The arguments of the children that are in no batch yet.
    fn unsealed_objects(&self) -> Vec<Object> {
        self.waiting.iter().flat_map(|(_, spec)| spec.objects()).cloned().collect()
    }

    /// Takes all the waiting children as a batch. If there are none, it marks the sending as
    /// finished.
    fn next_batch(&mut self) -> Option<ChildBatch> {
        self.is_sending = !self.waiting.is_empty();
        self.is_sending.then(|| {
            self.batches_bytes.push_back(mem::take(&mut self.waiting_bytes));
            mem::take(&mut self.waiting)
        })
    }
}

impl Spawns {
    pub(crate) fn new(
        node: Arc<NodeContext>,
        attempt: Arc<Attempt>,
        pass: Pass,
        scratch: Scratch,
    ) -> Arc<Self> {
        let observer = Observer::new(node.observations.clone(), attempt.clone());
        let is_recomputation = attempt.recomputes().is_some();
        Arc::new(Self {
            node,
            attempt,
            pass,
            scratch,
            spilled: OnceLock::new(),
            observer,
            forecaster: Forecaster::default(),
            sent_count: AtomicU64::new(0),
            queue: Mutex::new(SpawnQueue { is_recomputation, ..SpawnQueue::default() }),
            changed: Notify::new(),
        })
    }

    /// Queues a child for [`Self::send_batches`], and returns its id without waiting for that.
    pub(crate) async fn spawn(self: &Arc<Self>, spec: Spec) -> Result<TaskId, Stopped> {
        let room = async {
            if !self.queue.lock().has_room() {
                self.changed.notify_waiters();
                self.until(SpawnQueue::has_room).await;
            }
        };
        self.without_slot(room).await?;
        self.attempt.await_room_to_spawn().await?;
        self.pass.charge(CHILD_BYTES);
        let child = self.attempt.name_child(&spec);
        self.forecaster.preview(&self.node.modules.sandbox, child, &spec);
        let (is_first, is_stalled) = {
            let mut queue = self.queue.lock();
            (queue.push(child, spec), queue.is_stalled)
        };
        if is_stalled {
            self.changed.notify_waiters();
        }
        if is_first {
            // Most children can be sent without waiting, so poll once here before involving another
            // thread.
            let mut sending = Box::pin(self.clone().send_all());
            if sending.as_mut().now_or_never().is_none() {
                self.pass.spawn(sending);
            }
        }
        Ok(child)
    }

    async fn send_all(self: Arc<Self>) {
        if let Ok(Err(error)) = self.attempt.unless_stopped(self.send_batches()).await {
            match classify(&self.attempt, error) {
                Ok(it) => self.attempt.finish(unstorable("a child's arguments", it).into()),
                Err(Stopped) => self.attempt.give_up(),
            }
        }
    }

    /// Makes each batch's arguments durable, looks it up, and hands its children to [`Attempt::spawn`].
    async fn send_batches(&self) -> Result<(), StoreError> {
        let batches = stream::unfold((), |()| async {
            self.until(SpawnQueue::is_due).await;
            Some((self.change(SpawnQueue::next_batch)?, ()))
        });
        let stored = batches.then(|batch| self.store_or_stall(batch));
        let looked_up = stored.map_ok(|(batch, receipts, date)| {
            self.look_up(batch, receipts).map(move |spawns| Ok((spawns, date)))
        });
        let mut batches = looked_up.try_buffered(MAX_BATCHES).boxed();
        while let Some((spawns, date)) = batches.try_next().await? {
            self.hand_over(spawns, date).await?;
            self.change(|queue| queue.batches_bytes.pop_front());
        }
        Ok(())
    }

    async fn hand_over(&self, spawns: Vec<Spawn>, date: HoldDate) -> Result<(), StoreError> {
        let held = self.renew_holds(&spawns, date).await?;
        for spawn in spawns {
            let child = spawn.child;
            let new_cuts = self.scratch.take_new_cuts();
            if self.attempt.spawn(Spawn { held, new_cuts, ..spawn }).is_ok() {
                self.node.trace.spawned(&self.attempt, child);
            }
        }
        Ok(())
    }

    /// Whether anything that this attempt has written must be stored before the child can be sent.
    fn needs_storing(&self, spec: &Spec) -> bool {
        spec.args.has_excess_inline_blobs()
            || spec.objects().any(|it| self.scratch.needs_persisting(it, Durability::Arguments))
    }

    /// Stores a batch's arguments. If that stalls, the children that need nothing stored are sent meanwhile,
    /// and those of this batch are left out of what it returns.
    async fn store_or_stall(&self, batch: ChildBatch) -> Result<StoredBatch, StoreError> {
        let is_light = |(_, spec): &&(TaskId, Spec)| !self.needs_storing(spec);
        if self.attempt.recomputes().is_some() || batch.iter().all(|it| is_light(&it)) {
            return self.store_arguments(batch).await;
        }
        let light = Vec::from_iter(batch.iter().filter(is_light).cloned());
        let mut storing = pin!(self.store_arguments(batch));
        if let Ok(stored) = timeout(RESERVE_AFTER, &mut storing).await {
            return stored;
        }
        let gone_ahead = HashSet::<_>::from_iter(light.iter().map(|it| it.0));
        self.change(|queue| queue.is_stalled = true);
        let storing = storing.inspect(|_| self.change(|queue| queue.is_stalled = false));
        let (mut stored, ()) = tokio::try_join!(storing, Box::pin(self.send_past_stall(light)))?;
        stored.0.retain(|it| !gone_ahead.contains(&it.0));
        Ok(stored)
    }

    /// Until the stall is over, sends `light` and all other children that need nothing stored.
    async fn send_past_stall(&self, mut light: ChildBatch) -> Result<(), StoreError> {
        loop {
            self.change(|queue| {
                let taken = queue.waiting.extract_if(.., |it| !self.needs_storing(&it.1));
                light.extend(taken.inspect(|it| queue.waiting_bytes -= it.1.size_bytes()));
                queue.has_newcomers = false;
            });
            if !light.is_empty() {
                self.attempt.reserve_children();
                self.changed.notify_waiters();
                let (batch, receipts, date) = self.store_arguments(mem::take(&mut light)).await?;
                self.hand_over(self.look_up(batch, receipts).await, date).await?;
            }
            self.until(|queue| queue.has_newcomers || !queue.is_stalled).await;
            if !self.queue.lock().is_stalled {
                return Ok(());
            }
        }
    }

    async fn store_arguments(&self, mut batch: ChildBatch) -> Result<StoredBatch, StoreError> {
        let date = self.node.store.date_holds().await;
        let mut receipts = self.spill(&mut batch).await?;
        let objects: Vec<_> = batch.iter().flat_map(|(_, spec)| spec.objects()).cloned().collect();
        let original = self.attempt.recomputes();
        if original.is_some() {
            // If the guest must wait first, it has not done as the original did.
            tokio::select! {
                () = self.scratch.await_cut(&objects) => {}
                () = self.until(|queue| queue.is_awaited || !queue.has_room()) => {}
            }
        }
        let persist = || self.scratch.persist(&objects, Durability::Arguments);
        let (stored, more) = with_recovery(&self.node.store, &self.attempt, persist).await?;
        if let Some(original) = original {
            // This may wait for silent holders. Whatever fails is tried again with the result.
            let (scratch, writer) = (self.scratch.clone(), original.writer);
            self.node.bulk.spawn(async move { scratch.restore_so_far(writer).await });
        }
        receipts.extend(more);
        let targets = batch.iter_mut().flat_map(|(_, spec)| spec.objects_mut());
        targets.zip(stored).for_each(|(target, object)| *target = object);
        Ok((batch, receipts, date))
    }

    /// Holds a batch's objects again if much time has passed since `date`, as after a wait for disk
    /// space. Returns the epoch of the holds, unless the job keeps all those objects already.
    async fn renew_holds(
        &self,
        spawns: &[Spawn],
        mut date: HoldDate,
    ) -> Result<Option<HoldEpoch>, StoreError> {
        if spawns.iter().all(|it| it.receipts.is_empty()) && !self.scratch.has_found_any() {
            return Ok(None);
        }
        for _ in 0..MAX_RENEWALS {
            if self.node.store.is_fresh(date) {
                break;
            }
            date = self.node.store.date_holds().await;
            let objects = Vec::from_iter(spawns.iter().flat_map(|it| it.spec.objects()).cloned());
            for scratch in std::iter::once(&self.scratch).chain(self.spilled.get()) {
                Box::pin(scratch.persist(&objects, Durability::Arguments)).await?;
            }
        }
        Ok(Some(date.epoch))
    }

    async fn spill(&self, batch: &mut [(TaskId, Spec)]) -> Result<Vec<Receipt>, StoreError> {
        let blobs = Vec::from_iter(batch.iter_mut().flat_map(|it| it.1.args.excess_inline_blobs()));
        if blobs.is_empty() {
            return Ok(Vec::new());
        }
        let scratch = self.spilled.get_or_init(|| self.scratch.sibling());
        scratch.spill(blobs, Durability::Arguments).await
    }

    fn writers(&self) -> Vec<WriterId> {
        let scratches = std::iter::once(&self.scratch).chain(self.spilled.get());
        scratches.filter_map(Scratch::writer_id).collect()
    }

    /// Finds each child's equivalent earlier task, its hint, and the nodes that have its inputs.
    async fn look_up(&self, batch: ChildBatch, receipts: Vec<Receipt>) -> Vec<Spawn> {
        let ordinals = self.sent_count.fetch_add(batch.len() as u64, Relaxed)..;
        let (equivalents, forecasts) = tokio::join!(
            self.observer.find_equivalents(&batch),
            self.forecaster.forecasts(&self.node.profiles, &self.node.store, &self.attempt, &batch),
        );
        let findings = batch.into_iter().zip(equivalents.into_iter().zip(forecasts)).zip(ordinals);
        let spawns = findings.map(async |(((child, spec), (equivalent, forecast)), ordinal)| {
            let hint = forecast.hint;
            let near = match equivalent {
                Some(_) => Vec::from_iter(last_node(&spec, &hint)),
                None => locate(&self.node.store, &spec, &forecast, ordinal).await,
            };
            let (receipts, writers) = (receipts.clone(), self.writers());
            Spawn { near, hint, equivalent, receipts, writers, ..Spawn::of(child, spec.into()) }
        });
        join_all(Vec::from_iter(spawns)).await
    }

    /// Returns once every child so far is in the worker's outbox, or is reserved. Call this before waiting for a
    /// child, cancelling one or finishing. If the children cannot be sent, the attempt is stopped.
    ///
    /// A reserved child cannot start while its parent is away, so none is reserved until the parent `needs_to_go_on`.
    pub(crate) async fn sent(&self, needs_to_go_on: impl Future<Output = ()>) {
        self.change(|queue| queue.is_awaited = true);
        if self.attempt.recomputes().is_some() {
            return self.until(|queue| !queue.is_sending).await;
        }
        tokio::select! {
            biased;
            () = self.until(|queue| !queue.is_sending || !self.attempt.is_held_up_by_a_child()) => {}
            _ = needs_to_go_on.then(|()| timeout(RESERVE_AFTER, self.until(|it| it.is_stalled))) => {
                self.attempt.reserve_children();
            }
        }
        // A recomputation sends its children here, and must find its packs sealed at the same place.
        let objects = self.queue.lock().unsealed_objects();
        self.scratch.seal_arguments(&objects);
    }

    /// Whether any child has been sent or reserved. Call [`Self::sent`] first.
    pub(crate) fn has_sent_any(&self) -> bool {
        self.sent_count.load(Relaxed) > 0 || self.queue.lock().is_sending
    }

    /// Like [`Self::sent`], but gives up the guest's slot while it waits.
    pub(crate) async fn await_sent(
        &self,
        needs_to_go_on: impl Future<Output = ()>,
    ) -> Result<(), Stopped> {
        self.without_slot(self.sent(needs_to_go_on)).await
    }

    async fn without_slot(&self, wait: impl Future<Output = ()>) -> Result<(), Stopped> {
        let wait = yield_while_writes_wait(&self.node.store, &self.attempt, true, wait);
        self.attempt.without_slot(wait).await
    }

    async fn until(&self, holds: impl Fn(&SpawnQueue) -> bool) {
        loop {
            let changed = self.changed.notified();
            if holds(&self.queue.lock()) {
                return;
            }
            changed.await;
        }
    }

    fn change<T>(&self, change: impl FnOnce(&mut SpawnQueue) -> T) -> T {
        let outcome = change(&mut self.queue.lock());
        self.changed.notify_waiters();
        outcome
    }
}

#[test]
fn children_with_heavy_arguments_fill_the_queue_long_before_their_number_would() {
    use kiln_types::{Entrypoint, Handle, Home, JobId, MAX_INLINE_BYTES, ObjectKind, Payload};

    let handle =
        Handle { kind: ObjectKind::Blob, len_bytes: MAX_INLINE_BYTES as u64, hash: [0; 32] };
    let tiny = Object { handle, home: Home::Inline(vec![0; MAX_INLINE_BYTES].into()) };
    let entrypoint = Entrypoint {
        name: String::new(),
        params: Vec::new(),
        caps: Default::default(),
        grants: Default::default(),
        options: Default::default(),
    };
    let spec =
        entrypoint.spec(handle.into(), Payload { objects: vec![tiny; 100], ..Payload::default() });
    let mut queue = SpawnQueue::default();
    for _ in 0..2 {
        while queue.has_room() {
            queue.push(JobId([0; 16]).root(), spec.clone());
        }
        assert_eq!(queue.is_due(), queue.batches_bytes.is_empty(), "one such batch at a time");
        assert_eq!(queue.next_batch().map(|batch| batch.len()), Some(3));
    }
}
