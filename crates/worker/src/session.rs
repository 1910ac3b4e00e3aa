//! The node's end of its session with one shard's leader.

use std::{pin::pin, sync::Arc, time::Duration};

use kiln_net::{NetError, Receiver, Sender};
use kiln_protocol::{
    Leader,
    session::{Hello, Load, Order, RENEW_EVERY, Request, SUSPECT_AFTER, Session},
};
use kiln_types::ShardId;
use tokio::time::{Instant, sleep, timeout};

use crate::{Attempt, Runner, Shared};

/// Acts wait in the link once this much is unsent.
const MAX_BACKLOG_BYTES: usize = 8 << 20;
/// A node that hears nothing falls silent after this many renewals. If it went on until it gave the
/// session up, its leader would start to wait for it only then, and replace its attempts late.
const MAX_UNANSWERED_RENEWALS: u32 = 2;
/// A leader pays more for a frame than for an act in it. So a node may send a few frames as fast as
/// it likes, but in the long run only one in each `FRAME_GAP`.
const FRAME_GAP: Duration = Duration::from_micros(300);
const FRAME_BURST: u32 = 6;

/// Keeps a session open with whoever leads `shard`, for ever.
pub(crate) async fn keep(shared: Arc<Shared>, shard: ShardId, runner: Arc<dyn Runner>) {
    let mut known = shared.leaders.watch(shard);
    loop {
        let leader = *known.borrow_and_update();
        if let Some(leader) = leader {
            let session = async { Open::new(&shared, shard, leader).await?.run(&*runner).await };
            tokio::select! {
                biased;
                _ = known.changed() => continue,
                Err::<(), _>(error) = session => tracing::debug!(%shard, %error, "session ended"),
            }
        }
        shared.leaders.pause_for_news(&mut known).await;
    }
}

struct Open<'a> {
    shared: &'a Arc<Shared>,
    shard: ShardId,
    requests: Sender<Vec<Request>>,
    orders: Receiver<Vec<Order>>,
    /// Orders that came with the welcome.
    first_orders: Vec<Order>,
    unsent: Vec<Request>,
    starts_seen: u64,
    starts_at_renewal: u64,
    has_backlog: bool,
    /// Whether the leader may believe that a parent computes here.
    had_computing: bool,
    reported: Option<Load>,
    /// When the frames so far would all have been sent, at one in each [`FRAME_GAP`].
    frames_end: Instant,
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.requests.abort();
    }
}

impl<'a> Open<'a> {
    async fn new(
        shared: &'a Arc<Shared>,
        shard: ShardId,
        leader: Leader,
    ) -> Result<Self, NetError> {
        let opening = shared.leaders.network().open::<Session>(leader.address);
        let (requests, orders) =
            timeout(SUSPECT_AFTER, opening).await.or(Err(NetError::Silent))??;
        let (first_orders, unsent) = (Vec::new(), Vec::new());
        let mut open = Self {
            shared,
            shard,
            requests,
            orders,
            first_orders,
            unsent,
            starts_seen: 0,
            starts_at_renewal: 0,
            has_backlog: false,
            had_computing: true,
            reported: None,
            frames_end: Instant::now(),
        };

        let attempts = shared.board.lock().attempts_in(shard);
        let shard_count = shared.leaders.shard_count();
        let hello = Hello { shard, shard_count, info: shared.config.info.clone(), attempts };
        open.requests.send(&vec![Request::Hello(Box::new(hello))])?;
        let answer = timeout(SUSPECT_AFTER, open.orders.recv()).await.or(Err(NetError::Silent))?;
        open.first_orders = answer.unwrap_or_default();
        match open.first_orders.first() {
            Some(&Order::Welcome { term }) if term >= leader.term => Ok(open),
            _ => Err(NetError::Closed),
        }
    }

    async fn run(mut self, runner: &dyn Runner) -> Result<(), NetError> {
        let news = self.shared.board.lock().link(self.shard).news.clone();
        let first_orders = std::mem::take(&mut self.first_orders);
        self.obey(first_orders, runner);
        let mut renewal = pin!(sleep(Duration::ZERO));
        let (mut heard, mut unanswered) = (Instant::now(), 0);
        loop {
            let mut may_speak = unanswered < MAX_UNANSWERED_RENEWALS;
            let is_resting = self.is_resting();
            tokio::select! {
                biased;
                () = &mut renewal => {
                    if heard.elapsed() > SUSPECT_AFTER {
                        return Err(NetError::Silent);
                    }
                    renewal.as_mut().reset(self.renew());
                    unanswered += 1;
                }
                orders = self.orders.recv() => {
                    (heard, unanswered, may_speak) = (Instant::now(), 0, true);
                    self.obey(orders.ok_or(NetError::Closed)?, runner);
                }
                () = news.notified(), if !is_resting => {}
                () = sleep(FRAME_GAP), if is_resting => {}
            }
            if may_speak && self.is_resting() {
                news.notify_one();
            } else if may_speak {
                self.send()?;
            }
        }
    }

