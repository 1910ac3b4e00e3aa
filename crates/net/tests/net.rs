//! What callers may rely on, over real TLS and over the in-process transport.
#![allow(clippy::unwrap_used)]

use std::{fs::File, net::SocketAddr, time::Duration};

use bytes::Bytes;
use futures::future::{pending, try_join_all};
use kiln_net::{testing::Hub, *};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tokio::{
    io::AsyncWriteExt,
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

macro_rules! call {
    ($name:ident($body:ty) -> $reply:ty, $lane:ident, $access:ident) => {
        #[derive(Serialize, Deserialize)]
        struct $name($body);

        impl Call for $name {
            const METHOD: &'static str = stringify!($name);
            const LANE: Lane = Lane::$lane;
            const ACCESS: Access = Access::$access;
            type Reply = $reply;
        }
    };
}
call!(Echo(Bytes) -> Bytes, Bulk, Anyone);
call!(Sleep(Duration) -> (), Control, Anyone);
call!(WhoAmI(()) -> String, Control, Node);
call!(Hang(()) -> (), Control, Anyone);
call!(Block(()) -> (), Bulk, Anyone);

struct Double;

impl Stream for Double {
    const METHOD: &'static str = "double";
    const ACCESS: Access = Access::Node;
    type Up = u64;
    type Down = u64;
}

const NOW: Sleep = Sleep(Duration::ZERO);

fn router() -> Router {
    let mut router = Router::new();
    router.on_call(|_, Echo(bytes)| async { bytes });
    router.on_call(|_, Sleep(time)| sleep(time));
    router.on_call(|peer, WhoAmI(())| async move { peer.name.clone() });
    router.on_stream::<Double, _>(|_, sender, mut receiver| async move {
        while let Some(number) = receiver.recv().await {
            sender.send(&(2 * number)).unwrap();
        }
    });
    router
}

fn listen(credential: &Credential, router: Router, runtimes: Runtimes) -> (Server, SocketAddr) {
    let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.address();
    (listener.serve(credential, router, runtimes).unwrap(), address)
}

fn cluster() -> (Authority, Server, SocketAddr) {
    let authority = Authority::from_pem(&Authority::generate().unwrap().to_pem()).unwrap();
    let (server, to) =
        listen(&authority.issue("n0", Role::Node).unwrap(), router(), Runtimes::current());
    (authority, server, to)
}

fn network(authority: &Authority, name: &str, role: Role) -> Network {
    Tls::network(&authority.issue(name, role).unwrap(), Runtimes::current())
}

#[tokio::test]
async fn calls_beyond_the_bound_wait_their_turn_and_get_their_own_replies() {
    let (authority, _server, to) = cluster();
    let network = &network(&authority, "ada", Role::User);
    let echo = |n: usize| async move {
        let bytes = Bytes::from(vec![n as u8; if n.is_multiple_of(100) { 9 << 20 } else { n }]);
        network.call(to, &Echo(bytes.clone())).await.map(|reply| assert!(reply == bytes))
    };
    try_join_all((0..1000).map(echo)).await.unwrap();
    let reply = network.call(to, &Echo(vec![0; MAX_FRAME_BYTES].into())).await;
    assert!(matches!(reply, Err(NetError::Oversized { .. })));
}

#[tokio::test]
async fn a_user_cannot_act_as_a_node() {
    let (authority, _server, to) = cluster();
    assert_eq!(network(&authority, "n1", Role::Node).call(to, &WhoAmI(())).await.unwrap(), "n1");
    let user = network(&authority, "ada", Role::User);
    assert!(matches!(user.call(to, &WhoAmI(())).await, Err(NetError::Denied(_))));
    assert!(matches!(user.open::<Double>(to).await, Err(NetError::Denied(_))));
    let (_impostor, to) =
        listen(&authority.issue("eve", Role::Operator).unwrap(), router(), Runtimes::current());
    assert!(matches!(user.call(to, &NOW).await, Err(NetError::Untrusted(_))));
}

#[tokio::test]
async fn a_tunnel_keeps_its_openers_name_and_leads_only_where_it_may() {
    let (authority, _other_server, elsewhere) = cluster();
    let mut far_end = Router::new();
    far_end.on_stream::<Double, _>(|peer, sender, _| async move {
        sender.send(&u64::from(peer.name == "opener")).unwrap();
    });
    let start = |name, router| {
        listen(&authority.issue(name, Role::Node).unwrap(), router, Runtimes::current())
    };
    let ((_far_server, to), mut between) = (start("far", far_end), Router::new());
    network(&authority, "via", Role::Node).serve_tunnels(&mut between, move |it| it == to);
    let (_server, via) = start("via", between);

    let opener = network(&authority, "opener", Role::Node);
    assert_eq!(opener.open_via::<Double>(via, to).await.unwrap().1.recv().await, Some(1));
    assert!(opener.open_via::<Double>(via, elsewhere).await.is_err());
    let opened = network(&authority, "ada", Role::User).open_via::<Double>(via, to).await;
    assert_eq!(opened.err(), Some(NetError::Denied("tunnels".into())));
}

#[tokio::test]
async fn a_stranger_is_refused_even_if_it_trusts_the_cluster() {
    let (authority, _server, to) = cluster();
    let authority_pem = authority.to_pem();
    let stranger = Authority::generate().unwrap().issue("eve", Role::Node).unwrap();
    let end = "-----END CERTIFICATE-----";
    let (root, own) =
        (authority_pem.split_once(end).unwrap().0, stranger.pem().split_once(end).unwrap().1);
    for credential in [Credential::from_pem(&[root, end, own].concat()).unwrap(), stranger] {
        let reply = Tls::network(&credential, Runtimes::current()).call(to, &NOW).await;
        assert!(matches!(reply, Err(NetError::Untrusted(_))), "{reply:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refusal_is_heard_however_much_was_sent_behind_the_hello() {
    let authority = Authority::generate().unwrap();
    let starting = authority.issue("n0", Role::Node).unwrap();
    starting.revocations().mark_stale();
    let (_server, to) = listen(&starting, router(), Runtimes::current());
    for size_bytes in (0..=22).map(|bits| 1 << bits) {
        let (ada, call) =
            (network(&authority, "ada", Role::User), Echo(vec![0; size_bytes].into()));
        assert_eq!(ada.call(to, &call).await, Err(NetError::Starting), "{size_bytes} bytes");
    }
}

#[tokio::test]
async fn a_closed_port_is_reported_as_refused() {
    let (authority, server, to) = cluster();
    let network = network(&authority, "ada", Role::User);
    network.call(to, &NOW).await.unwrap();
    drop(server);
    let refused = async { while network.call(to, &NOW).await != Err(NetError::Refused) {} };
    timeout(Duration::from_secs(30), refused).await.unwrap();
}

#[tokio::test]
async fn a_stream_keeps_its_order_and_flushes_when_dropped() {
    let (authority, _server, to) = cluster();
    let (sender, mut receiver) =
        network(&authority, "n1", Role::Node).open::<Double>(to).await.unwrap();
    (0..100_000).for_each(|number| sender.send(&number).unwrap());
    drop(sender);
    for number in 0..100_000 {
        assert_eq!(receiver.recv().await, Some(2 * number));
    }
    assert_eq!(receiver.recv().await, None);
}

#[tokio::test]
async fn control_calls_are_answered_while_the_bulk_runtime_is_stuck() {
    let bulk =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (stuck, mut is_stuck) = mpsc::unbounded_channel();
    let mut router = router();
    router.on_call(move |_, Block(())| {
        let (release, released) = std::sync::mpsc::channel::<()>();
        stuck.send(release).unwrap();
        async move { released.recv().unwrap_or(()) }
    });
    let authority = Authority::generate().unwrap();
    let runtimes = Runtimes { bulk: bulk.handle().clone(), ..Runtimes::current() };
    let (_server, to) = listen(&authority.issue("n0", Role::Node).unwrap(), router, runtimes);
    let network = network(&authority, "ada", Role::User);
    network.call(to, &NOW).await.unwrap();
    let control = async {
        let _release = is_stuck.recv().await;
        for _ in 0..100 {
            network.call(to, &NOW).await.unwrap();
        }
    };
    let _ = tokio::join!(network.call(to, &Block(())), control);
    bulk.shutdown_background();
}

#[tokio::test]
async fn an_express_call_is_dialled_and_answered_while_both_bulk_runtimes_are_stuck() {
    let express = tokio::runtime::Runtime::new().unwrap();
    kiln_net::express::install(express.handle().clone());
    // Nothing ever drives it.
    let bulk = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let runtimes = Runtimes { bulk: bulk.handle().clone(), ..Runtimes::current() };
    let mut router = Router::new();
    router.on_call(|_, Block(())| async { assert!(kiln_net::express::current().is_some()) });
    let authority = Authority::generate().unwrap();
    let [holder, reader] = ["n0", "n1"].map(|name| authority.issue(name, Role::Node).unwrap());
    let (_server, to) = listen(&holder, router, runtimes.clone());
    let network = Tls::network(&reader, runtimes);
    let ordinary = Block(());
    let same_network = network.clone();
    tokio::select! {
        biased;
        _ = network.call(to, &ordinary) => panic!("the bulk runtime is stuck"),
        reply = express.spawn(async move { same_network.call(to, &Block(())).await }) => {
            reply.unwrap().unwrap()
        }
    }
    bulk.shutdown_background();
    express.shutdown_background();
}

#[tokio::test(start_paused = true)]
async fn a_handler_is_dropped_when_its_caller_hangs_up() {
    let node = Hub::new().endpoint("n0", Role::Node);
    let (started, mut handlers) = mpsc::unbounded_channel();
    let mut router = Router::new();
    router.on_call(move |_, Hang(())| {
        let (alive, dropped) = tokio::sync::oneshot::channel::<()>();
        started.send(dropped).unwrap();
        async move { (pending::<()>().await, drop(alive)).0 }
    });
    node.serve(router);
    let network = node.network();
    timeout(Duration::from_secs(1), network.call(node.address(), &Hang(()))).await.unwrap_err();
    timeout(Duration::from_secs(1), handlers.recv().await.unwrap()).await.unwrap().unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_slow_handler_is_not_mistaken_for_silence() {
    let node = Hub::new().endpoint("n0", Role::Node);
    node.serve(router());
    node.network().call(node.address(), &Sleep(Duration::from_secs(600))).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_silent_connection_fails_its_calls() {
    let node = Hub::new().endpoint("n0", Role::Node);
    node.serve(router());
    let network = node.network();
    network.call(node.address(), &NOW).await.unwrap();
    node.cut();
    assert_eq!(network.call(node.address(), &NOW).await, Err(NetError::Silent));
}

#[tokio::test(start_paused = true)]
async fn impatient_callers_get_through_soon_after_a_partition_heals() {
    for cut_ms in [100, 1000, 20_000] {
        let node = Hub::new().endpoint("n0", Role::Node);
        node.serve(router());
        let (network, to) = (node.network(), node.address());
        network.call(to, &NOW).await.unwrap();
        node.cut();
        let heal = async {
            sleep(Duration::from_millis(cut_ms)).await;
            node.heal();
            Instant::now()
        };
        let time_limit = Duration::from_millis(100);
        let retry =
            async { while timeout(time_limit, network.call(to, &NOW)).await != Ok(Ok(())) {} };
        let (healed_at, ()) = tokio::join!(heal, retry);
        assert!(healed_at.elapsed() <= Duration::from_millis(1300), "{:?}", healed_at.elapsed());
    }
}

#[tokio::test]
async fn many_streams_are_served_by_more_than_the_control_thread_and_a_few_by_that_alone() {
    let (mut router, control) = (Router::new(), std::thread::current().id());
    router.on_stream::<Double, _>(move |_, sender, mut receiver| async move {
        while receiver.recv().await.is_some() {
            sender.send(&u64::from(std::thread::current().id() != control)).unwrap();
        }
    });
    let authority = Authority::generate().unwrap();
    let (_server, to) =
        listen(&authority.issue("n0", Role::Node).unwrap(), router, Runtimes::current());
    let (network, mut open, mut moved) = (network(&authority, "n1", Role::Node), vec![], vec![]);
    for _ in 0..300 {
        let (sender, mut receiver) = network.open::<Double>(to).await.unwrap();
        sender.send(&0).unwrap();
        moved.push(receiver.recv().await.unwrap());
        open.push((sender, receiver));
    }
    assert_eq!((moved[0], moved[200], moved[299]), (0, 0, 1));
}

/// Gives this process 1,000 descriptors, and takes all but `count` of them.
fn leave_descriptors(count: usize) -> Vec<File> {
    setrlimit(Resource::Nofile, Rlimit { current: Some(1000), ..getrlimit(Resource::Nofile) })
        .unwrap();
    let mut files = Vec::from_iter(std::iter::from_fn(|| File::open("/dev/null").ok()));
    files.truncate(files.len() - count);
    files
}

#[tokio::test]
async fn as_descriptors_run_out_sessions_are_refused_first_and_replicas_never() {
    use Precedence::*;
    let (authority, _server, to) = cluster();
    let kinds = [IdleSession, BusySession, Node, Person, Replica];
    let mut networks = Vec::new();
    for (left_count, refused_count) in [(235, 0), (175, 2), (125, 3), (75, 4)] {
        let mut files = leave_descriptors(left_count);
        for (place, precedence) in kinds.into_iter().enumerate() {
            // The dialler is in this process too, so it is given a descriptor from the plentiful end.
            files.remove(0);
            let network = network(&authority, "n", Role::Node).with_precedence(precedence);
            let opened = network.open::<Double>(to).await;
            let refusal = (place < refused_count).then_some(NetError::Overloaded);
            assert_eq!(opened.as_ref().err(), refusal.as_ref(), "{precedence:?} of {left_count}");
            assert_eq!(network.is_busy(to), refusal.is_some());
            files.extend(refusal.map(|_| File::open("/dev/null").unwrap()));
            networks.push(opened);
        }
    }
    let (_files, own) = (leave_descriptors(25), network(&authority, "n", Role::Node));
    assert!(own.call(to, &NOW).await.unwrap_err().is_for_lack_of_descriptors());
    own.with_precedence(Replica).call(to, &NOW).await.unwrap();
}

#[tokio::test]
async fn a_dialler_that_is_told_to_wait_keeps_its_place_for_longer_than_a_dial_may_take() {
    let (authority, _server, to) = cluster();
    let door = tokio::net::TcpListener::bind(("127.0.0.1", 0)).await.unwrap();
    let (network, address) = (network(&authority, "n", Role::Node), door.local_addr().unwrap());
    tokio::spawn(async move {
        let (mut dialler, _) = door.accept().await.unwrap();
        for _ in 0..14 {
            dialler.write_all(&[0; 5]).await.unwrap();
            sleep(Duration::from_millis(500)).await;
        }
        let mut node = tokio::net::TcpStream::connect(to).await.unwrap();
        _ = tokio::io::copy_bidirectional(&mut dialler, &mut node).await;
    });
    network.call(address, &NOW).await.unwrap();
}

#[tokio::test]
async fn a_node_that_is_short_of_descriptors_closes_idle_connections_and_no_others() {
    let (authority, _server, to) = cluster();
    let _files = leave_descriptors(250);
    let nodes = Vec::from_iter((0..20).map(|_| network(&authority, "n", Role::Node)));
    let (session, mut doubled) = nodes[0].open::<Double>(to).await.unwrap();
    let (busy, long) = (network(&authority, "busy", Role::Node), Sleep(Duration::from_secs(3600)));
    let crowd = async {
        for node in &nodes {
            node.call(to, &NOW).await.unwrap();
        }
        while nodes.iter().filter(|it| it.is_connected(to, Lane::Control)).count() > 4 {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        ended = busy.call(to, &long) => panic!("{ended:?}"),
        thinned = timeout(Duration::from_secs(60), crowd) => thinned.unwrap(),
    }
    session.send(&21).unwrap();
    assert_eq!(doubled.recv().await, Some(42));
    nodes[0].call(to, &NOW).await.unwrap();
}

call!(Count((Vec<String>, Vec<u64>)) -> usize, Control, Anyone);

#[tokio::test]
async fn a_users_control_request_is_bounded_before_it_is_decoded() {
    let (authority, mut router) = (Authority::generate().unwrap(), Router::new());
    router.on_call(|_, Count((strings, _))| async move { strings.len() });
    let (_server, to) =
        listen(&authority.issue("n0", Role::Node).unwrap(), router, Runtimes::current());
    let [user, node] = [Role::User, Role::Node].map(|role| network(&authority, "eve", role));
    assert_eq!(
        user.call(to, &Count((vec!["a".repeat(500); 10_000], Vec::new()))).await,
        Ok(10_000)
    );
    for excessive in
        [Count((vec![String::new(); 100_000], Vec::new())), Count((Vec::new(), vec![0; 3 << 20]))]
    {
        assert!(matches!(user.call(to, &excessive).await, Err(NetError::Excessive { .. })));
        assert_eq!(node.call(to, &excessive).await, Ok(excessive.0.0.len()));
    }
}

#[tokio::test]
async fn processes_that_each_hold_the_connection_that_the_other_needs_both_go_on() {
    let authority = Authority::generate().unwrap();
    let nodes = ["n0", "n1"].map(|name| {
        let limits = UserLimitsConfig { user_connections: 1, ..Default::default() };
        let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap().with_limits(limits);
        let (to, credential) = (listener.address(), authority.issue(name, Role::Node).unwrap());
        (listener.serve(&credential, router(), Runtimes::current()).unwrap(), to)
    });
    let [one, other] = [(); 2].map(|()| network(&authority, "ada", Role::User));
    one.call(nodes[0].1, &NOW).await.unwrap();
    other.call(nodes[1].1, &NOW).await.unwrap();
    assert_eq!(one.call(nodes[1].1, &NOW).await, Err(NetError::TooManyConnections));
    assert!(one.is_crowded_out());
    let retries = async {
        while other.call(nodes[0].1, &NOW).await.is_err() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(30), retries).await.unwrap();
}
