//! `kiln cluster plan`, and the part of `up` that makes a new cluster's files.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Result, bail, ensure};
use kiln_client::{ClusterFile, NodeEntry};
use kiln_net::{Identity, Role};
use kiln_node::NodeConfig;
use kiln_types::{Durability, LayoutFlaw, Site};

use super::{
    config::{ConfigOverride, RemoteNode, apply, template},
    folder::{ClusterFolder, OPERATOR_FILE},
    layout, lost_names,
};
use crate::{Context, output::note, units};

/// How many nodes are listed as contacts in addition to those that hold replicas.
const SPARE_CONTACTS: usize = 4;
const WRITER_THREADS: usize = 16;

#[derive(clap::Args)]
pub struct PlanArgs {
    /// Each node's name, and the address at which the other nodes reach it.
    #[arg(required = true, value_name = "NAME=HOST:PORT")]
    nodes: Vec<RemoteNode>,
    /// How many tasks each node runs at once.
    #[arg(long)]
    slots: u32,
    /// The disk space that each node's store may use.
    #[arg(long, default_value = "100GiB", value_parser = units::bytes, value_name = "SIZE")]
    disk: u64,
    /// The memory that each node gives to tasks.
    #[arg(long, default_value = "4GiB", value_parser = units::bytes, value_name = "SIZE")]
    memory: u64,
    /// The folder of a cluster that is lost. The new one takes its authority, so that users' credentials
    /// can go on working, and is started by `kiln cluster restore`.
    #[arg(long, value_name = "DIR")]
    replacing: Option<PathBuf>,
    #[command(flatten)]
    shape: ClusterShape,
}

/// The flags that `plan` and `up` share.
#[derive(clap::Args, Default)]
pub struct ClusterShape {
    /// How many shards jobs are spread over. It cannot be changed later. Default: one for every 250
    /// nodes, from 2 to 8. `plan` gives 8 if --disk is 20GiB or more.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    shards: Option<u16>,
    /// How many replicas each shard has. It cannot be changed later. Default: 4, or 3 for as long as
    /// there are fewer than four machines. Two racks or machines have equal numbers.
    #[arg(long, value_parser = clap::value_parser!(u8).range(3..=6))]
    replicas: Option<u8>,
    /// Puts the shards' replicas only on these nodes, now and when one is replaced. Default: any node
    /// that is not transient.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    replicas_on: Vec<String>,
    /// Lets the nodes run native Linux programs too, whose sandbox is the kernel. Read
    /// docs/security.md first.
    #[arg(long)]
    pub(super) native: bool,
    /// Sets a field of every node's configuration, or of one node's: `slots=0`,
    /// `n1:labels=["gpu"]`.
    #[arg(long, value_name = "[NODE:]FIELD=VALUE")]
    set: Vec<ConfigOverride>,
}

impl ClusterShape {
    /// Whether any flag but `--native` was given.
    pub(super) fn has_settings(&self) -> bool {
        self.shards.is_some()
            || self.replicas.is_some()
            || !self.replicas_on.is_empty()
            || !self.set.is_empty()
    }
}

pub fn run(context: &Context, folder: &ClusterFolder, args: PlanArgs) -> Result<()> {
    let dir = folder.path().display();
    ensure!(
        !folder.has_cluster(),
        "{dir} holds a cluster already; use `kiln cluster add-node`, or another folder"
    );
    let like = template(args.slots, args.memory, args.disk)?;
    let replaces = args.replacing.as_deref().map(ClusterFolder::open_to_read).transpose()?;
    let file = write(
        (folder, replaces.as_ref()),
        args.nodes.iter().map(|node| node.config(&like)).collect(),
        &args.shape,
        layout::least_shards(args.disk),
        |_| None,
    )?;
    match file.shards.len() {
        count if count < layout::GROWTH_SHARDS.into() && args.shape.shards.is_none() => {
            note(format!(
                "it has {count} shards, since its disks are small, and can never have more; for thousands \
             of nodes, plan it with --shards {}",
                layout::GROWTH_SHARDS
            ))
        }
        count => note(format!("its number of shards is {count}, which cannot be changed later")),
    }
    let last_step = if replaces.is_some() { "restore BACKUP" } else { "bootstrap" };
    let steps = format!(
        "1. Copy {dir}/config/NAME to each node's machine.\n\
         2. There, run `kiln node --config NAME/node.toml`.\n\
         3. Here, run `kiln cluster {last_step} --dir {dir}`."
    );
    context.print(serde_json::to_value(file)?, steps)
}

