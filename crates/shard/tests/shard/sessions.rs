//! Hellos that come late, leaders that may have been replaced, and nodes that speak for others.

use std::time::Duration;

use kiln_net::Router;
use kiln_protocol::{
    GetRoster, Liveness,
    control::{ControlOrder, Frames},
    events::Action,
    session::{FolderStamp, Order, RENEW_EVERY, RUN_LEASE, SUSPECT_AFTER},
    watch::{self, GetTasks, Select},
};
use kiln_types::{Incarnation, NodeInfo, Outcome};
use tokio::time::{Instant, sleep, sleep_until};

use crate::rig::{Rig, SHARD, Worker, info};

/// Otherwise the node would hold an attempt that the ledger has not, and no cancel would reach it.
#[tokio::test(start_paused = true)]
async fn an_attempt_that_a_stale_hello_left_out_is_stopped() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    rig.submit(1, "root").await;
    let attempt = worker.next_start().await;

    let (_stale, mut fresh) = (rig.hello(&[]).await, rig.hello(&[attempt]).await);
    fresh.attach().await;
    let is_its_stop =
        |it: &_| matches!(*it, ControlOrder::Stop { attempt: id, .. } if id == attempt);
    assert!(fresh.is_ordered(is_its_stop).await);
    fresh.next(|order| matches!(order, Order::Stop(id) if id == attempt).then_some(())).await;
}

#[tokio::test(start_paused = true)]
async fn a_dead_processs_delayed_first_hello_does_not_displace_its_successor() {
    let rig = Rig::start().await;
    let mut successor = rig.worker().await;
    let _dead = rig.hello_of_incarnation(7).await;
    sleep(Duration::from_secs(1)).await;
    assert!(successor.is_granted().await, "its session was closed");
    assert!(rig.worker().await.is_granted().await, "it cannot open another");
}

#[tokio::test(start_paused = true)]
async fn a_delayed_answer_to_a_challenge_does_not_displace_a_successor_either() {
    let rig = Rig::start().await;
    let _first = rig.worker().await;
    let mut dead = rig.hello_of_incarnation(7).await;
    dead.next(|order| matches!(order, Order::Challenge).then_some(())).await;
    let mut successor = rig.restart_worker(8).await;

    dead.say_hello();
    sleep(Duration::from_secs(1)).await;
    assert!(successor.is_granted().await);
}

