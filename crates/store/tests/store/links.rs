//! A client's link may be slow, and a caller may hang up.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use kiln_net::{NetError, Network, Pipe, Transport, testing::Endpoint};
use kiln_store::StoreClient;
use kiln_types::{Handle, ObjectKind};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split},
    sync::Mutex,
    time::{sleep, timeout},
};

use crate::rig::{MIB, QUICK, Rig, data, eventually};

const PACKET_BYTES: usize = 16 << 10;

/// All of a client's connections take turns on one link.
#[derive(Clone)]
struct SlowLink {
    endpoint: Endpoint,
    bytes_per_s: f64,
    /// The nodes that are not behind it.
    near: Vec<SocketAddr>,
    turn: Arc<Mutex<()>>,
    moved_bytes: Arc<AtomicUsize>,
}

impl SlowLink {
    fn new(rig: &Rig, bytes_per_s: f64) -> Self {
        let (turn, moved_bytes) = Default::default();
        Self {
            endpoint: rig.endpoints[0].clone(),
            bytes_per_s,
            near: Vec::new(),
            turn,
            moved_bytes,
        }
    }

    fn client(&self, rig: &Rig, patience_ms: u64) -> StoreClient {
        let network = Network::new(Arc::new(self.clone()));
        StoreClient::with_patience_ms(network, rig.ledger.clone(), patience_ms)
    }

    async fn carry(self, mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) {
        let mut packet = vec![0; PACKET_BYTES];
        while let Ok(len_bytes @ 1..) = from.read(&mut packet).await {
            let turn = self.turn.lock().await;
            sleep(Duration::from_secs_f64(len_bytes as f64 / self.bytes_per_s)).await;
            drop(turn);
            self.moved_bytes.fetch_add(len_bytes, Relaxed);
            if to.write_all(&packet[..len_bytes]).await.is_err() {
                return;
            }
        }
    }
}

#[async_trait::async_trait]
impl Transport for SlowLink {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        if self.near.contains(&to) {
            return self.endpoint.connect(to).await;
        }
        let (near, relay) = duplex(PACKET_BYTES);
        let (relay, far) = (split(relay), split(self.endpoint.connect(to).await?));
        tokio::spawn(self.clone().carry(relay.0, far.1));
        tokio::spawn(self.clone().carry(far.0, relay.1));
        Ok(Box::new(near))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_over_a_slow_link_outlasts_every_timeout_and_sends_only_its_copies() {
    let rig = Rig::new(8, QUICK);
    let link = SlowLink::new(&rig, 180e3);
    link.client(&rig, 20_000).put_bytes(data(1, 2 * MIB)).await.unwrap();
    let moved_bytes = link.moved_bytes.load(Relaxed);
    assert!(moved_bytes < 5 * 2 * MIB, "{moved_bytes}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_over_a_slow_link_outlasts_its_patience() {
    let rig = Rig::new(3, QUICK);
    let object = rig.client().put_bytes(data(1, 4 * MIB)).await.unwrap().object;
    let client = SlowLink::new(&rig, 500e3).client(&rig, 4_000);
    assert!(client.read(&object, 0..u64::MAX).await.unwrap() == data(1, 4 * MIB));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_submits_lookups_end_with_it() {
    let rig = Rig::new(1, kiln_store::Tuning { patience_ms: 3_600_000, ..QUICK });
    let delay = rig.ledger.delay(&["Named"]);
    let object = Handle { kind: ObjectKind::Blob, len_bytes: 1 << 20, hash: [7; 32] }.into();
    tokio::select! {
        admitted = rig.store(0).admit("eve", &object) => panic!("{admitted:?}"),
        () = eventually("it is looked up", async || delay.outcome.receiver_count() > 0) => {}
    }
    eventually("the lookups end", async || delay.outcome.receiver_count() == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_is_stranded_only_while_all_its_holders_are_down() {
    let mut rig = Rig::new(4, QUICK);
    let object = rig.client().put_bytes(data(1, 100_000)).await.unwrap().object;
    let (holders, client) = (rig.holders(), rig.client());
    rig.stop(holders[0]);
    assert_eq!(client.is_stranded(&object).await, Ok(false));
    rig.holders().into_iter().for_each(|index| rig.stop(index));
    assert_eq!(client.is_stranded(&object).await, Ok(true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_goes_round_two_nodes_that_are_behind_a_slow_link() {
    let rig = Rig::new(5, QUICK);
    let near = rig.endpoints[2..].iter().map(Endpoint::address).collect();
    let client = SlowLink { near, ..SlowLink::new(&rig, 50e3) }.client(&rig, 60_000);
    // One pack over that link would take longer.
    let put = timeout(Duration::from_secs(75), client.put_bytes(data(1, 48 * MIB)));
    put.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_goes_round_three_slow_nodes_that_were_to_keep_the_same_pack() {
    let rig = Rig::new(6, QUICK);
    // The first nodes that are sent a pack turn out to be the slow ones.
    let link = SlowLink::new(&rig, 70e3);
    let network = Network::new(Arc::new(FirstAreSlow { link, slow: Default::default() }));
    let client = StoreClient::with_patience_ms(network, rig.ledger.clone(), 60_000);
    // The three copies share that link, and would take longer.
    let put = timeout(Duration::from_secs(75), client.put_bytes(data(1, 19 * MIB / 10)));
    put.await.unwrap().unwrap();
}

struct FirstAreSlow {
    link: SlowLink,
    slow: parking_lot::Mutex<Vec<SocketAddr>>,
}

#[async_trait::async_trait]
impl Transport for FirstAreSlow {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        let is_slow = {
            let mut slow = self.slow.lock();
            if slow.len() < 3 && !slow.contains(&to) {
                slow.push(to);
            }
            slow.contains(&to)
        };
        if is_slow { self.link.connect(to).await } else { self.link.endpoint.connect(to).await }
    }
}
