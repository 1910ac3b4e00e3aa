//! The node's end of its session with one shard's leader.
//!
//! A session has two connections. This file serves the main one, which carries starts and outcomes
//! to the node, and attempt events and load reports to the leader. Renewals and stops travel on the
//! `control` connection, so that they never queue behind those.

mod control;
mod places;
mod rest;
mod route;
mod silence;

use std::{pin::Pin, sync::Arc, time::Duration};

use kiln_net::{Arrivals, NetError, Precedence, Receiver, Sender};
use kiln_protocol::{
    LeaderRef,
    control::{ControlOrder, ControlRequest, Frames},
    session::{
        HealthCheck, Hello, LoadReport, NodeLoad, NodeRequest, Order, RENEW_EVERY, SUSPECT_AFTER,
        Start, Suspicion,
    },
};
use kiln_types::ShardId;
use tokio::time::{Instant, Sleep, sleep, timeout};

use self::{
    control::ControlChannel,
    route::{Connections, Route},
    silence::{Silence, Turn},
};
use crate::{
    Attempt, Runner, WorkerShared,
    state::{RETRY_LOCK_AFTER, ShardOutbox, StateGuard},
};

/// Events stay in the outbox while the connection has this much unsent.
const MAX_BACKLOG_BYTES: usize = 8 << 20;
/// A renewal costs its leader about 50 µs. With more nodes than this, busy ones renew as seldom as
/// idle ones, which leaves less slack in their permits.
const LARGE_ROSTER: u32 = 2_000;
/// A frame costs a leader more than an event in it does. So frames are rate limited to one in each
/// `FRAME_GAP`, with bursts of up to `FRAME_BURST`.
const FRAME_GAP: Duration = Duration::from_micros(300);
const FRAME_BURST: u32 = 6;
/// A grant that takes longer than this may be held up by a relay. It is a few of the leader's ticks, and
/// leaves time to move to another before the leader would give up.
const GRANT_IS_LATE_AFTER: Duration = Duration::from_millis(400);

/// Keeps a session open with whoever leads `shard`, for ever.
pub(crate) async fn maintain(shared: Arc<WorkerShared>, shard: ShardId, runner: Arc<dyn Runner>) {
    let (mut known, mut route) = (shared.leaders.watch(shard), Route::default());
    // The term that has ended, and the connections that its leader has left open.
    let mut lapsed: Option<(u64, Connections)> = None;
    loop {
        let leader = *known.borrow_and_update();
        if let Some(leader) = leader.filter(|it| lapsed.as_ref().is_none_or(|old| old.0 < it.term))
        {
            let kept = lapsed.take().map(|(_, it)| it).filter(|it| it.to == leader.address);
            let is_relayed =
                kept.as_ref().map_or(shared.leaders.relays_in_use().is_some(), |it| it.is_relayed);
            let ended = tokio::select! {
                biased;
                _ = known.changed() => None,
                () = shared.leaders.until_outdated(leader.address, is_relayed) => None,
                ended = serve(&shared, shard, leader, &mut route, kept, &runner) => Some(ended),
            };
            withdraw_places(&shared, shard).await;
            match ended {
                None => continue,
                Some(Ok(left_open)) => lapsed = Some(left_open),
                Some(Err(error)) => tracing::debug!(%shard, %error, "session ended"),
            }
        }
        shared.leaders.wait_before_retry(&mut known).await;
    }
}

/// Runs one session, on `kept` or on new connections. If it ends because its leadership has, this
/// returns the term of that, and the connections.
async fn serve(
    shared: &Arc<WorkerShared>,
    shard: ShardId,
    leader: LeaderRef,
    route: &mut Route,
    kept: Option<Connections>,
    runner: &Arc<dyn Runner>,
) -> Result<(u64, Connections), NetError> {
    let precedence = match shared.state.lock_patiently().await.has_attempts_in(shard) {
        true => Precedence::BusySession,
        false => Precedence::IdleSession,
    };
    let mut connections = match kept {
        Some(kept) => kept,
        None => route.connect(&shared.leaders, shard, leader.address, precedence).await?,
    };
    let session = OpenSession::new(shared, shard, leader, &mut connections, route).await?;
    let term = session.term;
    tokio::select! {
        biased;
        lapsed = session.run(runner) => lapsed?,
        () = route.until_mended(&shared.leaders) => return Err(NetError::Closed),
    }
    Ok((term, connections))
}

