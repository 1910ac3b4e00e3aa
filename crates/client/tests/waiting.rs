//! How long a client waits, and what for.
#![allow(clippy::unwrap_used)]

use std::{
    future::{pending, ready},
    iter::repeat_n,
    sync::Arc,
    time::Duration,
};

use kiln_client::{Client, Settings};
use kiln_net::{Authority, Listener, Role, Router, Runtimes, Tls, UserLimitsConfig};
use kiln_protocol::{Cancel, CancelReply, Join, LeaderRef, Leaders};
use kiln_types::{JobId, ShardId, ShardIdentity};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

const MAX_WAIT: Duration = Duration::from_secs(600);

#[tokio::test(start_paused = true)]
async fn the_store_waits_for_an_unreachable_cluster_for_as_long_as_it_was_told_to() {
    let credential = Authority::generate().unwrap().issue("ada", Role::User).unwrap();
    let settings = Settings { contacts: Vec::new(), shards: 1, credential, max_wait: MAX_WAIT };
    let (client, began) = (Client::connect(settings).await.unwrap(), Instant::now());
    client.store().pins().await.unwrap_err();
    assert!(began.elapsed().abs_diff(MAX_WAIT) < Duration::from_secs(1), "{:?}", began.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn joins_of_all_a_users_jobs_leave_room_for_a_cancel() {
    let authority = Authority::generate().unwrap();
    let node = authority.issue("n0", Role::Node).unwrap();
    let limits = UserLimitsConfig { user_calls_per_s: 1_000_000, ..Default::default() };
    let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap().with_limits(limits);
    let (address, mut router) = (listener.address(), Router::new());
    let leaders = Leaders::new(Tls::network(&node, Runtimes::current()), Vec::new(), 1);
    let identity = ShardIdentity { shard_count: 1, origin: 0 };
    leaders.learn(ShardId(0), LeaderRef { identity, term: 1, address });
    leaders.serve(&mut router);
    let joins = Arc::new(watch::Sender::new(0));
    let counter = joins.clone();
    router.on_call(move |_, _: Join| {
        counter.send_modify(|count| *count += 1);
        pending()
    });
    router.on_call(|_, _: Cancel| ready(Ok(CancelReply::Acknowledged)));
    let _server = listener.serve(&node, router, Runtimes::current()).unwrap();

    let credential = authority.issue("ada", Role::User).unwrap();
    let settings = Settings { contacts: vec![address], shards: 1, credential, max_wait: MAX_WAIT };
    let connect = async || Client::connect(settings.clone()).await.unwrap();
    let (client, other, task) = (connect().await, connect().await, JobId([0; 16]).root());
    // Each of the user's processes has its own limit, and they share the node's.
    for client in repeat_n(client.clone(), 17_000).chain(repeat_n(other, 5_000)) {
        tokio::spawn(async move { client.join(task).await });
    }
    joins.subscribe().wait_for(|&count| count >= 16_384).await.unwrap();
    // No join is answered, and none is given up for 20 s.
    timeout(Duration::from_secs(15), client.cancel(task)).await.unwrap().unwrap();
}