    fn is_resting(&self) -> bool {
        self.frames_end > Instant::now() + FRAME_GAP * FRAME_BURST
    }

    /// Asks for a grant, and says when to ask again. All a node's sessions renew on one beat, so
    /// that it wakes once for them.
    fn renew(&mut self) -> Instant {
        self.unsent.push(Request::Renew { sent: self.shared.config.clock.now() });
        let mut board = self.shared.board.lock();
        let computing = board.computing_parents(self.shard);
        if std::mem::replace(&mut self.had_computing, !computing.is_empty()) || self.had_computing {
            self.unsent.push(Request::Computing(computing));
        }
        let is_eager = self.has_backlog || self.starts_seen > self.starts_at_renewal;
        self.starts_at_renewal = self.starts_seen;
        board.link(self.shard).is_eager = is_eager;
        let beats = if is_eager || board.has_attempts_in(self.shard) { 1 } else { 2 };
        self.shared.next_beat(RENEW_EVERY * beats)
    }

    fn obey(&mut self, orders: Vec<Order>, runner: &dyn Runner) {
        let (shared, shard) = (self.shared, self.shard);
        let mut admitted = Vec::new();
        let mut board = shared.board.lock();
        for order in orders {
            match order {
                Order::Welcome { .. } => board.link(shard).rewind(),
                Order::Grant { sent } => shared.lease(shard).renew(sent),
                Order::Start(start) => {
                    self.starts_seen += 1;
                    board.link(shard).is_eager = true;
                    let signal = board.admit(&start);
                    admitted.push(Attempt::new(shared.clone(), shard, start, signal));
                }
                Order::Stop(attempt) => board.stop(attempt),
                Order::Confirm(number) => self.unsent.push(Request::Confirmed(number)),
                Order::Applied(through) => {
                    if let Some(took) = board.link(shard).on_applied(through) {
                        board.slots.pace.round_trip.record(took);
                    }
                    board.evict();
                }
                Order::AppliedEarlier(through) => _ = board.link(shard).on_applied(through),
                Order::Ended(task, outcome) => board.on_ended(shard, task, &outcome),
                Order::Cancelled(child) => board.on_cancelled(shard, child),
                Order::Standing(job, standing) => board.slots.set_standing(job, standing),
                Order::Backlog(has_backlog) => {
                    self.has_backlog = has_backlog;
                    board.link(shard).is_eager |= has_backlog;
                }
                Order::Revoked(news) => shared.revoked.send_modify(|all| all.extend(news)),
                Order::Partners(partners) => drop(shared.partners.send_replace(partners)),
                Order::Draining(draining) => _ = shared.draining.send_replace(draining),
            }
        }
        drop(board);
        if !admitted.is_empty() {
            shared.busy.notify_one();
        }
        admitted.into_iter().for_each(|attempt| runner.run(attempt));
    }

    fn send(&mut self) -> Result<(), NetError> {
        loop {
            let has_room = self.requests.backlog_bytes() < MAX_BACKLOG_BYTES;
            let mut board = self.shared.board.lock();
            let load = board.slots.load(self.starts_seen);
            let link = board.link(self.shard);
            self.unsent.extend(has_room.then(|| link.next_request()).flatten());
            let is_news = self.reported.is_none_or(|reported| reported.misleads(&load));
            let may_report = is_news && link.wants_load(load.free) || !self.unsent.is_empty();
            if may_report && self.reported.replace(load) != Some(load) {
                link.was_offered_slot = load.free > 0;
                self.unsent.push(Request::Load(load));
            }
            drop(board);
            if self.unsent.is_empty() {
                return Ok(());
            }
            self.requests.send(&std::mem::take(&mut self.unsent))?;
            self.frames_end = self.frames_end.max(Instant::now()) + FRAME_GAP;
        }
    }
}
