//! The process that passes on all connections to one node, and obeys orders on its standard input.
//!
//! Held bytes arrive when the cut heals, as TCP's would. Clients are never cut off, so they still
//! reach a leader that has been replaced. But their requests can be made late.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::{Notify, watch},
    task::JoinSet,
    time::sleep,
};

pub const COMMAND: &str = "relay";

const BUFFER_BYTES: usize = 64 * 1024;
/// For each buffer.
const SLOW_LINK_DELAY: Duration = Duration::from_millis(50);
/// Each connection stalls after a random number of writes below this, so any step of a call may be late.
const WRITES_BEFORE_STALL: usize = 3;
/// What follows a late request is later still, so the node has time to act before it sees its caller go.
const AFTER_LATE_REQUEST: Duration = Duration::from_millis(500);
const SMALL_PACKET_BYTES: usize = 1_400;
const RETRY_PAUSE: Duration = Duration::from_millis(5);
const RETRIES: usize = 1_000;

/// From one node to another, by their indices.
pub type Link = (usize, usize);

/// Each is answered with a line: whether it ended a cut that held bytes back.
#[derive(Serialize, Deserialize)]
pub enum Order {
    Open(bool),
    /// Ends the connections that others have made to the node, even across a cut.
    HangUp,
    Cut {
        id: u64,
        links: BTreeSet<Link>,
        effect: Effect,
    },
    Heal(u64),
}

/// What a cut does.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    Holds,
    Slows,
    /// It has no links, and holds back requests on the connections that clients have open.
    StallsClients,
    /// It holds back each TLS record that would fill a packet, and so all that follows it.
    HoldsLarge,
    /// Its one link is from a node to itself, and it holds back all new connections to that node.
    HoldsNew,
}

struct Cut {
    links: BTreeSet<Link>,
    effect: Effect,
    began: Instant,
    held_bytes: AtomicBool,
}

type Cuts = BTreeMap<u64, Cut>;

/// Passes connections from `front` on to `back`, until its standard input ends.
pub fn run(front: SocketAddrV4, back: SocketAddrV4) -> Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let (cuts, mut listening) = (watch::Sender::<Cuts>::default(), JoinSet::new());
    let hang_up = Arc::new(Notify::new());
    for line in io::stdin().lines() {
        let mut healed = None;
        match serde_json::from_str(&line?)? {
            Order::Open(true) => {
                let listener = runtime.block_on(retry(|| TcpListener::bind(front)))?;
                let listen = listen(listener, back, cuts.subscribe(), hang_up.clone());
                listening.spawn_on(listen, runtime.handle());
            }
            Order::Open(false) => runtime.block_on(listening.shutdown()),
            Order::HangUp => hang_up.notify_waiters(),
            Order::Cut { id, links, effect } => {
                let cut = Cut { links, effect, began: Instant::now(), held_bytes: false.into() };
                cuts.send_modify(|it| _ = it.insert(id, cut));
            }
            Order::Heal(id) => cuts.send_modify(|it| healed = it.remove(&id)),
        }
        println!("{}", healed.is_some_and(|cut| cut.held_bytes.into_inner()));
    }
    Ok(())
}

/// A node's address ends in one more than its index. Clients connect from the plain loopback address.
fn node_at(address: SocketAddrV4) -> Option<usize> {
    (*address.ip() != Ipv4Addr::LOCALHOST).then(|| usize::from(address.ip().octets()[3]) - 1)
}

async fn listen(
    listener: TcpListener,
    back: SocketAddrV4,
    cuts: watch::Receiver<Cuts>,
    hang_up: Arc<Notify>,
) {
    loop {
        if let Ok((caller, SocketAddr::V4(from))) = listener.accept().await {
            let connection = connect(caller, node_at(from).zip(node_at(back)), back, cuts.clone());
            let hung_up = hang_up.clone().notified_owned();
            tokio::spawn(async move {
                tokio::select! {
                    _ = connection => {}
                    () = hung_up => {}
                }
            });
        }
    }
}