impl ClusterShape {
    /// How many replicas each shard begins with, on the nodes at `hosts`.
    fn replica_count(&self, hosts: &[Site]) -> Result<u8> {
        let wanted = self.replicas.unwrap_or(layout::default_replicas(hosts));
        ensure!(
            usize::from(wanted) <= hosts.len().max(3),
            "{wanted} replicas need as many nodes that are not transient; name more, or leave --replicas out"
        );
        let count = layout::spreadable_count(hosts, wanted);
        if self.replicas.is_some() && count != wanted {
            note(format!(
                "each shard has {count} replicas, and not {wanted}, since no rack or machine may have most of them"
            ));
        }
        Ok(count)
    }

    /// How many replicas all the shards of a local cluster of `node_count` have, with a newcomer each.
    pub(super) fn most_replicas(&self, node_count: usize) -> usize {
        let shards = self.shards.unwrap_or(layout::default_shards(node_count, layout::FEW_SHARDS));
        usize::from(shards.max(1)) * (usize::from(self.replicas.unwrap_or(4)) + 1)
    }
}

/// Writes all the files of a new cluster of `nodes`. `cluster.json` is written last, so its
/// presence means that the rest is complete.
pub fn write(
    (folder, replaces): (&ClusterFolder, Option<&ClusterFolder>),
    nodes: Vec<NodeConfig>,
    shape: &ClusterShape,
    least_shards: u16,
    local_dir: impl Fn(&str) -> Option<PathBuf>,
) -> Result<ClusterFile> {
    check_names(&nodes, &shape.set)?;
    let nodes = nodes.into_iter().map(|node| NodeConfig {
        native: shape.native,
        replicas_on: BTreeSet::from_iter(shape.replicas_on.clone()),
        ..node
    });
    let nodes = nodes.map(|node| apply(&shape.set, &node)).collect::<Result<Vec<_>>>()?;
    check_addresses(&nodes)?;
    let shards = shape.shards.unwrap_or(layout::default_shards(nodes.len(), least_shards));
    let steady = steady_nodes(&nodes)?;
    let hosts = replica_hosts(&steady)?;
    let rule = check_layout(&steady)?;
    let sites = Vec::from_iter(hosts.iter().map(|it| it.site()));
    let replica_count = shape.replica_count(&sites)?;
    let replicas = layout::replicas(&sites, shards, replica_count);
    let is_member =
        |node: &&NodeConfig| replicas.iter().flatten().any(|&it| hosts[it].name == node.name);
    let (initial_members, others): (Vec<&NodeConfig>, Vec<_>) =
        steady.iter().copied().partition(is_member);
    let contacts = initial_members.iter().chain(others.iter().take(SPARE_CONTACTS));
    let contacts: Vec<_> = contacts.map(|node| address(node)).collect();
    let alone = nodes.len() == 1;
    let is_short_of_machines = shape.replicas.is_none() && layout::default_replicas(&sites) == 3;
    warn_if_small(&sites, rule);

    let (authority, operator) = folder.new_keys(replaces)?;
    let generation = replaces.map_or(0, |_| kiln_net::fresh_generation());
    let write_node = |node: &NodeConfig| {
        let contacts = if node.contacts.is_empty() { &contacts } else { &node.contacts }.clone();
        let identity = Identity { generation, ..Identity::new(&node.name, Role::Node)? };
        let shares_machine = nodes.iter().filter(|it| it.machine == node.machine).nth(1).is_some();
        let planned = NodeConfig {
            contacts,
            shards,
            alone,
            shares_machine,
            adds_fourth_replica: is_short_of_machines,
            ..node.clone()
        };
        // What the operator has set overrides what the plan has chosen.
        folder.write_node(&authority, &identity, &apply(&shape.set, &planned)?)
    };
    let names = |shard: &Vec<usize>| shard.iter().map(|&node| hosts[node].name.clone()).collect();
    let file = ClusterFile {
        shards: replicas.iter().map(names).collect(),
        bootstrapped: false,
        contacts: contacts.clone(),
        credential: OPERATOR_FILE.into(),
        nodes: nodes
            .iter()
            .map(|node| NodeEntry { dir: local_dir(&node.name), ..entry(folder, node) })
            .collect(),
    };
    let mut paths = vec![folder.path().join(OPERATOR_FILE)];
    for node in &file.nodes {
        paths.extend(folder.node_files(&node.name));
        paths.extend(node.dir.is_some().then(|| folder.log(&node.name)));
    }
    folder.write_new(&paths, || {
        in_parallel(&nodes, write_node)?;
        // Until now, a plan that has failed or was interrupted can simply be made again.
        lost_names::begin_record(folder, replaces, &file, (operator.cluster_id(), generation))?;
        folder.write_keys(&authority, &operator)?;
        folder.write(&file)
    })?;
    Ok(file)
}

