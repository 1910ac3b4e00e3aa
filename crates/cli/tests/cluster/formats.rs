//! Holds the messages of a released wire version still, and checks that the previous one's are understood.

use std::{collections::BTreeSet, env, fs, net::SocketAddr, sync::Arc};

use kiln_net::{
    Access, Call, Dialect, Lane, NetError, Network, Pipe, Runtimes, Tls, Transport, WIRE_VERSION,
};
use kiln_protocol::{GetRoster, trust::DescribeMessages};
use kiln_types::ShardId;
use kiln_upgrade::{Release, Schema, TranslateError};
use serde::{Deserialize, Serialize};

use crate::harness::Cluster;

const EARLIER: [Release; 2] = [Release::Previous, Release::BeforePrevious];
const UPGRADE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../upgrade");

#[tokio::test]
async fn messages_are_as_recorded_and_each_of_the_previous_release_can_be_translated() {
    let cluster = Cluster::start();
    let client = cluster.client().await;
    let to = client.status().await.unwrap().nodes[0].address;
    let text = client.leaders().network().call(to, &DescribeMessages).await.unwrap();
    let now: Schema = text.parse().unwrap();

    // Replicas of two releases never talk.
    let crosses = |name: &str| !name.starts_with("/consensus.") || name.contains(".status/");
    let changed = EARLIER.into_iter().flat_map(|it| Schema::of_messages(it).changed_messages(&now));
    let broken: Vec<TranslateError> =
        changed.filter(|it| crosses(it.0)).filter_map(|it| it.1.err()).collect();
    assert_eq!(broken, [], "the previous release would not be understood");

    let path = format!("{UPGRADE}/messages/{WIRE_VERSION}.json");
    let released = fs::read_to_string(format!("{UPGRADE}/recorded/released.txt")).unwrap();
    let is_released = released.contains(&format!("WIRE_VERSION {WIRE_VERSION}"));
    if env::var_os("KILN_BLESS").is_some() && !is_released {
        fs::write(&path, text).unwrap();
    }
    let recorded: Schema = fs::read_to_string(path).unwrap().parse().unwrap();
    let changed = [now.changed_messages(&recorded), recorded.changed_messages(&now)].concat();
    let changed = BTreeSet::from_iter(changed.iter().map(|it| it.0));
    assert!(
        changed.is_empty(),
        "{changed:?} changed; see \"Changing a format\" in CONTRIBUTING.md"
    );
}

#[test]
fn the_binary_holds_the_messages_of_the_wire_versions_before_its_own() {
    for (back, release) in (1..).zip(EARLIER) {
        let recorded =
            fs::read_to_string(format!("{UPGRADE}/messages/{}.json", WIRE_VERSION - back));
        assert!(recorded.unwrap().parse::<Schema>().unwrap() == *Schema::of_messages(release));
    }
}

/// Speaks the previous wire version to everyone.
struct OldTls(Tls);

#[async_trait::async_trait]
impl Transport for OldTls {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        self.0.connect(to).await
    }

    async fn negotiate(
        &self,
        to: SocketAddr,
        _: kiln_net::Precedence,
    ) -> Result<(Box<dyn Pipe>, Dialect), NetError> {
        Ok((self.connect(to).await?, Dialect::Previous))
    }
}

/// The calls, as a release that takes the callee for its equal would make them.
macro_rules! old_call {
    ($name:ident($request:ty) -> $reply:ty, $method:expr) => {
        #[derive(Serialize, Deserialize)]
        struct $name($request);

        impl Call for $name {
            const METHOD: &'static str = $method;
            const LANE: Lane = Lane::Control;
            const ACCESS: Access = Access::Anyone;
            type Reply = $reply;
        }
    };
}

old_call!(OldRoster(GetRoster) -> <GetRoster as Call>::Reply, GetRoster::METHOD);
old_call!(OldRoom(ShardId) -> Option<u64>, "consensus.room");

#[tokio::test]
async fn a_node_of_the_previous_release_is_answered_by_a_leader_and_not_by_a_replica() {
    let cluster = Cluster::start();
    let status = cluster.client().await.status().await.unwrap();
    let leads = |it: &&kiln_client::NodeStatus| Some(&it.name) == status.shards[0].leader.as_ref();
    let (to, shard) = (status.nodes.iter().find(leads).unwrap().address, ShardId(0));
    let own = cluster.node("n0").config.with_file_name("credential.pem");
    let credential = kiln_net::Credential::from_pem(&fs::read_to_string(own).unwrap()).unwrap();
    let old = Network::new(Arc::new(OldTls(Tls::new(&credential, Runtimes::current()))));

    let roster = old.call(to, &OldRoster(GetRoster { shard })).await.unwrap().unwrap();
    let names = BTreeSet::from_iter(roster.nodes.iter().map(|it| &it.info.name[..]));
    assert_eq!(names, ["n0", "n1", "n2"].into());
    assert!(status.nodes.iter().all(|it| it.wire_version == Some(WIRE_VERSION)));

    let (ours, theirs) = (WIRE_VERSION - 1, WIRE_VERSION);
    assert_eq!(old.call(to, &OldRoom(shard)).await, Err(NetError::Version { ours, theirs }));
    let ahead = old.call(to, &GetRoster { shard }).await.err();
    assert_eq!(ahead, Some(NetError::Version { ours: theirs, theirs: ours }));
}
