//! The network: each node advertises a proxy here, which can hold back what one node sends another.
//!
//! Held bytes arrive when the cut heals, as TCP's would. Clients are never cut off, so they still
//! reach a leader that has been deposed.

use std::{
    collections::BTreeSet,
    io,
    net::{SocketAddr, SocketAddrV4},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::watch,
    task::{JoinHandle, spawn_blocking},
    time::sleep,
};

use super::owner;

const BUFFER_BYTES: usize = 64 * 1024;
const RETRY_PAUSE: Duration = Duration::from_millis(5);
const LOOKUPS: usize = 3;
const RETRIES: usize = 1_000;

/// From one node to another, by their indices.
pub type Link = (usize, usize);

pub struct Cut {
    links: BTreeSet<Link>,
    held_bytes: AtomicBool,
}

pub struct Wires {
    cuts: watch::Sender<Vec<Arc<Cut>>>,
    /// The processes that may connect, each with its node unless it is a client.
    pids: Mutex<Vec<(u32, Option<usize>)>>,
}

impl Wires {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            cuts: watch::Sender::default(),
            pids: Mutex::new(vec![(std::process::id(), None)]),
        })
    }

    /// Lets a process connect: a node's, or else a client's.
    pub fn admit(&self, pid: u32, node: Option<usize>) {
        let mut pids = self.pids.lock();
        pids.retain(|&(known, _)| known != pid && Path::new(&format!("/proc/{known}")).exists());
        pids.insert(0, (pid, node));
    }

    pub fn cut(&self, links: BTreeSet<Link>) -> Arc<Cut> {
        let cut = Arc::new(Cut { links, held_bytes: false.into() });
        self.cuts.send_modify(|cuts| cuts.push(cut.clone()));
        cut
    }

    /// Says whether the cut held anything back.
    pub fn heal(&self, cut: &Arc<Cut>) -> bool {
        self.cuts.send_modify(|cuts| cuts.retain(|other| !Arc::ptr_eq(other, cut)));
        cut.held_bytes.load(Ordering::Relaxed)
    }

    /// Passes connections from `front` on to `back`. Once the task is aborted they are refused.
    pub async fn proxy(
        self: Arc<Self>,
        node: usize,
        front: SocketAddrV4,
        back: SocketAddrV4,
    ) -> io::Result<JoinHandle<()>> {
        let listener = retry(|| TcpListener::bind(front)).await?;
        Ok(tokio::spawn(async move {
            loop {
                if let Ok((caller, SocketAddr::V4(from))) = listener.accept().await {
                    tokio::spawn(self.clone().connect(caller, from, front, back, node));
                }
            }
        }))
    }

    async fn connect(
        self: Arc<Self>,
        caller: TcpStream,
        from: SocketAddrV4,
        front: SocketAddrV4,
        back: SocketAddrV4,
        node: usize,
    ) -> io::Result<()> {
        let source = self.source(from, front).await?;
        // The node may be starting.
        let callee = retry(|| TcpStream::connect(back)).await?;
        caller.set_nodelay(true).and(callee.set_nodelay(true))?;
        let (caller, callee) = (caller.into_split(), callee.into_split());
        tokio::join!(
            self.pump(caller.0, callee.1, source.map(|source| (source, node))),
            self.pump(callee.0, caller.1, source.map(|source| (node, source))),
        );
        Ok(())
    }

    /// A connection whose source is not certain is never let through, or it would escape every cut.
    async fn source(&self, from: SocketAddrV4, to: SocketAddrV4) -> io::Result<Option<usize>> {
        for _ in 0..LOOKUPS {
            let pids = self.pids.lock().clone();
            if let Some(source) = spawn_blocking(move || owner::find(from, to, &pids)).await? {
                return Ok(source);
            }
            // Its process may be about to be admitted.
            sleep(RETRY_PAUSE).await;
        }
        Err(io::ErrorKind::NotFound.into())
    }

    async fn pump(&self, mut from: OwnedReadHalf, mut to: OwnedWriteHalf, link: Option<Link>) {
        let (mut buffer, mut cuts) = (Vec::with_capacity(BUFFER_BYTES), self.cuts.subscribe());
        let is_open = |cuts: &Vec<Arc<Cut>>| {
            let across = cuts.iter().filter(|cut| link.is_some_and(|it| cut.links.contains(&it)));
            across.inspect(|cut| cut.held_bytes.store(true, Ordering::Relaxed)).count() == 0
        };
        loop {
            buffer.clear();
            let ended = !matches!(from.read_buf(&mut buffer).await, Ok(1..));
            // The end of a connection crosses a cut no better than its bytes do.
            if cuts.wait_for(is_open).await.is_err() || ended {
                return;
            }
            if to.write_all(&buffer).await.is_err() {
                return;
            }
        }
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
