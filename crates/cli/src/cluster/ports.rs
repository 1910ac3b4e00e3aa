//! Addresses for a local cluster.
//!
//! A node keeps its address while it is down, but nothing holds its port during that time. To avoid
//! collisions, each cluster uses a random one of the 16 million loopback addresses, and ports below
//! the range that the kernel gives to outgoing connections.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::Range,
};

use anyhow::{Result, ensure};
use rand::random_range;

const FIRST_PORTS: Range<u16> = 10_000..20_000;
const EPHEMERAL_PORTS_START: u16 = 32_768;

/// Finds `count` addresses that are free now.
pub fn pick(count: usize) -> Result<Vec<SocketAddr>> {
    let own = Ipv4Addr::new(127, random_range(1..255), random_range(0..=255), random_range(1..255));
    // Some systems route only 127.0.0.1.
    let ip = if TcpListener::bind((own, 0)).is_ok() { own } else { Ipv4Addr::LOCALHOST };
    let candidates =
        (random_range(FIRST_PORTS)..EPHEMERAL_PORTS_START).map(|port| SocketAddr::from((ip, port)));
    let free: Vec<_> = candidates.filter(|at| TcpListener::bind(at).is_ok()).take(count).collect();
    ensure!(free.len() == count, "only {} ports are free; ask for fewer nodes", free.len());
    Ok(free)
}
