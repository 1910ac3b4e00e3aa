//! What is true of one attempt is not taken to be true of another.

use kiln_types::*;
use tokio::time::Instant;

use super::*;
use crate::LeaseClock;

struct StoppedClock;

impl LeaseClock for StoppedClock {
    fn now(&self) -> Duration {
        Duration::ZERO
    }
}

fn config() -> WorkerConfig {
    let (id, address) = (NodeId([0; 8]), ([127, 0, 0, 1], 1).into());
    let info = NodeInfo {
        node: NodeRef { id, incarnation: Incarnation(0), address },
        name: String::new(),
        machine: String::new(),
        rack: None,
        is_transient: false,
        slots: 4,
        memory_bytes: 1000 << 20,
        disk_bytes: 0,
        labels: BTreeSet::new(),
    };
    let clock = Box::new(StoppedClock);
    let (retention, settings) = Default::default();
    WorkerConfig { info, max_waiting_guests: 10, clock, retention, settings }
}

fn state() -> WorkerState {
    WorkerState::new(&config(), 1)
}

/// The root of a user's job.
fn start_of(user: u8) -> Start {
    let attempt = AttemptId { task: JobId([user; 16]).root(), number: 2 };
    let (name, params, caps, grants, options) = Default::default();
    let module = Handle { kind: ObjectKind::Blob, len_bytes: 1, hash: [0; 32] };
    let spec =
        Entrypoint { name, params, caps, grants, options }.spec(module.into(), Payload::default());
    let mut start = Start {
        attempt,
        owner: "".into(),
        spec: spec.into(),
        recomputes: None,
        job_reuses: false,
        job_rules: kiln_types::Rules::default(),
        job_secret: Default::default(),
        quota: Default::default(),
        replay: kiln_protocol::session::Replay::empty(attempt.task),
        salt: 0,
        misses: 0,
        reserved_memory_bytes: 0,
        suspicion: None,
        has_open_children: false,
        is_overdue: false,
        times_put_out: 0,
        turns_outlasted: 0,
        displacement: 0,
        job_age: Duration::ZERO,
        parent: None,
        depth: 0,
        share_rank: Default::default(),
        hint: Hint::default(),
    };
    start.share_rank.user = user.into();
    start
}

fn admit(state: &mut WorkerState, user: u8, size_mib: u64) -> AttemptId {
    let start @ Start { attempt, .. } = start_of(user);
    state.admit(&start);
    state.resize(attempt, |record| record.footprint.guest_bytes = size_mib << 20);
    attempt
}

#[test]
fn an_attempt_does_not_take_the_acknowledgement_of_its_predecessors_cancel() {
    let mut state = state();
    let parent = admit(&mut state, 1, 0);
    let child = parent.task.child(SpecHash([0; 32]), 0);
    state.outbox_of(parent).cancelling.insert((parent, child), (1, Commands::default()));
    for (number, is_pending) in [(1, true), (2, false)] {
        state.on_cancelled(AttemptId { number, ..parent }, child);
        assert_eq!(state.outbox_of(parent).cancelling.contains_key(&(parent, child)), is_pending);
    }
}

#[test]
fn attempts_that_wait_for_memory_do_not_evict_each_other() {
    let mut state = state();
    let first = admit(&mut state, 1, 999);
    let start = |number| Start { attempt: AttemptId { number, ..first }, ..start_of(1) };
    (3..6).for_each(|number| _ = state.admit(&start(number)));
    assert!(!state.reserve_memory(start(3).attempt, 100 << 20));
    assert_eq!(state.attempts.len(), 4);
}

struct NoGuests;

impl crate::Runner for NoGuests {
    fn run(&self, _: crate::Attempt) {}
}

#[tokio::test]
async fn the_thread_of_a_nodes_sessions_never_waits_for_a_guest_that_has_the_lock() {
    let node = kiln_net::testing::Hub::new().endpoint("node", kiln_net::Role::Node);
    let leaders = kiln_protocol::Leaders::new(node.network(), Vec::new(), 1);
    let worker = crate::Worker::new(config(), leaders);
    let [(locked, is_locked), (resume, is_resumed)] = [(); 2].map(|()| std::sync::mpsc::channel());
    let shared = worker.0.clone();
    let guest = std::thread::spawn(move || {
        let _state = shared.state.lock();
        locked.send(()).unwrap();
        is_resumed.recv_timeout(Duration::from_secs(2))
    });
    is_locked.recv().unwrap();
    worker.start(std::sync::Arc::new(NoGuests));
    tokio::time::sleep(Duration::from_millis(10)).await;
    _ = resume.send(());
    assert!(guest.join().unwrap().is_ok(), "the sessions' thread waited for the guest");
}

