//! Who may use which method, and whose jobs.

use std::collections::BTreeSet;

use kiln_client::{Client, JobRequest, JoinToken, Settings};
use kiln_net::{Credential, Lane, NetError, Runtimes, Tls};
use kiln_protocol::{
    Submit, SubmitError,
    session::{Hello, NodeRequest, SessionStream},
    trust::ListMethods,
    watch::Rerun,
};
use kiln_types::{JobId, NodeId, ShardId};
use tokio::io::AsyncWriteExt;

use super::*;
use crate::harness::{PROBES, text};

/// Before you add to these lists, make sure that the handler keeps a user to their own jobs, and that
/// nothing it does for them could harm another. Then say so in docs/security.md.
const FOR_INVITEES: &[&str] = &["leaders.who", "pool.join", "trust.redeem"];
const FOR_USERS: &[&str] = &[
    "catalog.read",
    "catalog.write",
    "consensus.status",
    "job.add",
    "job.cancel",
    "job.delete",
    "job.ends",
    "job.find",
    "job.free_key",
    "job.join",
    "job.list",
    "job.misses",
    "job.name",
    "job.name_object",
    "job.objects",
    "job.peek",
    "job.report",
    "job.pin",
    "job.priority",
    "job.rerun",
    "job.search",
    "job.submit",
    "job.tasks",
    "job.why",
    "node.expiry",
    "node.revoked_nodes",
    "settings.get",
    "shard.members",
    "shard.meters",
    "shard.roster",
    "store.ballast",
    "store.commit",
    "store.fetch",
    "store.find_room",
    "store.find_whole_copy",
    "store.fingerprints",
    "store.keep",
    "store.pin",
    "store.stats",
];

/// Those of `methods` that `who` is not denied.
async fn open_to(
    who: &Credential,
    to: SocketAddr,
    methods: &[(String, Option<Lane>)],
) -> BTreeSet<String> {
    not_refused(who, to, methods, |error| matches!(error, NetError::Denied(_))).await
}

/// Each method is sent with no arguments.
pub(super) async fn not_refused(
    who: &Credential,
    to: SocketAddr,
    methods: &[(String, Option<Lane>)],
    is_refusal: fn(&NetError) -> bool,
) -> BTreeSet<String> {
    let mut open = BTreeSet::new();
    for (method, lane) in methods {
        let error = match *lane {
            None => raw::open_stream(who, to, method).await.err(),
            Some(lane) => {
                let (mut pipe, body) = (
                    raw::connect(who, to, lane).await.unwrap(),
                    postcard::to_stdvec(method).unwrap(),
                );
                pipe.write_all(&[raw::header(raw::REQUEST, 1, body.len()), body].concat())
                    .await
                    .unwrap();
                let (kind, body) = raw::read_answer(&mut pipe).await.unwrap();
                (kind == raw::ERROR).then(|| postcard::from_bytes(&body).unwrap())
            }
        };
        if !error.is_some_and(|error| is_refusal(&error)) {
            open.insert(method.clone());
        }
    }
    open
}

#[tokio::test]
async fn of_all_that_a_node_serves_a_user_may_use_only_what_is_listed_here() {
    let cluster = Cluster::start();
    let (to, client) = (address(&cluster, "n0"), cluster.client().await);
    let methods = client.leaders().network().call(to, &ListMethods).await.unwrap();
    assert!(methods.contains(&("shard.session".into(), None)), "{methods:?}");
    let listed =
        |lists: &[&[&str]]| BTreeSet::from_iter(lists.concat().into_iter().map(String::from));

    // The name is a node's, and must not help.
    let user = add_user(&cluster, "n1").credential;
    assert_eq!(open_to(&user, to, &methods).await, listed(&[FOR_INVITEES, FOR_USERS]));
    let token = text(&cluster.kiln(&words("cluster invite n3=localhost:1")).ok()["token"]);
    let invitee = token.parse::<JoinToken>().unwrap().invitation.pass().unwrap();
    assert_eq!(open_to(&invitee, to, &methods).await, listed(&[FOR_INVITEES]));

    let trust =
        Vec::from_iter(methods.into_iter().filter(|(method, _)| method.starts_with("trust.")));
    assert_eq!(
        open_to(&credential_of(&cluster, "n1"), to, &trust).await,
        listed(&[&["trust.redeem", "trust.share_secrets"]])
    );
}

