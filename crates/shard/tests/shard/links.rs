//! One link that is down, or a client that is stopped or turned away, is no lost quorum.

use std::{
    future::{pending, ready},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use kiln_net::{NetError, Network, Pipe, Role, Router, Transport, testing::Endpoint};
use kiln_protocol::{
    Cancel, CancelReply, Delete, DeleteReply, GetNodeInfo, GetRoster, JobGone, Join, JoinReply,
    Leaders, Liveness,
    events::{Action, AttemptReport},
    watch::ListJobs,
};
use kiln_types::{Incarnation, NodeInfo, Receipt};
use tokio::time::{Instant, advance, sleep};

use crate::{
    node::{Guest, Node, success},
    rig::{Rig, SHARD, Worker, info, value},
};

/// An endpoint whose dials to some addresses fail with `error`, or hang if there is none.
struct Cut {
    endpoint: Endpoint,
    from: Vec<SocketAddr>,
    error: Option<NetError>,
}

#[async_trait::async_trait]
impl Transport for Cut {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        match &self.error {
            _ if !self.from.contains(&to) => self.endpoint.connect(to).await,
            Some(error) => Err(error.clone()),
            None => pending().await,
        }
    }
}

fn cut(endpoint: &Endpoint, from: &[SocketAddr], error: Option<NetError>) -> Network {
    Network::new(Arc::new(Cut { endpoint: endpoint.clone(), from: from.into(), error }))
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_from_a_leader_calls_it_by_way_of_another() {
    let rig = Rig::with_followers(&["a", "b"]).await;
    let (leader, other) = (rig.host.address(), rig.followers[0].address());
    for error in [None, Some(NetError::Refused)] {
        let network = cut(&rig.worker, &[leader], error);
        let node = Leaders::new(network, vec![leader, other], 1).with_backoff(0);
        node.learn(SHARD, rig.peer.watch(SHARD).borrow().unwrap());
        let began = Instant::now();
        for _ in 0..5 {
            node.call(&GetRoster { shard: SHARD }).await.unwrap();
        }
        assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
    }
}

/// Finishes each attempt with a receipt from `holder` and the worker. Returns whether one is accepted.
async fn is_accepted_with(rig: &Rig, worker: &mut Worker, job: u8, holder: &NodeInfo) -> bool {
    let task = rig.submit(job, "root").await;
    let holders = vec![info("worker", &rig.worker).node, holder.node];
    let receipts = vec![Receipt { holders }];
    let mut given = worker.stay_up(Duration::from_secs(1)).await;
    for _ in 0..3 {
        for attempt in given {
            let report = AttemptReport { receipts: receipts.clone(), ..value("done").into() };
            worker.send_event(attempt, Action::Finish(report));
        }
        given = worker.stay_up(Duration::from_secs(1)).await;
    }
    given.is_empty() && matches!(rig.call(&Join { task }).await, JoinReply::Ended(_))
}

#[tokio::test(start_paused = true)]
async fn a_live_holder_that_has_no_session_with_the_leader_counts_and_a_dead_one_does_not() {
    let rig = Rig::start().await;
    // In a cluster of one node, one copy would do.
    let _bystander = rig.bystander().await;
    let (mut worker, endpoint) = (rig.worker().await, rig.new_node("holder"));
    let run = |incarnation| {
        let mut info = info("holder", &endpoint);
        info.node.incarnation = Incarnation(incarnation);
        info
    };
    for (job, holder) in [(1, run(1)), (2, run(2))] {
        let (mut router, answer) = (Router::new(), holder.clone());
        router.on_call(move |_, GetNodeInfo| ready(answer.clone()));
        endpoint.stop();
        endpoint.serve(router);
        assert!(is_accepted_with(&rig, &mut worker, job, &holder).await);
        let nodes = rig.call(&GetRoster { shard: SHARD }).await.nodes;
        assert!(nodes.iter().any(|it| it.info == holder && it.liveness == Liveness::Silent));
    }
    assert!(!is_accepted_with(&rig, &mut worker, 3, &run(3)).await);
}

#[tokio::test(start_paused = true)]
async fn a_restart_counts_though_a_receipt_tells_of_it_before_the_nodes_hello() {
    let rig = Rig::start().await;
    let (mut worker, endpoint) = (rig.worker().await, rig.new_node("holder"));
    let run = |incarnation| {
        let mut info = info("holder", &endpoint);
        info.node.incarnation = Incarnation(incarnation);
        info
    };
    let connect = async |incarnation| {
        let mut holder =
            Worker::connect(run(incarnation), &endpoint, rig.host.address(), &[]).await;
        holder.attach().await;
        holder
    };
    drop(connect(1).await);
    worker.stay_up(Duration::from_secs(10)).await;
    for job in 2..=4 {
        let (mut router, holder) = (Router::new(), run(job.into()));
        let answer = holder.clone();
        router.on_call(move |_, GetNodeInfo| ready(answer.clone()));
        endpoint.stop();
        endpoint.serve(router);
        assert!(is_accepted_with(&rig, &mut worker, job, &holder).await);
    }
    let _holder = connect(4).await;
    let nodes = rig.call(&GetRoster { shard: SHARD }).await.nodes;
    let holder = nodes.iter().find(|it| it.info.name == "holder").unwrap();
    assert!(holder.problems.concat().contains("restarted 3 times"), "{holder:?}");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_was_stopped_for_longer_than_its_patience_goes_on() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await;
    let task = rig.submit(1, "root").await;
    let user = rig.user.clone().with_patience(Duration::from_secs(8));
    let join = tokio::spawn(async move { user.call(&Join { task }).await });
    sleep(Duration::from_secs(1)).await;
    advance(Duration::from_secs(11)).await;
    join.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_client_that_every_node_turns_away_says_why_without_waiting() {
    let rig = Rig::start().await;
    let (contacts, version) = ([rig.host.address()], NetError::Version { ours: 1, theirs: 2 });
    for error in [version, NetError::Revoked("ada".into())] {
        let network = cut(
            &kiln_net::testing::Hub::new().endpoint("ada", Role::User),
            &contacts,
            Some(error.clone()),
        );
        let client = Leaders::new(network, contacts.into(), 1);
        let failure = client.call(&GetRoster { shard: SHARD }).await.unwrap_err();
        assert_eq!(failure.refusal, Some(error));
        assert!(failure.waited < Duration::from_secs(1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_ahead_of_only_the_leader_waits_and_then_says_so() {
    let rig = Rig::start().await;
    rig.call(&GetRoster { shard: SHARD }).await;
    let hub = kiln_net::testing::Hub::new();
    let [old, new] = ["old", "new"].map(|name| hub.endpoint(name, Role::Node));
    let mut leader = rig.user.watch(SHARD).borrow().unwrap();
    leader.address = old.address();
    let (known, mut router) = (Leaders::new(new.network(), Vec::new(), 1), Router::new());
    known.learn(SHARD, leader);
    known.serve(&mut router);
    new.serve(router);

    let mismatch = Some(NetError::Version { ours: 2, theirs: 1 });
    let network = cut(&hub.endpoint("ada", Role::User), &[old.address()], mismatch.clone());
    let client = Leaders::new(network, vec![new.address()], 1);
    let failure = client.call(&GetRoster { shard: SHARD }).await.unwrap_err();
    assert_eq!(failure.refusal, mismatch);
    assert!(failure.waited > client.patience() / 2);
}

#[tokio::test(start_paused = true)]
async fn a_job_whose_records_holders_are_down_is_unreadable() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let task = rig.submit(1, "root").await;
    worker.run_next(value("done")).await;
    worker.stay_up(Duration::from_secs(150)).await;
    rig.blobs.strand();
    assert!(matches!(rig.call(&Join { task }).await, JoinReply::Gone(JobGone::Unreadable)));
}

#[tokio::test(start_paused = true)]
async fn a_list_of_jobs_whose_records_holders_are_down_is_answered() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    rig.submit(1, "root").await;
    worker.run_next(value("done")).await;
    worker.stay_up(Duration::from_secs(150)).await;
    rig.blobs.strand();
    let listed = rig.user.call(&ListJobs { shard: SHARD, user: None, from: None }).await;
    assert!(listed.unwrap().unreadable_ended_by_unix_us.is_some());
}

#[tokio::test(start_paused = true)]
async fn the_rank_of_an_unreadable_job_is_known_and_its_owner_is_told_why_it_cannot_be_changed() {
    let rig = Rig::start().await;
    let (mut worker, mut named) = (rig.worker().await, crate::rig::submit(1, "root"));
    (named.options.name, named.options.rank_in_name) = (Some("nightly".into()), 900);
    let job = rig.call(&named).await.unwrap();
    worker.run_next(value("done")).await;
    worker.stay_up(Duration::from_secs(150)).await;
    rig.blobs.strand();
    let listed = rig.user.call(&ListJobs { shard: SHARD, user: None, from: None }).await;
    assert_eq!(listed.unwrap().unreadable_rank, 900);
    assert_eq!(rig.user.call(&Delete { job }).await.unwrap(), DeleteReply::Unreadable);
    assert_eq!(rig.user.call(&Cancel { task: job.root() }).await.unwrap(), CancelReply::Unreadable);
}

const TAKES_THREE_SECONDS: Guest =
    |attempt| async { attempt.sleep(Duration::from_secs(3)).await.map(|()| success(0)) }.boxed();

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_only_from_a_shards_leader_runs_that_shards_jobs() {
    let rig = Rig::with_followers(&["a", "b"]).await;
    let node = Node::start(&rig, TAKES_THREE_SECONDS).await;
    node.introduce(&rig);
    node.cut_from(rig.host.address());
    let task = rig.submit(1, "root").await;
    node.until_started("root").await;

    let problems = async || rig.call(&GetRoster { shard: SHARD }).await.nodes.remove(0).problems;
    assert!(problems().await.concat().contains("by way of another node"));
    node.heal();
    assert_eq!(rig.finish(task).await.outcome, success(0));
    assert_eq!((node.runs("root").len(), problems().await), (1, Vec::new()));
}

/// Expected to fail: see `journal/bugs/k19-failures-without-a-cause.md`.
#[tokio::test(start_paused = true)]
#[should_panic = "it finished twice"]
async fn a_task_that_finishes_just_after_a_cut_has_healed_is_not_run_again() {
    let rig = Rig::start().await;
    let node = Node::start(&rig, TAKES_THREE_SECONDS).await;
    let task = rig.submit(1, "root").await;
    node.until_started("root").await;
    sleep(Duration::from_millis(2_850)).await;
    node.cut();
    sleep(Duration::from_millis(100)).await;
    node.heal();
    rig.finish(task).await;
    let lasted = node.runs("root").into_iter().filter_map(|it| Some(it.ended? - it.started));
    assert_eq!(lasted.filter(|it| it.as_secs() >= 3).count(), 1, "it finished twice");
}