/// Keeps each attempt, and never runs it.
struct Keeper(tokio::sync::mpsc::UnboundedSender<crate::Attempt>);

impl crate::Runner for Keeper {
    fn run(&self, attempt: crate::Attempt) {
        _ = self.0.send(attempt);
    }
}

#[tokio::test]
async fn a_node_renews_its_lease_and_obeys_stops_while_a_guest_has_the_lock() {
    use kiln_protocol::{
        control::{ControlOrder, ControlRequest, ControlStream},
        session::{Order, SessionId, SessionStream},
    };
    use tokio::sync::mpsc::unbounded_channel;

    let hub = kiln_net::testing::Hub::new();
    let [node, leader] = ["node", "leader"].map(|it| hub.endpoint(it, kiln_net::Role::Node));
    let (mut router, (opened, mut controls)) = (kiln_net::Router::new(), unbounded_channel());
    router.on_stream::<SessionStream, _>(async |_, orders, mut requests| {
        let welcome = Order::Welcome(SessionId { term: 1, number: 1 });
        orders.send(&vec![welcome, Order::Start(start_of(1))]).unwrap();
        while requests.recv().await.is_some() {}
    });
    router.on_stream::<ControlStream, _>(move |_, orders, requests| {
        _ = opened.send((orders, requests));
        async {}
    });
    leader.serve(router);
    let leaders = kiln_protocol::Leaders::new(node.network(), Vec::new(), 1);
    let (identity, address) = (ShardIdentity { shard_count: 1, origin: 0 }, leader.address());
    leaders.learn(ShardId(0), kiln_protocol::LeaderRef { identity, term: 1, address });
    let (worker, (keeper, mut kept)) = (crate::Worker::new(config(), leaders), unbounded_channel());
    worker.start(Arc::new(Keeper(keeper)));
    let attempt = kept.recv().await.unwrap();
    let (orders, mut requests) = controls.recv().await.unwrap();

    let [(locked, is_locked), (resume, is_resumed)] = [(); 2].map(|()| std::sync::mpsc::channel());
    let shared = worker.0.clone();
    let guest = std::thread::spawn(move || {
        let _state = shared.state.lock();
        locked.send(()).unwrap();
        is_resumed.recv_timeout(Duration::from_secs(20))
    });
    is_locked.recv().unwrap();
    let stop = ControlOrder::Stop { attempt: attempt.id(), starts_sent: 1 };
    orders.send(&vec![stop, ControlOrder::Confirm(1)]).unwrap();
    let (mut renewal_count, mut is_confirmed) = (0, false);
    while renewal_count < 3 || !is_confirmed {
        for request in requests.recv().await.expect("the session has ended") {
            is_confirmed |= matches!(request, ControlRequest::Confirmed(1));
            if let ControlRequest::Renew { sent, .. } = request {
                renewal_count += 1;
                orders
                    .send(&vec![ControlOrder::Grant {
                        sent,
                        clock: sent,
                        held: Duration::ZERO,
                        roster_size: 1,
                        window_halvings: 0,
                    }])
                    .unwrap();
            }
        }
    }
    attempt.stopped().await;
    _ = resume.send(());
    assert!(guest.join().unwrap().is_ok(), "the session waited for the guest");
}

struct PausedClock(Instant);