#[test]
fn only_a_jobs_owner_or_an_operator_may_join_or_cancel_it() {
    let cluster = Cluster::start();
    let [ada, eve, boss] = ["ada", "eve", "boss --operator"].map(|it| add_user(&cluster, it).dir);
    let done = text(&cluster.run(&format!("add 1 2 --cluster {ada}")).ok()["job"]);
    let live = cluster.submit(&format!("timer 1000000 --cluster {ada}"));
    for (verb, job) in [("join", &done), ("join", &live), ("cancel", &live), ("delete", &done)] {
        cluster.kiln(&[verb, job, "--cluster", &eve]).fails("forbidden");
    }
    let start_of_id = &done[..done.len() - 4];
    assert_eq!(cluster.kiln(&["join", start_of_id, "--cluster", &ada]).ok()["result"], 3);
    // If eve could look the whole id up, she would be told that it is forbidden.
    cluster.kiln(&["join", start_of_id, "--cluster", &eve]).fails("unknown_task");
    cluster.kiln(&["cluster", "revoke", "ada", "--cluster", &eve]).fails("forbidden");
    assert_eq!(cluster.kiln(&["join", &done, "--cluster", &boss]).ok()["result"], 3);
    cluster.kiln(&["cancel", &live, "--cluster", &boss]).ok();
}

#[tokio::test]
async fn a_user_cannot_take_the_id_of_a_job_that_another_will_submit() {
    let cluster = Cluster::start();
    let [ada, eve] = ["ada", "eve"].map(|name| add_user(&cluster, name).dir);
    let eve = Client::connect(Settings::read(Path::new(&eve), None).unwrap()).await.unwrap();
    let job = JobRequest::new(cluster.put(&PROBES).parse().unwrap(), "add", &(2, 2)).unwrap();
    let squat = Submit { job: JobId::from_key("ada", "nightly"), ..job.request(eve.new_id(&job)) };
    assert_eq!(eve.leaders().call(&squat).await.unwrap(), Err(SubmitError::Forbidden));
    let rerun = Rerun { task: eve.submit(&job).await.unwrap().root(), job: squat.job };
    assert_eq!(eve.leaders().call(&rerun).await.unwrap(), Ok(Err(SubmitError::Forbidden)));
    assert_eq!(cluster.result(&format!("add 1 2 --key nightly --cluster {ada}")), 3);
}

#[tokio::test]
async fn a_node_gets_no_session_under_anothers_name_or_id_or_with_the_wrong_number_of_shards() {
    let cluster = Cluster::start();
    let client = cluster.client().await;
    let roster =
        client.leaders().call(&kiln_protocol::GetRoster { shard: ShardId(0) }).await.unwrap();
    let leader = client.leaders().watch(ShardId(0)).borrow().unwrap().address;
    let network = Tls::network(&credential_of(&cluster, "n1"), Runtimes::current());
    for (name, id, shard_count, is_welcome) in [
        ("n2", "n2", 2, false),
        ("n1", "n2", 2, false),
        ("n1", "n1", 3, false),
        ("n1", "n1", 2, true),
    ] {
        let mut nodes = roster.nodes.iter().map(|node| node.info.clone());
        let mut info = nodes.find(|info| info.node.id == NodeId::from_name(id)).unwrap();
        info.name = name.into();
        let (requests, mut orders) = network.open::<SessionStream>(leader).await.unwrap();
        let (uptime, attempts, retention, settings) = Default::default();
        let hello = Hello {
            shard: ShardId(0),
            shard_count,
            info,
            uptime,
            attempts,
            retention,
            settings,
            is_arriving: false,
            folder: Default::default(),
        };
        requests.send(&vec![NodeRequest::Hello(Box::new(hello))]).unwrap();
        assert_eq!(orders.recv().await.is_some(), is_welcome, "as {name}, with the id of {id}");
    }
}
