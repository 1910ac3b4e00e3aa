//! Nodes that disagree about which shard, or which cluster, they are part of.

use kiln_consensus::{ReplicaRole, bootstrap};
use tokio::time::sleep;

use crate::cluster::{A_WHILE, Cluster, SHARD};

#[tokio::test(start_paused = true)]
async fn a_node_with_the_wrong_number_of_shards_runs_no_replica_and_is_given_none() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.config.shard_count = 2;
    cluster.kill(2).await;
    cluster.start(2).await;
    sleep(A_WHILE).await;
    assert_eq!(cluster.role(2), Some(ReplicaRole::Failed));

    cluster.kill(2).await;
    cluster.nodes[2].disk.restore(&Default::default());
    cluster.start(2).await;
    sleep(A_WHILE).await;
    assert_eq!(cluster.role(2), None);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_have_known_a_shard_do_not_bootstrap_it_again() {
    let cluster = Cluster::new(6, 3).await;
    let identity = cluster.leader().await.1.identity();
    cluster.nodes[4].replicas.as_ref().unwrap().belong_to(SHARD, identity);
    let others = [3, 4, 5].map(|node| cluster.nodes[node].endpoint.address());
    bootstrap(&cluster.operator(), SHARD, 1, &others).await.unwrap();
    assert_eq!([3, 4, 5].map(|node| cluster.role(node)), [None; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_twin_of_a_shard_erases_none_of_its_replicas() {
    let mut cluster = Cluster::new(6, 3).await;
    cluster.commit("a").await;
    let others = [3, 4, 5].map(|node| cluster.nodes[node].endpoint.address());
    bootstrap(&cluster.operator(), SHARD, 1, &others).await.unwrap();
    let twin = |it: &Cluster| it.nodes[3].applied.lock().leadership.clone();
    cluster.until("the twin has a leader", |it| twin(it).is_some()).await;

    // Its leader looks for a host, and a replica that restarts alone asks that leader about itself.
    twin(&cluster).unwrap().offer_hosts(vec![cluster.nodes[1].info.clone()]);
    cluster.config.contacts = others.into();
    for node in [0, 1, 2, 5] {
        cluster.kill(node).await;
    }
    cluster.start(1).await;
    sleep(5 * A_WHILE).await;
    cluster.start(0).await;
    cluster.start(2).await;
    sleep(A_WHILE).await;
    assert_eq!(cluster.status(3).unwrap().members.len(), 3);
    assert!(cluster.status(3).unwrap().members.iter().all(|it| others.contains(&it.address)));
    cluster.settle(&[0, 1, 2], &["a"]).await;
}
