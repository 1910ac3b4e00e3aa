//! The node's end of its session with one shard's leader.

use std::sync::Arc;

use kiln_net::{NetError, Receiver, Sender};
use kiln_protocol::{
    Leader,
    session::{Hello, Load, Order, RENEW_EVERY, Request, SUSPECT_AFTER, Session},
};
use kiln_types::ShardId;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use crate::{Attempt, Runner, Shared};

/// Acts wait in the link once this much is unsent.
const MAX_BACKLOG_BYTES: usize = 8 << 20;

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
    reported: Option<Load>,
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
            reported: None,
        };

        let attempts = shared.board.lock().attempts_in(shard);
        let hello = Hello { shard, info: shared.config.info.clone(), attempts };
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
        let mut renewals = interval(RENEW_EVERY);
        renewals.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut heard = Instant::now();
        loop {
            tokio::select! {
                biased;
                _ = renewals.tick() => {
                    if heard.elapsed() > SUSPECT_AFTER {
                        return Err(NetError::Silent);
                    }
                    self.unsent.push(Request::Renew { sent: self.shared.config.clock.now() });
                }
                orders = self.orders.recv() => {
                    heard = Instant::now();
                    self.obey(orders.ok_or(NetError::Closed)?, runner);
                }
                () = news.notified() => {}
            }
            self.send()?;
        }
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
                    let signal = board.admit(start.attempt, start.standing);
                    admitted.push(Attempt::new(shared.clone(), shard, start, signal));
                }
                Order::Stop(attempt) => board.stop(attempt),
                Order::Confirm(number) => self.unsent.push(Request::Confirmed(number)),
                Order::Applied(through) => {
                    board.link(shard).on_applied(through);
                    board.evict();
                }
                Order::Ended(task, outcome) => board.on_ended(shard, task, &outcome),
                Order::Cancelled(child) => board.on_cancelled(shard, child),
                Order::Standing(job, standing) => board.slots.set_standing(job, standing),
                Order::Partners(partners) => drop(shared.partners.send_replace(partners)),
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
            let next = has_room.then(|| board.link(self.shard).next_request()).flatten();
            drop(board);
            if self.reported.replace(load) != Some(load) {
                self.unsent.push(Request::Load(load));
            }
            self.unsent.extend(next);
            if self.unsent.is_empty() {
                return Ok(());
            }
            self.requests.send(&std::mem::take(&mut self.unsent))?;
        }
    }
}