async fn withdraw_places(shared: &WorkerShared, shard: ShardId) {
    let mut state = shared.state.lock_patiently().await;
    state.places.forget(shard);
    state.load_changed();
}

/// A session that the leader has accepted.
struct OpenSession<'a> {
    shared: &'a Arc<WorkerShared>,
    shard: ShardId,
    leader: LeaderRef,
    requests: &'a Sender<Vec<NodeRequest>>,
    orders: &'a mut Receiver<Vec<Order>>,
    control: ControlChannel<'a>,
    is_detour: bool,
    is_relayed: bool,
    /// The term of the leader that has welcomed it.
    term: u64,
    began: Instant,
    renewal: Pin<Box<Sleep>>,
    silence: Silence,
    sent_frames: u64,
    /// How many frames came before the welcome. The leader does not count those.
    earlier_frames: u64,
    /// Whether the session's last order has come.
    has_lapsed: bool,
    /// Orders that came with the welcome.
    first_orders: Vec<Order>,
    unsent: Vec<NodeRequest>,
    starts_seen: u64,
    starts_at_renewal: u64,
    /// Whether the leader may believe that a parent computes here.
    had_computing: bool,
    reported: Option<LoadReport>,
    reported_problems: Vec<String>,
    reported_checks: Vec<HealthCheck>,
    /// When the frames so far would all have been sent, at one in each [`FRAME_GAP`].
    frames_end: Instant,
    /// Whether a renewal has gone through a relay and had no answer. It is late when `lateness` ends.
    awaits_relayed_grant: bool,
    lateness: Pin<Box<Sleep>>,
    /// How many of the pulses that have come to this node the leader has been told of.
    pulses_seen: u64,
    /// Whether other nodes rest on this one's word, so that it must speak often.
    vouches: bool,
}

impl<'a> OpenSession<'a> {
    async fn new(
        shared: &'a Arc<WorkerShared>,
        shard: ShardId,
        leader: LeaderRef,
        Connections { data: (requests, orders), control, is_relayed, .. }: &'a mut Connections,
        route: &Route,
    ) -> Result<Self, NetError> {
        let mut open = Self {
            shared,
            shard,
            leader,
            requests,
            orders,
            control: ControlChannel::new(control),
            is_detour: route.is_detour(),
            is_relayed: *is_relayed,
            term: leader.term,
            began: Instant::now(),
            renewal: Box::pin(sleep(Duration::ZERO)),
            silence: Silence::new(),
            sent_frames: 0,
            earlier_frames: 0,
            has_lapsed: false,
            first_orders: Vec::new(),
            unsent: Vec::new(),
            starts_seen: 0,
            starts_at_renewal: 0,
            had_computing: true,
            reported: None,
            reported_problems: Vec::new(),
            reported_checks: Vec::new(),
            frames_end: Instant::now(),
            awaits_relayed_grant: false,
            lateness: Box::pin(sleep(Duration::ZERO)),
            pulses_seen: 0,
            vouches: false,
        };

        open.first_orders = open.say_hello().await?;
        if let [Order::Challenge] = open.first_orders[..] {
            open.first_orders = open.say_hello().await?;
        }
        match open.first_orders.first() {
            Some(&Order::Welcome(session)) if session.term >= leader.term => {
                open.control.unsent.push(ControlRequest::Attach { shard, session });
                open.term = session.term;
                open.note_arrivals();
                Ok(open)
            }
            Some(&Order::Replaced { by }) => {
                shared.replaced.send_if_modified(|it| it.replace(by) != Some(by));
                Err(NetError::Closed)
            }
            _ => Err(NetError::Closed),
        }
    }

