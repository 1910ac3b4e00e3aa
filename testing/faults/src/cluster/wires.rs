//! The network: each node advertises a relay, which can hold back what one node sends another.
//!
//! Each relay is a process, since a hundred nodes have more connections than one process may hold.

use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader, Write},
    net::SocketAddrV4,
    process::{Child, ChildStdout, Command, Stdio},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::task::block_in_place;

use super::relay::{self, Effect, Link, Order};

#[derive(Clone, Copy)]
pub struct Cut(u64);

pub struct Wires(Mutex<Vec<Relay>>);

/// Killed when it is dropped.
struct Relay {
    process: Child,
    answers: BufReader<ChildStdout>,
}

impl Wires {
    /// Takes each node's advertised address and the one where it listens.
    pub fn new(nodes: impl Iterator<Item = [SocketAddrV4; 2]>) -> Result<Self> {
        Ok(Self(Mutex::new(nodes.map(Relay::start).collect::<Result<_>>()?)))
    }

    /// Whether the node's address takes connections, or refuses them.
    pub fn set_open(&self, node: usize, is_open: bool) {
        self.tell(|index| (index == node).then_some(Order::Open(is_open)));
    }

    /// Ends the connections that others have made to the node. Those that it has made stay.
    pub fn hang_up(&self, node: usize) {
        self.tell(|index| (index == node).then_some(Order::HangUp));
    }

    pub fn cut(&self, links: &BTreeSet<Link>, effect: Effect) -> Cut {
        let id = rand::random();
        self.tell(|node| {
            let own = links.iter().filter(|(from, to)| *from == node || *to == node);
            Some(Order::Cut { id, links: own.copied().collect(), effect })
        });
        Cut(id)
    }

    /// Says whether the cut held anything back.
    pub fn heal(&self, Cut(id): Cut) -> bool {
        self.tell(|_| Some(Order::Heal(id)))
    }

    /// Returns once the relays have obeyed, and says whether any answered yes.
    fn tell(&self, order: impl Fn(usize) -> Option<Order>) -> bool {
        let answers = block_in_place(|| {
            let (mut relays, mut told) = (self.0.lock(), Vec::new());
            for (node, relay) in relays.iter_mut().enumerate() {
                if let Some(order) = order(node) {
                    relay.send(&order)?;
                    told.push(relay);
                }
            }
            told.into_iter().map(Relay::answer).collect::<Result<Vec<_>>>()
        });
        answers.expect("a run without its network proves nothing").contains(&true)
    }
}

impl Relay {
    fn start(addresses: [SocketAddrV4; 2]) -> Result<Self> {
        let mut command = Command::new("/proc/self/exe");
        command.arg(relay::COMMAND).args(addresses.map(|it| it.to_string()));
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let answers = BufReader::new(process.stdout.take().context("no pipe")?);
        Ok(Self { process, answers })
    }

    fn send(&mut self, order: &Order) -> Result<()> {
        let line = serde_json::to_string(order)? + "\n";
        Ok(self.process.stdin.as_mut().context("no pipe")?.write_all(line.as_bytes())?)
    }

    fn answer(&mut self) -> Result<bool> {
        let mut line = String::new();
        self.answers.read_line(&mut line)?;
        line.trim().parse().context("a relay has ended")
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
