//! Keeps a copy of a node's folder from acting as the node.
//!
//! A folder records the address that it runs at, and starts at no other until an operator has moved it.
//! The shards record the address too, and let a node change it only while it is *arriving*: from when its
//! folder is new or has been moved until it has joined them. So the machine that it left cannot come back.
//! If that was still arriving itself, the shards tell the two apart by the folder's count of moves.

use std::{collections::BTreeSet, fs, io, net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context as _, Result, bail, ensure};
use kiln_consensus::{FolderDisk, addresses_of_replicas};
use kiln_net::{Listener, Network, Runtimes, Tls};
use kiln_protocol::{
    Identify,
    session::{FolderStamp, PROBE_TIMEOUT},
};
use kiln_types::{NodeId, NodeRef};
use kiln_worker::Worker;
use tokio::time::{sleep, timeout};

use super::{
    belonging::{read_marks, write_marks},
    data_dir,
    preflight::ResolvedConfig,
};
use crate::NodeConfig;

const ADDRESS_PREFIX: &str = "address-";
const STAMP_PREFIX: &str = "folder-";
const ARRIVING: &str = "arriving";
const CHECK_JOINED_EVERY: Duration = Duration::from_millis(20);
const CHECK_ADDRESS_EVERY: Duration = Duration::from_secs(5);

/// Where a folder has run, and where its configuration puts it now.
pub(super) struct Home {
    dir: PathBuf,
    /// The address as the configuration has it, which may be a name.
    written: String,
    /// Each address that is marked, and how it was written. A folder of format 7 has none.
    marked: Vec<(SocketAddr, String)>,
    /// Whether it has an `advertise`, which may lead to another machine.
    is_advertised: bool,
    /// The stamps that are marked. There are two if a move was interrupted, and the later one counts.
    stamps: Vec<FolderStamp>,
    is_arriving: bool,
    has_joined: bool,
}

impl Home {
    pub(super) fn read(config: &NodeConfig, has_joined: bool) -> Result<Self> {
        let parse = |mark: &String| {
            let (address, written) = mark.strip_prefix(ADDRESS_PREFIX)?.split_once('@')?;
            Some((address.parse().ok()?, written.into()))
        };
        let parse_stamp = |mark: &String| {
            let (id, move_count) = mark.strip_prefix(STAMP_PREFIX)?.split_once('-')?;
            Some(FolderStamp { id: id.parse().ok()?, move_count: move_count.parse().ok()? })
        };
        let marks = read_marks(&config.dir)?;
        Ok(Self {
            dir: config.dir.clone(),
            written: config.advertise.clone().unwrap_or_else(|| config.listen.to_string()),
            marked: marks.iter().filter_map(parse).collect(),
            stamps: marks.iter().filter_map(parse_stamp).collect(),
            is_advertised: config.advertise.is_some(),
            is_arriving: !has_joined || marks.iter().any(|it| it == ARRIVING),
            has_joined,
        })
    }

    /// Its stamp. A folder that has never run takes `new_id`. One of an earlier release has no stamp,
    /// and must get the same as its copies.
    fn stamp(&self, new_id: u64) -> FolderStamp {
        let id = if self.marked.is_empty() && !self.has_joined { new_id } else { 0 };
        let marked = self.stamps.iter().copied().max_by_key(|it| it.move_count);
        marked.unwrap_or(FolderStamp { id, move_count: 0 })
    }

    /// Whether the folder is known to belong at `address`. To point its name elsewhere is to move it.
    fn belongs_at(&self, address: SocketAddr) -> bool {
        self.marked.iter().any(|(at, written)| *at == address || *written == self.written)
    }

    /// Where the folder is known to have run. One of format 7 has no mark, so only its replicas can say.
    async fn past_addresses(&self) -> BTreeSet<SocketAddr> {
        let logged = addresses_of_replicas(FolderDisk::new(self.dir.join("ledger"))).await;
        self.marked.iter().map(|&(address, _)| address).chain(logged).collect()
    }

    /// Fails if the folder has joined its cluster at another address.
    pub(super) fn check(&self, address: SocketAddr) -> Result<()> {
        match self.marked.first() {
            Some((_, old)) if self.has_joined && !self.belongs_at(address) => bail!(
                "`dir`: {} is the folder of the node at {old}, so this may be a copy of it. If that node \
                 is stopped for good, run this once with --moved",
                self.dir.display()
            ),
            _ => Ok(()),
        }
    }