    /// Introduces the node and its attempts, and returns the leader's answer.
    async fn say_hello(&mut self) -> Result<Vec<Order>, NetError> {
        let (shared, shard) = (self.shared, self.shard);
        let attempts = shared.state.lock_patiently().await.attempts_in(shard);
        let shard_count = shared.leaders.shard_count();
        let (info, uptime) = (shared.config.info.clone(), shared.began.elapsed());
        let (retention, settings) = (shared.config.retention, shared.config.settings.clone());
        let is_arriving = shared.is_arriving.load(std::sync::atomic::Ordering::Relaxed);
        let hello = Hello {
            shard,
            shard_count,
            info,
            uptime,
            attempts,
            retention,
            settings,
            is_arriving,
            folder: shared.folder.get().copied().unwrap_or_default(),
        };
        tracing::debug!(%shard, "saying hello");
        self.earlier_frames = self.requests.arrivals().frames;
        self.requests.send(&vec![NodeRequest::Hello(Box::new(hello))])?;
        // A second hello would only join the back of the same queue, so this waits while the connection works.
        loop {
            if let Ok(answer) = timeout(GRANT_IS_LATE_AFTER, self.orders.recv()).await {
                return Ok(answer.unwrap_or_default());
            }
            self.note_arrivals();
            self.check_silence()?;
            shared.leaders.check_way_to(self.leader.address);
            // It follows the hello, so its answer shows that the hello has arrived.
            if self.silence.next_turn() == Turn::Ping {
                self.requests.ping();
            }
        }
    }

    /// Returns once the session has lapsed, and both its connections have been read to its end.
    async fn run(mut self, runner: &Arc<dyn Runner>) -> Result<(), NetError> {
        let wake_session = self.shared.state.session_waker(self.shard);
        let first_orders = std::mem::take(&mut self.first_orders);
        self.handle_orders(first_orders, runner).await?;
        // Failed checks must be reported before the first load report, which makes the leader send
        // work.
        self.report_checks(runner);
        while !(self.has_lapsed && self.control.has_lapsed) {
            let is_rate_limited = self.is_rate_limited();
            tokio::select! {
                biased;
                () = &mut self.renewal => {
                    self.report_checks(runner);
                    self.note_arrivals();
                    if !self.goes_on_resting() {
                        self.renew_and_report().await?;
                    }
                }
                orders = self.control.orders.recv() => {
                    self.handle_control_orders(orders)?;
                    drop(self.lock().await?);
                }
                orders = self.orders.recv() => {
                    self.note_arrivals();
                    self.handle_orders(orders.ok_or(NetError::Closed)?, runner).await?;
                }
                () = &mut self.lateness, if self.awaits_relayed_grant => {
                    self.awaits_relayed_grant = false;
                    self.shared.leaders.relays().inspect(|it| it.check_urgent_way_to(self.leader.address));
                }
                () = wake_session.notified(), if !is_rate_limited => {}
                () = sleep(FRAME_GAP), if is_rate_limited => {}
            }
            if self.control.is_woken && self.control.rests_until.is_some() {
                self.renew_and_report().await?;
            }
            self.send_control()?;
            match self.is_rate_limited() {
                true => wake_session.notify_one(),
                false => self.send().await?,
            }
        }
        Ok(())
    }

    async fn renew_and_report(&mut self) -> Result<(), NetError> {
        let turn = self.take_turn()?;
        let mut state = self.lock().await?;
        // A silent leader is sent no renewals, and may keep its session for ever.
        self.review_permit(&mut state);
        if turn == Turn::Renew {
            self.report_with_renewal(state);
        }
        Ok(())
    }

    fn send_control(&mut self) -> Result<(), NetError> {
        if self.silence.may_be_deaf() { Ok(()) } else { self.control.send() }
    }

    /// A renewal that was left out is due as soon as anything comes.
    fn note_arrivals(&mut self) {
        if self.silence.note(self.requests.arrivals().bytes + self.control.heard_bytes()) {
            self.renewal.as_mut().reset(Instant::now());
        }
    }

