//! Runs many light nodes in one process, so that one machine can put a large farm's load on real leaders.
//!
//! A stand-in has the product's own network, worker and store, with a credential and sockets
//! of its own. It has no replica, no reuse store and no sandbox. It runs only the tasks of
//! `kiln bench replay --compute sleep`, in native code. `bench/stand_ins.py` starts and measures them.

mod node;
mod replay;

use std::{
    collections::BTreeMap,
    fs,
    io::stdin,
    net::{Ipv4Addr, SocketAddrV4},
    num::NonZeroU32,
    path::PathBuf,
};

use anyhow::{Result, bail};
use clap::Parser;
use kiln_client::{AUTHORITY_FILE, ClusterFile};
use kiln_net::{Authority, Role};
use tracing_subscriber::{filter::Targets, prelude::*};

use crate::node::{Group, StandInConfig};

/// Runs stand-in nodes until standard input closes.
///
/// Each line of input is `kill NUMBER` or `start NUMBER`, for the thread whose first stand-in has that number.
#[derive(Parser)]
struct Args {
    /// The cluster's folder, with its authority. Plan the cluster with `--replicas-on`.
    #[arg(long)]
    cluster: PathBuf,
    /// Where the stand-ins keep their objects. They block while they write, so use a folder in memory.
    #[arg(long)]
    data: PathBuf,
    /// Where stand-in `s0` listens. `sN` has the same port, N addresses later.
    #[arg(long, default_value = "127.128.0.1:7000")]
    base_address: SocketAddrV4,
    /// The number of this process's first stand-in.
    #[arg(long, default_value_t = 0)]
    first: u32,
    /// How many to run. Each may need 130 descriptors.
    #[arg(long)]
    count: u32,
    /// How many share a thread.
    #[arg(long, default_value = "10")]
    per_thread: NonZeroU32,
    /// How many tasks each runs at once.
    #[arg(long, default_value_t = 1)]
    slots: u32,
    /// What is written to standard error.
    #[arg(long, env = "KILN_LOG", default_value = "warn")]
    log: Targets,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let lines = tracing_subscriber::fmt::layer().with_writer(std::io::stderr);
    tracing_subscriber::registry().with(lines.with_ansi(false)).with(args.log).init();
    let cluster = ClusterFile::read(&args.cluster)?;
    let authority = Authority::from_pem(&fs::read_to_string(args.cluster.join(AUTHORITY_FILE))?)?;
    let contacts = cluster.contact_addresses();
    let configure = |number: u32| {
        let name = format!("s{number}");
        let ip = Ipv4Addr::from_bits(args.base_address.ip().to_bits() + number);
        Ok(StandInConfig {
            credential: authority.issue(&name, Role::Node)?,
            address: (ip, args.base_address.port()).into(),
            dir: args.data.join(&name),
            contacts: contacts.clone(),
            shard_count: cluster.shards.len() as u16,
            slots: args.slots,
        })
    };
    let end = args.first + args.count;
    let start = |first: u32| {
        let numbers = first..end.min(first + args.per_thread.get());
        Group::start(numbers.map(configure).collect::<Result<_>>()?)
    };
    let mut running = BTreeMap::new();
    for first in (args.first..end).step_by(args.per_thread.get() as usize) {
        running.insert(first, start(first)?);
    }
    for line in stdin().lines() {
        match line?.split_once(' ') {
            Some(("kill", first)) => drop(running.remove(&first.parse()?)),
            Some(("start", first)) => _ = running.insert(first.parse()?, start(first.parse()?)?),
            _ => bail!("write `kill NUMBER` or `start NUMBER`"),
        }
    }
    std::process::exit(0)
}