#[tokio::test(start_paused = true)]
async fn a_pools_node_joins_only_as_a_transient_one() {
    let rig = Rig::start().await;
    for (name, is_transient) in [("spot+1", false), ("spot+2", true)] {
        let endpoint = rig.new_node(name);
        let info = NodeInfo { is_transient, ..info(name, &endpoint) };
        let _session = Worker::connect(info, &endpoint, rig.host.address(), &[]).await;
        sleep(Duration::from_secs(1)).await;
        let roster = rig.call(&GetRoster { shard: SHARD }).await;
        assert_eq!(roster.nodes.iter().any(|it| it.info.name == name), is_transient);
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_transient_node_of_a_kind_is_remembered_while_any_shard_has_a_live_job() {
    for is_job_live in [false, true] {
        let rig = Rig::with_shards(2, kiln_scheduler::Policy::new()).await;
        let (labels, is_transient) = (["gpu".into()].into(), true);
        let gpu = NodeInfo { labels, is_transient, ..info("worker", &rig.worker) };
        let _node =
            crate::node::Node::named("steady", &rig, |_| Box::pin(std::future::pending()), 4).await;
        let mut session = Worker::open(gpu, &rig.worker, rig.host.address(), &[]).await;
        session.hello.shard_count = 2;
        session.say_hello();
        sleep(Duration::from_secs(1)).await;
        let is_listed = async || {
            rig.call(&GetRoster { shard: SHARD }).await.nodes.iter().any(|it| it.info.is_transient)
        };
        assert!(is_listed().await);
        if is_job_live {
            rig.submit_to(1, "bob", "endless").await;
        }
        drop(session);
        rig.worker.stop();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(is_listed().await, is_job_live);
    }
}

/// A successor waits out only the permits that were asked for before its leadership.
#[tokio::test(start_paused = true)]
async fn a_leader_that_cannot_confirm_that_it_leads_grants_nothing() {
    let rig = Rig::with_followers(&["second", "third"]).await;
    let mut worker = rig.worker().await;
    assert!(worker.is_granted().await);
    rig.followers.iter().for_each(|follower| follower.cut());
    assert!(!worker.is_granted().await);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_cannot_confirm_that_it_leads_shows_no_view_of_a_job() {
    let rig = Rig::with_followers(&["second", "third"]).await;
    let _worker = rig.worker().await;
    let task = rig.submit(1, "root").await;
    rig.followers.iter().for_each(|follower| follower.cut());
    let (job, shard) = (task.job, crate::rig::SHARD);
    let answered = tokio::join!(
        is_answered(&rig, GetTasks { job, select: Select::WithLogs, since: 0, from: 0 }),
        is_answered(&rig, watch::ListJobs { shard, user: None, from: None }),
        is_answered(&rig, watch::FindJobs { shard, first: job, last: job }),
        is_answered(&rig, watch::WhyQueued { task }),
        is_answered(&rig, kiln_protocol::ExplainMisses { task }),
        is_answered(&rig, kiln_protocol::Join { task }),
    );
    assert_eq!(<[bool; 6]>::from(answered), [false; 6], "its view may be old");
}

async fn is_answered(rig: &Rig, call: impl kiln_protocol::ShardCall) -> bool {
    matches!(tokio::time::timeout(RUN_LEASE, rig.user.call(&call)).await, Ok(Ok(_)))
}

#[tokio::test(start_paused = true)]
async fn a_node_cannot_finish_an_attempt_that_another_was_given() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let task = rig.submit(1, "root").await;
    let attempt = worker.next_start().await;

    let mut bystander = rig.bystander().await;
    bystander.send_event(attempt, Action::Finish(Outcome::Cancelled.into()));
    assert!(bystander.is_granted().await, "the leader has taken the event in");
    worker.send_event(attempt, Action::Finish(Outcome::Succeeded(Default::default()).into()));
    assert!(matches!(rig.join(task).await.outcome, Outcome::Succeeded(_)));
}

/// Otherwise the node would keep attempts whose results can never arrive.
#[tokio::test(start_paused = true)]
async fn a_session_whose_data_connection_fails_alone_is_closed() {
    let rig = Rig::start().await;
    let (mut worker, began) = (rig.worker().await, tokio::time::Instant::now());
    while worker.is_granted_with(Frames { sent: 100, received: 1 }).await {
        assert!(began.elapsed() < 2 * RUN_LEASE);
        tokio::time::sleep(RENEW_EVERY).await;
    }
    assert!(began.elapsed() > RUN_LEASE);
}

#[tokio::test(start_paused = true)]
async fn a_nodes_own_frames_do_not_hide_that_its_orders_are_stuck() {
    let rig = Rig::start().await;
    let (mut worker, began) = (rig.worker().await, Instant::now());
    rig.submit(1, "root").await;
    worker.next_start().await;
    while worker.is_granted_with(Frames { sent: 0, received: 0 }).await {
        assert!(began.elapsed() < 2 * RUN_LEASE, "its session is still open");
        worker.offer_slots(0);
        sleep(RENEW_EVERY).await;
    }
}

/// A node that cannot hear its leader hangs up at about this time, and its tasks must restart within 5 s.
#[tokio::test(start_paused = true)]
async fn a_silent_node_gains_no_time_by_hanging_up() {
    let rig = Rig::start().await;
    let (mut worker, last_word) = (rig.worker().await, Instant::now());
    rig.worker.serve(Router::new());
    assert!(worker.is_granted().await);
    sleep(SUSPECT_AFTER - RENEW_EVERY).await;
    drop(worker);

    let liveness = async || rig.call(&GetRoster { shard: SHARD }).await.nodes[0].liveness;
    sleep_until(last_word + SUSPECT_AFTER - RENEW_EVERY / 2).await;
    assert_eq!(liveness().await, Liveness::Up);
    sleep(RENEW_EVERY).await;
    assert_eq!(liveness().await, Liveness::Silent);
}

#[tokio::test(start_paused = true)]
async fn the_other_nodes_are_told_when_one_falls_silent_and_when_it_is_back() {
    let rig = Rig::start().await;
    let (_silent, mut bystander) = (rig.worker().await, rig.bystander().await);
    let down_count = |order| if let Order::Down(down) = order { Some(down.len()) } else { None };
    assert_eq!(bystander.next(down_count).await, 0);

    let until = Instant::now() + 2 * SUSPECT_AFTER;
    while Instant::now() < until {
        assert!(bystander.is_granted().await);
        sleep(RENEW_EVERY).await;
    }
    assert_eq!(bystander.next(down_count).await, 1);

    let _back = rig.worker().await;
    assert_eq!(bystander.next(down_count).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_process_that_has_been_replaced_is_told_so_and_when_its_successor_is_gone() {
    let rig = Rig::start().await;
    let _first = rig.worker().await;
    let successor = rig.restart_worker(8).await;
    let ask = async || {
        let mut old = rig.hello(&[]).await;
        old.next(|order| matches!(order, Order::Challenge).then_some(())).await;
        old.say_hello();
        old.next(|order| if let Order::Replaced { by } = order { Some(by) } else { None }).await
    };
    assert_eq!(ask().await, Some(rig.worker.address()));
    let roster =
        rig.peer.call(&kiln_protocol::GetRoster { shard: crate::rig::SHARD }).await.unwrap();
    assert!(roster.nodes.iter().flat_map(|it| &it.problems).any(|it| it.contains("older process")));
    drop(successor);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(ask().await, None);
}

/// Both folders say that they are arriving, since the original was moved before it had joined every shard.
#[tokio::test(start_paused = true)]
async fn a_folder_that_was_left_behind_by_a_move_cannot_take_its_nodes_place_back() {
    let rig = Rig::start().await;
    let (here, there) = (rig.new_node("mover"), rig.new_node("mover"));
    let is_let_in = async |endpoint, incarnation, folder| {
        let mut info = info("mover", endpoint);
        info.node.incarnation = Incarnation(incarnation);
        let mut node = Worker::open(info, endpoint, rig.host.address(), &[]).await;
        node.hello.folder = folder;
        loop {
            node.say_hello();
            let answer = node.next(|order| match order {
                Order::Challenge => Some(None),
                Order::Welcome(_) => Some(Some(true)),
                Order::Replaced { .. } => Some(Some(false)),
                _ => None,
            });
            if let Some(answer) = answer.await {
                return answer;
            }
        }
    };
    let original = FolderStamp { id: 7, move_count: 0 };
    assert!(is_let_in(&here, 1, original).await);
    assert!(is_let_in(&there, 2, original.moved()).await);
    assert!(!is_let_in(&here, 3, original).await);
    assert!(is_let_in(&here, 4, FolderStamp { id: 8, ..original }).await, "it has been emptied");
}

#[tokio::test(start_paused = true)]
async fn a_moved_node_is_not_shut_out_by_its_original_while_its_join_is_being_committed() {
    let rig = Rig::start().await;
    let (here, there) = (rig.new_node("mover"), rig.new_node("mover"));
    let greet = async |endpoint, incarnation, folder: FolderStamp| {
        let mut info = info("mover", endpoint);
        info.node.incarnation = Incarnation(incarnation);
        let mut node = Worker::open(info, endpoint, rig.host.address(), &[]).await;
        (node.hello.folder, node.hello.is_arriving) = (folder, folder.move_count > 0);
        node.say_hello();
        // A leader challenges a process only if it knows another of that node.
        if incarnation > 1 {
            node.next(|order| matches!(order, Order::Challenge).then_some(())).await;
            node.say_hello();
        }
        sleep(Duration::from_millis(100)).await;
        node
    };
    let original = FolderStamp { id: 7, move_count: 0 };
    let _first = greet(&here, 1, original).await;
    rig.disk.set_sync_time(Duration::from_millis(500));
    let _racing = (greet(&there, 2, original.moved()).await, greet(&here, 3, original).await);
    sleep(Duration::from_secs(3)).await;
    let roster = rig.call(&GetRoster { shard: SHARD }).await;
    let mover = roster.nodes.iter().find(|it| it.info.name == "mover").unwrap();
    assert_eq!(mover.info.node.address, there.address());
}

#[tokio::test(start_paused = true)]
async fn orders_that_arrive_do_not_hide_that_a_nodes_own_frames_are_stuck() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let (began, mut received) = (tokio::time::Instant::now(), 0);
    while worker.is_granted_with(Frames { sent: 100, received }).await {
        assert!(began.elapsed() < 2 * RUN_LEASE, "its session is still open");
        received += 1;
        sleep(RENEW_EVERY).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_sessions_keep_sticking_loses_its_attempts_and_is_quarantined_for_a_while() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    rig.submit(1, "root").await;
    let attempt = worker.next_start().await;
    let mut other = rig.bystander().await;
    other.offer_slots(1);
    let is_quarantined =
        async || rig.call(&GetRoster { shard: SHARD }).await.nodes.iter().any(|it| it.quarantined);
    for is_again in [false, true] {
        let stick_and_return = async {
            while worker.is_granted_with(Frames { sent: 100, received: 1 }).await {
                sleep(RENEW_EVERY).await;
            }
            worker = rig.hello(&[attempt]).await;
            worker.attach().await;
            worker.stay_up(4 * RENEW_EVERY).await;
        };
        let ((), given) = tokio::join!(stick_and_return, other.stay_up(RUN_LEASE + SUSPECT_AFTER));
        assert_eq!((given.len(), is_quarantined().await), (usize::from(is_again), is_again));
    }
    tokio::join!(worker.stay_up(8 * RUN_LEASE), other.stay_up(8 * RUN_LEASE));
    assert!(!is_quarantined().await);
}