    /// Fails if the connections seem dead. A circuit never is, since it moves to another way or is hung up.
    fn check_silence(&self) -> Result<(), NetError> {
        let (silence, leaders) = (self.silence.length(), &self.shared.leaders);
        if silence > leaders.redial_after() && !self.is_relayed {
            return Err(NetError::Silent);
        }
        // A leader that has been replaced may not know it, and its process still answers pings.
        let has_lease = self.shared.lease(self.shard).lets_run(self.shared.config.clock.now());
        if silence > SUSPECT_AFTER + leaders.search_gap()
            || !has_lease && self.began.elapsed() > leaders.redial_after()
        {
            leaders.search_meanwhile();
        }
        Ok(())
    }

    /// Takes the worker's lock. A guest's thread that has it may wait seconds for a processor, so
    /// meanwhile this keeps the lease and obeys stops.
    async fn lock(&mut self) -> Result<StateGuard<'a>, NetError> {
        let shared = self.shared;
        loop {
            if let Some(mut state) = shared.state.try_lock() {
                self.control.update(&mut state, self.shard, self.starts_seen);
                self.answer_asks(&mut state);
                return Ok(state);
            }
            self.send_control()?;
            tokio::select! {
                biased;
                () = &mut self.renewal => drop(self.take_turn()?),
                orders = self.control.orders.recv() => self.handle_control_orders(orders)?,
                () = sleep(RETRY_LOCK_AFTER) => {}
            }
        }
    }

    fn handle_control_orders(&mut self, orders: Option<Vec<ControlOrder>>) -> Result<(), NetError> {
        self.note_arrivals();
        let orders = orders.ok_or(NetError::Closed)?;
        if self.awaits_relayed_grant
            && orders.iter().any(|it| matches!(it, ControlOrder::Grant { .. }))
        {
            // A timer that is left set would wake the process for nothing.
            (self.awaits_relayed_grant, self.lateness) = (false, Box::pin(sleep(Duration::ZERO)));
        }
        self.control.handle_orders(orders, self.shared, self.shard, self.starts_seen);
        Ok(())
    }

    fn is_rate_limited(&self) -> bool {
        self.frames_end > Instant::now() + FRAME_GAP * FRAME_BURST
    }

    fn report_checks(&mut self, runner: &Arc<dyn Runner>) {
        let mut failed = runner.failed_checks();
        if self.shared.peer_check.has_failed() {
            failed.push(HealthCheck::Peers);
        }
        if self.shared.loses_large_packets.load(std::sync::atomic::Ordering::Relaxed) {
            failed.push(HealthCheck::LargePackets);
        }
        failed.extend(self.is_detour.then_some(HealthCheck::Leader));
        if failed != self.reported_checks {
            self.reported_checks.clone_from(&failed);
            if self.reported.is_none() {
                self.unsent.push(NodeRequest::FailedChecks(failed.clone()));
            }
            self.control.unsent.push(ControlRequest::FailedChecks(failed));
        }
    }

    /// Queues a renewal, unless the leader has been silent. All of a node's sessions take their turns at the same
    /// moments, so that it wakes once for all of them.
    fn take_turn(&mut self) -> Result<Turn, NetError> {
        self.note_arrivals();
        self.check_silence()?;
        let (was_answered, turn) = (self.silence.is_answered(), self.silence.next_turn());
        (self.control.rests_until, self.vouches) = (None, self.vouch());
        match turn {
            Turn::Renew => self.renew(was_answered),
            Turn::Ping => self.control.ping(),
            Turn::Wait => {}
        }
        if self.shared.leaders.has_relays() {
            self.awaits_relayed_grant = true;
            self.lateness.as_mut().reset(Instant::now() + GRANT_IS_LATE_AFTER);
        }
        self.renewal.as_mut().reset(self.shared.next_tick(RENEW_EVERY));
        Ok(turn)
    }

    fn renew(&mut self, was_answered: bool) {
        let leaders = &self.shared.leaders;
        let sent = self.shared.config.clock.now();
        let Arrivals { frames, bytes: received_bytes, is_paused } = self.requests.arrivals();
        let received = if is_paused { u64::MAX } else { frames - self.earlier_frames };
        let frames = Frames { sent: self.sent_frames, received };
        self.control.unsent.push(ControlRequest::Renew { sent, frames, received_bytes });
        if !was_answered && self.control.roster_size > LARGE_ROSTER {
            self.control.unsent.push(ControlRequest::Unanswered);
        }
        // Shard 0's leader may have no room for this node until it comes through a relay.
        if self.control.roster_size > leaders.relay_above_nodes()
            && !self.shared.lease(ShardId(0)).lets_run(sent)
        {
            let age = leaders.bulletin(ShardId(0)).map(|it| it.age());
            self.control.unsent.push(ControlRequest::AskForRelays(age));
        }
    }

    /// Queues the reports that go with a renewal, and puts the next off if the shard has no work here.
    fn report_with_renewal(&mut self, mut state: StateGuard) {
        let problems = self.shared.leaders.network().problems().list();
        if problems != self.reported_problems {
            self.reported_problems.clone_from(&problems);
            self.unsent.push(NodeRequest::Problems(problems));
        }
        let computing = state.computing_parents(self.shard);
        let has_computing = !computing.is_empty();
        if has_computing || self.had_computing {
            self.had_computing = has_computing;
            self.unsent.push(NodeRequest::Computing(computing));
        }
        let stranded = state.stranded(self.shard);
        if !stranded.is_empty() {
            self.unsent.push(NodeRequest::Stranded(stranded));
        }
        let is_sending_work = self.starts_seen > self.starts_at_renewal;
        self.starts_at_renewal = self.starts_seen;
        state.outbox(self.shard).is_sending_work = is_sending_work;
        let load = state.load_for(self.shard, self.starts_seen);
        // The first load report makes the leader send work. So it must follow the failed checks on
        // the main connection, and is not sent on this one.
        if self.reported.is_some() {
            let report = self.next_report(load, state.outbox(self.shard));
            self.control.unsent.extend(report.map(ControlRequest::Load));
        }
        let was_woken = std::mem::take(&mut self.control.is_woken);
        let is_in_use = is_sending_work || was_woken || self.is_in_use(&state);
        let may_rest = !is_in_use && !self.vouches && state.attempts_in(self.shard).is_empty();
        drop(state);
        if !self.vouches && (!is_in_use || self.control.roster_size > LARGE_ROSTER) {
            self.renewal.as_mut().reset(self.shared.next_tick(rest::PULSE_EVERY));
        }
        if may_rest {
            self.begin_rest();
        }
    }

    fn is_in_use(&self, state: &StateGuard) -> bool {
        state.places.is_in_use(self.shard) || state.has_attempts_in(self.shard)
    }

    /// The next load report, or `None` if the leader already knows this load.
    fn next_report(&mut self, load: NodeLoad, outbox: &mut ShardOutbox) -> Option<LoadReport> {
        if self.reported.is_some_and(|last| last.load == load) {
            return None;
        }
        Some(self.report(load, outbox))
    }

    /// Carries out the leader's orders, and hands each newly started attempt to the runner, which is
    /// `NodeRunner::run` in `node/attempt/runner.rs`.
    async fn handle_orders(
        &mut self,
        orders: Vec<Order>,
        runner: &Arc<dyn Runner>,
    ) -> Result<(), NetError> {
        let state = self.lock().await?;
        self.carry_out(orders, state, runner);
        Ok(())
    }

    fn carry_out(&mut self, orders: Vec<Order>, mut state: StateGuard, runner: &Arc<dyn Runner>) {
        let (shared, shard) = (self.shared, self.shard);
        let mut admitted = Vec::new();
        for order in orders {
            match order {
                Order::Challenge | Order::Replaced { .. } => {}
                Order::Welcome(_) => state.outbox(shard).rewind(),
                Order::Lapsed => self.has_lapsed = true,
                Order::Bulletin(bulletin) => shared.leaders.post(bulletin),
                Order::Start(start) => admitted.extend(self.admit(start, &mut state)),
                Order::Stop(attempt) => state.stop(attempt),
                Order::Applied(through) => {
                    if let Some(took) = state.outbox(shard).on_applied(through) {
                        state.slots.queue_depth.round_trip.record(took);
                    }
                    state.evict();
                }
                Order::Watched(through) => {
                    state.outbox(shard).on_watched(through);
                    state.evict();
                }
                Order::AppliedEarlier(through) => _ = state.outbox(shard).on_applied(through),
                Order::Clock(clock) => state.on_ledger_clock(shard, clock),
                Order::Ended { task, number, clock, outcome, is_tainted } => {
                    state.on_ended(shard, task, number, clock, outcome.as_ref(), is_tainted)
                }
                Order::Accepted(attempt) => {
                    let senders = state.outbox(shard).offered.remove(&attempt);
                    senders.into_iter().flatten().for_each(|it| _ = it.send(()));
                }
                Order::Cancelled { parent, child } => state.on_cancelled(parent, child),
                Order::Revoked(revoked) => {
                    shared.revoked.send_modify(|all| all.add(shard, revoked))
                }
                Order::Partners(partners) => drop(shared.partners.send_replace(partners)),
                Order::Proxy(proxy) => _ = shared.proxy.send_replace(proxy),
                Order::Down(addresses) => drop(shared.down.send_replace(addresses)),
                Order::Draining(draining) => _ = shared.draining.send_replace(draining),
            }
        }
        let has_lone_suspect = state.solitude.is_some();
        drop(state);
        self.control.forget_early_stops(self.starts_seen);
        if !admitted.is_empty() {
            shared.busy.notify_one();
        }
        for (suspicion, attempt) in admitted {
            match suspicion.is_some() || has_lone_suspect {
                true => drop(tokio::spawn(attempt.run_fairly(runner.clone(), suspicion))),
                false => runner.run(attempt),
            }
        }
    }

    /// Returns the attempt, with any suspicion against it, unless it has been stopped already.
    fn admit(
        &mut self,
        start: Start,
        state: &mut StateGuard,
    ) -> Option<(Option<Suspicion>, Attempt)> {
        let (shared, shard) = (self.shared.clone(), self.shard);
        self.starts_seen += 1;
        // The leader's order to wake may be behind this, or may have come before the rest began.
        self.control.is_woken |= self.control.rests_until.is_some();
        state.outbox(shard).is_sending_work = true;
        state.outbox(shard).believed_free -= 1;
        if self.control.was_stopped(start.attempt) {
            state.places.on_start(shard, start.attempt.task, start.share_rank);
            state.load_changed();
            return None;
        }
        let signal = state.admit(&start);
        shared.signals.add(start.attempt, signal.clone(), self.term);
        Some((start.suspicion, Attempt::new(shared, shard, start, signal, state.has_memory_turn())))
    }

    /// Sends what is in the outbox, with a load report if one is due. It comes to `Leader::on_requests`
    /// in `shard/leader/on_node.rs`.
    async fn send(&mut self) -> Result<(), NetError> {
        loop {
            let state = self.lock().await?;
            self.take_requests(state);
            // The wait for the lock may have left a renewal or a confirmation.
            self.send_control()?;
            if self.unsent.is_empty() {
                return Ok(());
            }
            self.requests.send(&std::mem::take(&mut self.unsent))?;
            self.sent_frames += 1;
            self.frames_end = self.frames_end.max(Instant::now()) + FRAME_GAP;
        }
    }

    fn take_requests(&mut self, mut state: StateGuard) {
        let load = state.load_for(self.shard, self.starts_seen);
        let wants_load = state.wants_load(self.shard);
        let outbox = state.outbox(self.shard);
        if self.requests.backlog_bytes() < MAX_BACKLOG_BYTES {
            self.unsent.extend(outbox.next_request());
        }
        let is_due = |last: LoadReport| last.load.needs_report_of(&load) && wants_load;
        if !self.unsent.is_empty() || self.reported.is_none_or(is_due) {
            let report = self.next_report(load, outbox);
            self.unsent.extend(report.map(NodeRequest::Load));
        }
    }
}