fn steady_nodes(nodes: &[NodeConfig]) -> Result<Vec<&NodeConfig>> {
    let steady = Vec::from_iter(nodes.iter().filter(|it| !it.transient));
    ensure!(
        steady.len() >= nodes.len().min(2),
        "transient nodes keep no copies, so two or more others are needed, and better three"
    );
    Ok(steady)
}

/// The rule of durability for a farm of the nodes `steady`, unless they could not keep to it.
fn check_layout(steady: &[&NodeConfig]) -> Result<Durability> {
    let farm = Vec::from_iter(steady.iter().filter_map(|it| layout::in_farm(it, &it.replicas_on)));
    match LayoutFlaw::all_of(&farm).pop() {
        Some(flaw) => bail!(flaw),
        None => Ok(Durability::of(farm.into_iter())),
    }
}

/// The nodes of `steady` that may have replicas.
fn replica_hosts<'a>(steady: &[&'a NodeConfig]) -> Result<Vec<&'a NodeConfig>> {
    let Some(names) = steady.first().map(|it| &it.replicas_on).filter(|it| !it.is_empty()) else {
        return Ok(steady.to_vec());
    };
    for name in names {
        ensure!(
            steady.iter().any(|it| it.name == *name),
            "--replicas-on names `{name}`, which is transient or is not one of the nodes"
        );
    }
    let hosts = Vec::from_iter(steady.iter().copied().filter(|it| names.contains(&it.name)));
    ensure!(
        hosts.len() >= steady.len().min(2),
        "a shard on one node would be lost with it; name two or more in --replicas-on, and better four"
    );
    Ok(hosts)
}

/// Writes the nodes' files on several threads. Each node needs four fsyncs, and a disk can batch
/// them.
fn in_parallel(
    nodes: &[NodeConfig],
    write: impl Fn(&NodeConfig) -> Result<()> + Sync,
) -> Result<()> {
    std::thread::scope(|scope| {
        let shares = nodes.chunks(nodes.len().div_ceil(WRITER_THREADS).max(1));
        let writers: Vec<_> =
            shares.map(|share| scope.spawn(|| share.iter().try_for_each(&write))).collect();
        writers.into_iter().try_for_each(|writer| writer.join().expect("writers do not panic"))
    })
}

fn check_names(nodes: &[NodeConfig], settings: &[ConfigOverride]) -> Result<()> {
    let mut names = BTreeSet::new();
    for NodeConfig { name, .. } in nodes {
        ensure!(names.insert(name), "two nodes are called `{name}`; rename one");
    }
    for name in settings.iter().filter_map(|setting| setting.node.as_ref()) {
        ensure!(names.contains(name), "--set names `{name}`, which is not one of the nodes");
    }
    Ok(())
}

fn check_addresses(nodes: &[NodeConfig]) -> Result<()> {
    let mut addresses = BTreeSet::new();
    for address in nodes.iter().map(address) {
        ensure!(!addresses.contains(&address), "two nodes are at {address}; give each its own");
        addresses.insert(address);
    }
    Ok(())
}

fn warn_if_small(hosts: &[Site], rule: Durability) {
    if let Some(two) = layout::two_domains(hosts) {
        let loses_nothing = rule.copies().spans_racks() || rule.copies().spans_machines();
        return note(format!("warning: {}", layout::cost_of_two(two, loses_nothing)));
    }
    match hosts.len() {
        1 => note(
            "WARNING: a cluster of one node keeps ONE COPY of everything, and loses it all with that node's disk",
        ),
        2 => {
            note("warning: a cluster of two nodes stops whenever either is down; use three or more")
        }
        _ => {}
    }
}

fn address(node: &NodeConfig) -> String {
    node.advertise.clone().unwrap_or(node.listen.to_string())
}

pub fn entry(folder: &ClusterFolder, node: &NodeConfig) -> NodeEntry {
    NodeEntry {
        name: node.name.clone(),
        address: address(node),
        config: folder.config(&node.name),
        dir: None,
        pid: None,
    }
}