async fn connect(
    caller: TcpStream,
    link: Option<Link>,
    back: SocketAddrV4,
    mut cuts: watch::Receiver<Cuts>,
) -> io::Result<()> {
    let is_let_in = |cuts: &Cuts| {
        let own = cuts.values().filter(|it| it.effect == Effect::HoldsNew && !it.links.is_empty());
        own.inspect(|cut| cut.held_bytes.store(true, Ordering::Relaxed)).count() == 0
    };
    _ = cuts.wait_for(is_let_in).await;
    // The node may be starting.
    let callee = retry(|| TcpStream::connect(back)).await?;
    caller.set_nodelay(true).and(callee.set_nodelay(true))?;
    let (caller, callee) = (caller.into_split(), callee.into_split());
    tokio::join!(
        pump(caller.0, callee.1, link, link.is_none(), cuts.clone()),
        pump(callee.0, caller.1, link.map(|(from, to)| (to, from)), false, cuts),
    );
    Ok(())
}

async fn pump(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    link: Option<Link>,
    is_from_client: bool,
    mut cuts: watch::Receiver<Cuts>,
) {
    let (mut buffer, mut records) = (Vec::with_capacity(BUFFER_BYTES), Records::default());
    let (opened, mut writes_left) = (Instant::now(), rand::random_range(0..WRITES_BEFORE_STALL));
    let crosses = |cuts: &Cuts, effect: Effect| {
        let across = cuts.values().filter(|cut| cut.effect == effect).filter(|cut| match effect {
            Effect::StallsClients => is_from_client && opened < cut.began,
            _ => link.is_some_and(|it| cut.links.contains(&it)),
        });
        across.inspect(|cut| cut.held_bytes.store(true, Ordering::Relaxed)).count() > 0
    };
    loop {
        buffer.clear();
        let ended = !matches!(from.read_buf(&mut buffer).await, Ok(1..));
        let stalls = crosses(&cuts.borrow(), Effect::StallsClients);
        let is_late = stalls && writes_left == 0;
        writes_left -= usize::from(stalls && !is_late);
        if is_late {
            _ = cuts.wait_for(|cuts| !crosses(cuts, Effect::StallsClients)).await;
        }
        if crosses(&cuts.borrow(), Effect::Slows) {
            sleep(SLOW_LINK_DELAY).await;
        }
        if records.largest_in(&buffer) > SMALL_PACKET_BYTES {
            _ = cuts.wait_for(|cuts| !crosses(cuts, Effect::HoldsLarge)).await;
        }
        // The end of a connection crosses a cut no better than its bytes do.
        if cuts.wait_for(|cuts| !crosses(cuts, Effect::Holds)).await.is_err() || ended {
            return;
        }
        if to.write_all(&buffer).await.is_err() {
            return;
        }
        if is_late {
            sleep(AFTER_LATE_REQUEST).await;
        }
    }
}

/// Follows a connection's TLS records. The size of a read would not do, since a relay that is
/// late reads many small packets at once.
#[derive(Default)]
struct Records {
    header: Vec<u8>,
    left_bytes: usize,
}

impl Records {
    /// The size of the largest record that begins in these next bytes.
    fn largest_in(&mut self, mut bytes: &[u8]) -> usize {
        let mut largest_bytes = 0;
        while let Some((&byte, rest)) = bytes.get(self.left_bytes..).and_then(<[u8]>::split_first) {
            (bytes, self.left_bytes) = (rest, 0);
            self.header.push(byte);
            if let [_, _, _, high, low] = self.header[..] {
                self.left_bytes = u16::from_be_bytes([high, low]).into();
                largest_bytes = largest_bytes.max(self.left_bytes);
                self.header.clear();
            }
        }
        self.left_bytes -= bytes.len();
        largest_bytes
    }
}

async fn retry<T, F: Future<Output = io::Result<T>>>(once: impl Fn() -> F) -> io::Result<T> {
    for _ in 0..RETRIES {
        match once().await {
            Ok(done) => return Ok(done),
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
    once().await
}
