//! What a failed relay and a late replica cost the streams that run through relays, on a paused clock.
#![allow(clippy::unwrap_used)]

use std::{net::SocketAddr, sync::Arc, time::Duration};

use futures::future::join_all;
use kiln_net::{
    testing::{Costs, Endpoint, Hub, Processor},
    *,
};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

const SECOND: Duration = Duration::from_secs(1);

/// Sends every message back.
struct Mirror;

impl Stream for Mirror {
    const METHOD: &'static str = "mirror";
    const ACCESS: Access = Access::Node;
    const IS_URGENT: bool = true;
    type Up = (u32, Vec<u8>);
    type Down = (u32, Vec<u8>);
}

/// Notes whom a node dials.
struct Dialler(Endpoint, Mutex<Vec<SocketAddr>>);

#[async_trait::async_trait]
impl Transport for Dialler {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        self.1.lock().push(to);
        self.0.connect(to).await
    }
}

struct Node {
    endpoint: Endpoint,
    dialler: Arc<Dialler>,
    processor: Processor,
    relays: Relays,
    /// Through relays.
    network: Network,
}

struct Farm {
    replica: Node,
    relays: [Node; 4],
    nodes: Vec<Node>,
    /// Has a message for each stream that has ended at the replica.
    ends: mpsc::UnboundedReceiver<()>,
}

impl Farm {
    async fn start(node_count: usize) -> Self {
        let (hub, (ended, ends)) = (Hub::new(), mpsc::unbounded_channel());
        let start = |number: usize| {
            let endpoint = hub.endpoint(&format!("n{number}"), Role::Node);
            let dialler = Arc::new(Dialler(endpoint.clone(), Mutex::default()));
            let (network, processor) = (Network::new(dialler.clone()), Processor::default());
            let relays =
                Relays::new(&network, endpoint.prover(), endpoint.address(), number as u64);
            let (mut router, ended) = (Router::new(), ended.clone());
            router.on_stream::<Mirror, _>(move |_, sender, mut receiver| {
                let ended = ended.clone();
                async move {
                    while let Some(message) = receiver.recv().await {
                        _ = sender.send(&message);
                    }
                    _ = ended.send(());
                }
            });
            relays.serve(&mut router);
            endpoint.run_on(&processor);
            endpoint.serve(router);
            tokio::spawn(relays.clone().run(|_| {}));
            Node { endpoint, dialler, processor, network: network.through(&relays), relays }
        };
        let (replica, relays) = (start(0), [1, 2, 3, 4].map(start));
        let nodes = Vec::from_iter((5..5 + node_count).map(start));
        for node in relays.iter().chain(&nodes) {
            let ranking = Vec::from_iter(relays.iter().map(|it| it.endpoint.address()));
            node.relays.set_plan(ranking, [replica.endpoint.address()].into());
        }
        sleep(10 * SECOND).await;
        Self { replica, relays, nodes, ends }
    }

    async fn open(&self) -> (Sender<(u32, Vec<u8>)>, Receiver<(u32, Vec<u8>)>) {
        let (sender, mut receiver) =
            self.nodes[0].network.open::<Mirror>(self.replica.endpoint.address()).await.unwrap();
        sender.send(&(0, Vec::new())).unwrap();
        receiver.recv().await.unwrap();
        (sender, receiver)
    }

    /// Every node finds the replica late, twice a second.
    async fn check_ways_for(&self, time: Duration) {
        let check = async |(number, node): (usize, &Node)| {
            let end = Instant::now() + time;
            sleep(Duration::from_millis(number as u64 % 500)).await;
            while Instant::now() < end {
                node.relays.check_way_to(self.replica.endpoint.address());
                sleep(SECOND / 2).await;
            }
        };
        join_all(self.nodes.iter().enumerate().map(check)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_outlives_three_relays_with_no_gap_and_no_repeat() {
    for harm in [Endpoint::stop, Endpoint::stall, Endpoint::cut] {
        let mut farm = Farm::start(1).await;
        // Frames are then on their way in both directions whenever a relay fails.
        let slow = Costs { backlog: Duration::from_millis(3), ..Costs::default() };
        farm.relays.iter().for_each(|it| it.processor.set_costs(slow));
        let (sender, mut receiver) = farm.open().await;
        let message = |number: u32| (number, vec![number as u8; number as usize % 50 * 700]);
        let send = async {
            for number in 0..3_000 {
                if number % 1_000 == 500 {
                    harm(&farm.relays[number as usize / 1_000].endpoint);
                }
                sender.send(&message(number)).unwrap();
                sleep(Duration::from_millis(3)).await;
            }
        };
        let receive = async {
            for number in 0..3_000 {
                assert!(receiver.recv().await == Some(message(number)), "{number} is missing");
            }
        };
        tokio::join!(send, receive, farm.check_ways_for(12 * SECOND));
        assert!(farm.ends.try_recv().is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_sees_a_stream_end_at_once_with_its_node_or_in_a_second_if_the_relay_dies_too() {
    for (does_relay_die, limit) in [(false, SECOND / 100), (true, SECOND + SECOND / 100)] {
        let mut farm = Farm::start(1).await;
        let _stream = farm.open().await;
        if does_relay_die {
            farm.nodes[0].endpoint.cut();
            farm.relays[0].endpoint.stop();
        } else {
            farm.nodes[0].endpoint.stop();
        }
        timeout(limit, farm.ends.recv()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_sees_a_stream_end_at_once_with_its_replica() {
    let farm = Farm::start(1).await;
    let (_sender, mut receiver) = farm.open().await;
    farm.replica.endpoint.stop();
    assert_eq!(timeout(SECOND / 100, receiver.recv()).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn nodes_that_find_a_replica_late_cost_it_no_more_than_their_relays_do() {
    let farm = Farm::start(200).await;
    farm.replica.processor.take_counts();
    farm.check_ways_for(10 * SECOND).await;
    let (_, size_bytes) = farm.replica.processor.take_counts();
    // That is ten pings and echoes a second, on each of two trunks.
    assert!(size_bytes <= 10 * 10 * 2 * 2 * 13, "{size_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn no_node_dials_a_replica_that_is_far_behind_and_still_sending() {
    let farm = Farm::start(20).await;
    let (sender, _receiver) = farm.open().await;
    let behind = Costs { backlog: SECOND + SECOND / 4, ..Costs::default() };
    farm.replica.processor.set_costs(behind);
    let replica = farm.replica.endpoint.address();
    for number in 0..30 {
        sender.send(&(number, Vec::new())).unwrap();
        // Its first late answers are then on their way.
        if number < 6 {
            sleep(SECOND / 2).await;
            continue;
        }
        farm.nodes[number as usize % 20].relays.note_call_from(replica);
        farm.check_ways_for(SECOND / 2).await;
    }
    assert_eq!(farm.nodes.iter().filter(|it| it.dialler.1.lock().contains(&replica)).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_node_waits_for_a_replica_that_is_slow_to_accept_a_stream_and_still_sending() {
    let farm = Farm::start(2).await;
    let (sender, _receiver) = farm.open().await;
    farm.replica.processor.set_costs(Costs { backlog: 3 * SECOND, ..Costs::default() });
    tokio::spawn(async move {
        while sender.send(&(0, Vec::new())).is_ok() {
            sleep(SECOND / 2).await;
        }
    });
    sleep(10 * SECOND).await;
    let began = Instant::now();
    farm.nodes[1].network.open::<Mirror>(farm.replica.endpoint.address()).await.unwrap();
    assert!(began.elapsed() >= 6 * SECOND, "it was not kept waiting");
}