impl LeaseClock for PausedClock {
    fn now(&self) -> Duration {
        self.0.elapsed()
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_falls_silent_loses_its_places_while_its_session_lasts() {
    use kiln_protocol::{
        control::{ControlOrder, ControlRequest, ControlStream},
        session::{Ask, Order, Place, SessionId, SessionStream},
    };

    let hub = kiln_net::testing::Hub::new();
    let [node, leader] = ["node", "leader"].map(|it| hub.endpoint(it, kiln_net::Role::Node));
    let mut router = kiln_net::Router::new();
    router.on_stream::<SessionStream, _>(async |_, orders, mut requests| {
        orders.send(&vec![Order::Welcome(SessionId { term: 1, number: 1 })]).unwrap();
        while requests.recv().await.is_some() {}
    });
    router.on_stream::<ControlStream, _>(async |_, orders, mut requests| {
        let sent = loop {
            let Some(frame) = requests.recv().await else { return };
            if let Some(&ControlRequest::Renew { sent, .. }) =
                frame.iter().find(|it| matches!(it, ControlRequest::Renew { .. }))
            {
                break sent;
            }
        };
        let (clock, held, rank) = Default::default();
        let grant = ControlOrder::Grant { sent, clock, held, roster_size: 1, window_halvings: 0 };
        let ask = Ask { task: JobId([0; 16]).root(), rank, cores: 1, place: Place::Free };
        orders.send(&vec![grant, ControlOrder::Ask(ask)]).unwrap();
        while requests.recv().await.is_some() {}
    });
    leader.serve(router);
    let leaders = kiln_protocol::Leaders::new(node.network(), Vec::new(), 2);
    let (identity, address) = (ShardIdentity { shard_count: 2, origin: 0 }, leader.address());
    leaders.learn(ShardId(0), kiln_protocol::LeaderRef { identity, term: 1, address });
    let clock = Box::new(PausedClock(Instant::now()));
    let worker = crate::Worker::new(WorkerConfig { clock, ..config() }, leaders);
    worker.start(Arc::new(NoGuests));

    let free_for_other_shard = || worker.0.state.lock().load_for(ShardId(1), 0).free;
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert_eq!(free_for_other_shard(), 3);
    tokio::time::sleep(Duration::from_millis(2_500)).await;
    assert_eq!(free_for_other_shard(), 4);
}

#[test]
fn an_attempt_that_cannot_start_for_want_of_a_lease_leaves_its_slot_to_others() {
    let mut state = state();
    admit(&mut state, 1, 0);
    state.housekeep(|_| true);
    assert_eq!((state.attempts.len(), state.slots.free()), (1, 4));
}

#[test]
fn a_turn_at_memory_keeps_out_its_own_users_newcomers_before_anothers() {
    let mut state = state();
    let starved = admit(&mut state, 1, 0);
    admit(&mut state, 2, 400);
    assert!(state.take_memory_turn(starved, 950 << 20, 0) && !state.reserve_for_turn());
    let own = AttemptId { number: 3, ..starved };
    state.admit(&Start { attempt: own, ..start_of(1) });
    state.resize(own, |record| record.footprint.guest_bytes = 120 << 20);
    admit(&mut state, 3, 200);
    assert_eq!(state.newcomer_in_the_way(), Some(own));
}

#[tokio::test]
async fn the_start_of_a_suspects_trial_never_waits_for_a_guest_that_has_the_lock() {
    let node = kiln_net::testing::Hub::new().endpoint("node", kiln_net::Role::Node);
    let leaders = kiln_protocol::Leaders::new(node.network(), Vec::new(), 1);
    let shared = crate::Worker::new(config(), leaders).0.clone();
    let suspect =
        crate::Attempt::new(shared.clone(), ShardId(0), start_of(1), Arc::default(), false);
    let [(locked, is_locked), (resume, is_resumed)] = [(); 2].map(|()| std::sync::mpsc::channel());
    let guest = std::thread::spawn(move || {
        let _state = shared.state.lock();
        locked.send(()).unwrap();
        is_resumed.recv_timeout(Duration::from_secs(2))
    });
    is_locked.recv().unwrap();
    let suspicion = kiln_protocol::session::Suspicion { crashes: 7 };
    tokio::spawn(suspect.run_fairly(Arc::new(NoGuests), Some(suspicion)));
    tokio::time::sleep(Duration::from_millis(10)).await;
    _ = resume.send(());
    assert!(guest.join().unwrap().is_ok(), "the sessions' thread waited for the guest");
}

/// Expected to fail: see `journal/bugs/lone-suspect-closes-its-node.md`.
#[tokio::test(start_paused = true)]
#[should_panic = "the node is closed"]
async fn a_lone_suspect_whose_shard_has_no_leader_does_not_close_its_node_to_other_shards() {
    let node = kiln_net::testing::Hub::new().endpoint("node", kiln_net::Role::Node);
    let leaders = kiln_protocol::Leaders::new(node.network(), Vec::new(), 2);
    let shared = crate::Worker::new(config(), leaders).0.clone();
    let (keeper, mut kept) = tokio::sync::mpsc::unbounded_channel();
    let (keeper, suspicion) = (Keeper(keeper), kiln_protocol::session::Suspicion { crashes: 9 });
    let keeper = Arc::new(keeper);
    for (shard, suspicion) in [(ShardId(0), Some(suspicion)), (ShardId(1), None)] {
        tokio::time::sleep(Duration::from_secs(3600)).await;
        let start = (0..).map(start_of).find(|it| it.attempt.task.job.shard(2) == shard).unwrap();
        let start = Start { suspicion, ..start };
        let signal = shared.state.lock().admit(&start);
        let attempt = crate::Attempt::new(shared.clone(), shard, start, signal, false);
        tokio::spawn(attempt.run_fairly(keeper.clone(), suspicion));
    }
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert!(kept.try_recv().is_ok(), "the node is closed");
}