    /// Records that the node runs at the address of `me`, and tells `worker` whether that is new.
    pub(super) fn settle(
        mut self,
        me: NodeRef,
        worker: &Worker,
        network: &Network,
    ) -> impl Future<Output = ()> + use<> {
        let address = me.address;
        if self.is_advertised {
            tokio::spawn(exit_if_copy(network.clone(), me));
        }
        let has_moved = self.marked.iter().any(|&(old, _)| old != address);
        let stamp = self.stamp(me.incarnation.0);
        let stamp = if has_moved { stamp.moved() } else { stamp };
        self.is_arriving |= has_moved;
        worker.run_on(stamp);
        // A node with a full or failing disk can still compute.
        if let Err(error) = self.mark(address, stamp) {
            tracing::warn!(%error, "cannot note the node's address in its folder");
        }
        if !self.is_arriving {
            worker.keep_address();
        }
        let worker = worker.clone();
        async move {
            while self.is_arriving && !worker.has_every_lease() {
                sleep(CHECK_JOINED_EVERY).await;
            }
            _ = fs::remove_file(self.dir.join(ARRIVING));
        }
    }

    fn mark(&self, address: SocketAddr, stamp: FolderStamp) -> io::Result<()> {
        let name = |(address, written): &(SocketAddr, String)| {
            format!("{ADDRESS_PREFIX}{address}@{written}")
        };
        let stamp_name = |it: &FolderStamp| format!("{STAMP_PREFIX}{}-{}", it.id, it.move_count);
        let new = (address, self.written.clone());
        if !self.is_arriving && self.marked == [new.clone()] && self.stamps == [stamp] {
            return Ok(());
        }
        let marks = self
            .is_arriving
            .then(|| ARRIVING.into())
            .into_iter()
            .chain([stamp_name(&stamp), name(&new)]);
        write_marks(&self.dir, &Vec::from_iter(marks))?;
        let old = self.marked.iter().filter(|&it| *it != new).map(name);
        let mut old = old.chain(self.stamps.iter().filter(|&&it| it != stamp).map(stamp_name));
        old.try_for_each(|it| fs::remove_file(self.dir.join(it)))
    }
}

/// Whether the folder of `config` has joined its cluster, and is not known to belong at its address.
pub fn may_have_moved(config: &NodeConfig) -> Result<bool> {
    let resolved = ResolvedConfig::anywhere(config)?;
    Ok(resolved.home.has_joined && !resolved.home.belongs_at(resolved.address()))
}

/// Whether the folder of `config` is known to have run at an address other than the one that it has now.
pub async fn has_run_elsewhere(config: &NodeConfig) -> Result<bool> {
    let resolved = ResolvedConfig::anywhere(config)?;
    Ok(resolved.home.past_addresses().await.iter().any(|&it| it != resolved.address()))
}

/// Lets the folder of `config` run at the address that it now has, and returns that. It refuses while
/// the node answers at the old one.
pub async fn record_move(config: &NodeConfig) -> Result<SocketAddr> {
    let resolved = ResolvedConfig::anywhere(config)?;
    let _lock = data_dir::lock(&config.dir)?;
    let network = Tls::network(&resolved.credential, Runtimes::current());
    for old in resolved.home.past_addresses().await {
        ensure_vacant(&network, NodeId::from_name(&config.name), Some(old)).await?;
    }
    let address = resolved.address();
    let home = Home { is_arriving: true, ..resolved.home };
    home.mark(address, home.stamp(0).moved())
        .with_context(|| format!("`dir`: cannot write to {}", config.dir.display()))?;
    Ok(address)
}

async fn process_at(network: &Network, address: SocketAddr) -> Option<NodeRef> {
    let network = network.with_own_connections();
    Some(timeout(PROBE_TIMEOUT, network.call(address, &Identify)).await.ok()?.ok()?.node)
}

/// Binds the node's port, unless the node is running already at the address that it advertises.
pub(super) async fn listen(
    network: &Network,
    config: &NodeConfig,
    listen: SocketAddr,
    advertise: Option<SocketAddr>,
) -> Result<Listener> {
    let listener = Listener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
    // A forwarder may hold the probe until this process serves. If anything reaches its port, its
    // address leads here, and there is no need to wait for an answer.
    tokio::select! {
        vacant = ensure_vacant(network, NodeId::from_name(&config.name), advertise) => vacant?,
        Ok(()) = listener.until_dialled() => {}
    }
    Ok(listener)
}

/// Fails if a process of `node` answers at `address`.
async fn ensure_vacant(network: &Network, node: NodeId, address: Option<SocketAddr>) -> Result<()> {
    let Some(address) = address else { return Ok(()) };
    let is_taken = process_at(network, address).await.is_some_and(|it| it.id == node);
    ensure!(
        !is_taken,
        "this node is running at {address}, so this is a copy of it; stop one of them"
    );
    Ok(())
}

/// Ends the process if its address turns out to lead to another process of its node. A copy of a whole
/// machine has the same configuration, and may start before it can reach the original.
async fn exit_if_copy(network: Network, me: NodeRef) {
    loop {
        sleep(CHECK_ADDRESS_EVERY).await;
        match process_at(&network, me.address).await.filter(|it| it.id == me.id) {
            None => {}
            Some(found) if found.incarnation == me.incarnation => return,
            Some(_) => {
                tracing::error!(address = %me.address, "stopping, since this is a copy of the node that runs there");
                std::process::exit(1)
            }
        }
    }
}
