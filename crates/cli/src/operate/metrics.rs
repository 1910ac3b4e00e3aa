//! The whole cluster's metrics, in Prometheus's text format.
//!
//! A client gathers them when it is asked, so nodes open no port and keep no timer for them.

use std::{
    collections::BTreeMap,
    fmt::{Display, Write},
    time::Duration,
};

use anyhow::Result;
use futures::{StreamExt, future::join_all, stream};
use kiln_client::{Client, NodeStatus, PoolStatus, ShardStatus};
use kiln_protocol::{
    meters::{GetExpiry, GetMeters, Histogram, Meters, UserMeters},
    pools::PoolTokenUse,
};
use kiln_store::{Statement, Stats, UNLIMITED_BYTES};
use kiln_types::ShardId;
use tokio::time::{sleep, timeout};

use super::{
    health::{ClusterHealth, HealthReport},
    storage,
};
use crate::{Context, output};

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// The waits for the roster and then for everything else. Together they fit within Prometheus's
/// default scrape timeout of ten seconds.
const ROSTER_MAX_WAIT: Duration = Duration::from_secs(5);
const MAX_WAIT: Duration = Duration::from_secs(3);
const NODES_AT_ONCE: usize = 256;

/// A metric's name, its help, and how to read it from a `T`. A counter's name ends in `_total`.
type Metric<T, V = u64> = (&'static str, &'static str, fn(&T) -> V);

const OF_NODES: &[Metric<NodeStatus>] = &[
    ("node_up", "Whether the node has a session with a shard's leader.", |it| it.up.into()),
    ("node_draining", "Whether an operator is emptying the node.", |it| it.draining.into()),
    ("node_slots", "How many tasks the node runs at once.", |it| it.slots.into()),
    ("node_attempts", "The node's live attempts, waiting ones included.", |it| it.running.into()),
];

const OF_POOLS: &[Metric<PoolStatus>] = &[
    ("pool_nodes", "The pool's nodes that are in service.", |it| it.nodes),
    ("pool_wanted_nodes", "How many nodes the pool has work for.", |it| it.wanted_nodes),
    ("pool_busy_slots", "The pool's slots that have an attempt.", |it| it.busy_slots),
    ("pool_tasks_waiting", "Waiting tasks that the pool's nodes could run.", |it| it.waiting),
];

const OF_POOL_TOKENS: &[Metric<PoolTokenUse>] = &[
    ("pool_token_joins_left", "How many more nodes the pool's token can make.", |it| {
        it.joins_left.into()
    }),
    ("pool_token_expiry_timestamp_seconds", "When the pool's token expires.", |it| {
        it.expires_unix_s
    }),
];

const OF_STORES: &[Metric<Stats>] = &[
    ("store_budget_bytes", "What copies and cache may take together.", |it| it.budget_bytes),
    ("store_copies_bytes", "What the node's packs take.", |it| it.durable_bytes),
    ("store_room_bytes", "How much more the node's packs could take.", |it| it.room_bytes),
    ("store_cache_bytes", "What the node's cache takes.", |it| it.cache_bytes),
    ("store_damaged_packs", "The node's packs that await repair.", |it| it.damaged_packs),
    ("store_sent_bytes_total", "Object data sent to other nodes.", |it| it.sent_bytes),
    ("store_fetched_bytes_total", "Object data fetched for readers.", |it| it.fetched_bytes),
    ("store_prefetched_bytes_total", "Chunks fetched ahead of any read.", |it| it.prefetched_bytes),
    ("store_unread_bytes", "Prefetched bytes that no task has read.", |it| it.unread_bytes),
    ("store_dropped_hints_total", "Hints dropped for being too many.", |it| it.dropped_hints),
];

const OF_LEADERS: &[Metric<ShardStatus>] = &[
    ("attempts_started_total", "Attempts given to nodes.", |it| it.tally.attempts_started),
    ("attempts_fenced_total", "Attempts lost, cancelled or overtaken.", |it| {
        it.tally.attempts_fenced
    }),
    ("tasks_ended_total", "Tasks that reached any outcome.", |it| it.tally.tasks_ended),
    ("jobs_ended_total", "Jobs that reached any outcome.", |it| it.tally.jobs_ended),
];

const TIMES: &[Metric<Meters, Histogram>] = &[
    ("task_queue_seconds", "How long tasks waited for a node and a slot.", |it| {
        it.queueing.clone()
    }),
    ("task_seconds", "How long tasks' last attempts took.", |it| it.tasks.clone()),
    ("commit_seconds", "How long entries of the shard's log took to commit.", |it| {
        it.commits.clone()
    }),
];

const OF_USERS: &[Metric<UserMeters, f64>] = &[
    ("user_tasks_run_total", "The user's tasks that ran to their end.", |it| it.tasks_run as f64),
    ("user_tasks_reused_total", "Those that took an earlier result.", |it| it.tasks_reused as f64),
    ("user_slot_seconds_total", "How long the user's tasks held slots.", |it| {
        it.slot_time.as_secs_f64()
    }),
];

pub async fn show(context: &Context) -> Result<()> {
    output::line(gather(&context.connect().await?).await.trim_end())
}

/// Collects the metrics. If the cluster is unreachable, the only one is `kiln_up`.
pub async fn gather(client: &Client) -> String {
    let status = timeout(ROSTER_MAX_WAIT, client.status()).await.ok().and_then(Result::ok);
    let mut page = MetricsPage::default();
    page.single("up", "Whether any shard's leader answered.", status.is_some().into());
    if let Some(status) = status {
        // Transient nodes have no series of their own, since each new name would add a dozen.
        let nodes = status.nodes.iter().filter(|it| !it.transient);
        let nodes = Vec::from_iter(nodes.cloned());
        let (report, stores, expiries, meters, accounts) = tokio::join!(
            HealthReport::of(client, status, MAX_WAIT),
            storage::ask_nodes(client, nodes.clone(), MAX_WAIT),
            ask_for_expiries(client, nodes),
            ask_leaders(client),
            timeout(MAX_WAIT, client.store().usage()),
        );
        let report = HealthReport { stores, ..report };
        page.cluster(&report);
        page.shards(&report);
        page.times(&meters);
        page.users(&meters);
        page.outcomes(&meters);
        page.quotas(&accounts.ok().and_then(Result::ok).unwrap_or_default());
        page.expiries(client, &meters, expiries);
        page.each(OF_POOLS, "pool", report.status.pools.iter().map(|it| (it.name.clone(), it)));
        let pools = report.status.pools.iter();
        let tokens = pools.filter_map(|it| Some((it.name.clone(), it.token.as_ref()?)));
        page.each(OF_POOL_TOKENS, "pool", tokens);
        page.each(OF_NODES, "node", report.steady_nodes().map(|it| (it.name.clone(), it)));
        page.each(OF_STORES, "node", report.stores.iter().map(|it| (it.0.name.clone(), &it.1)));
    }
    page.0
}

/// The measurements of each leader that answers in time, with its shard's number.
async fn ask_leaders(client: &Client) -> Vec<(String, Meters)> {
    let ask = async |shard: ShardId| {
        let meters = timeout(MAX_WAIT, client.leaders().call(&GetMeters { shard })).await;
        Some((shard.0.to_string(), meters.ok()?.ok()?))
    };
    let asks = Vec::from_iter(ShardId::all(client.leaders().shard_count()).map(ask));
    join_all(asks).await.into_iter().flatten().collect()
}

/// When the credential of each node that answers in time expires.
async fn ask_for_expiries(client: &Client, nodes: Vec<NodeStatus>) -> BTreeMap<String, u64> {
    let ask = |node: NodeStatus| async move {
        Some((node.name, client.leaders().network().call(node.address, &GetExpiry).await.ok()?))
    };
    let answers = stream::iter(nodes.into_iter().filter(|it| it.up).map(ask));
    let answers = answers.buffer_unordered(NODES_AT_ONCE).take_until(sleep(MAX_WAIT));
    answers.filter_map(std::future::ready).collect().await
}

#[derive(Default)]
struct MetricsPage(String);

impl MetricsPage {
    fn cluster(&mut self, report: &HealthReport) {
        let health = report.health();
        let capacity = report.capacity();
        let states = [
            ("healthy", ClusterHealth::Healthy),
            ("degraded", ClusterHealth::Degraded),
            ("unavailable", ClusterHealth::Unavailable),
        ];
        let states = states.map(|(word, state)| (word.into(), u64::from(state == health)));
        self.family("health", "1 for the state that `kiln status` shows.", "state", states);
        self.single("slots", "The slots of the nodes in service.", capacity.slots);
        self.single("attempts", "The live attempts of all nodes.", capacity.running);
        let transient = report.status.nodes.iter().filter(|it| it.transient && it.is_in_service());
        self.single("transient_nodes", "Transient nodes in service.", transient.count() as u64);

        let demand = report.status.demand.iter();
        let labels = demand.map(|it| (Vec::from_iter(it.labels.clone()).join(","), it.waiting));
        // Tasks that need no label always have a line, so that an idle cluster shows a zero.
        let mut waiting = BTreeMap::from([(String::new(), 0)]);
        labels.for_each(|(labels, count)| *waiting.entry(labels).or_default() += count);
        self.family(
            "tasks_waiting",
            "Tasks that wait for a node with these labels.",
            "labels",
            waiting,
        );

        let Some(packs) = report.packs else { return };
        self.single(
            "packs_short",
            "Packs short of copies, if only because they are new.",
            packs.short,
        );
        self.single(
            "packs_in_repair",
            "Packs that have lost a copy or are being moved.",
            packs.in_repair,
        );
        self.single(
            "packs_unreadable",
            "Packs with no checked copy on a node that is up.",
            packs.unreadable,
        );
    }

    fn shards(&mut self, report: &HealthReport) {
        let shards = report.status.shards.iter().map(|it| (it.shard.0.to_string(), it));
        let led = shards.clone().map(|(name, it)| (name, it.leader.is_some().into()));
        self.family("shard_has_leader", "Whether the shard's leader answered.", "shard", led);
        let voting =
            shards.clone().map(|(name, it)| (name, report.survey.able_to_vote(it.shard) as u64));
        self.family(
            "shard_voting_replicas",
            "The shard's replicas that could vote now.",
            "shard",
            voting,
        );
        self.each(OF_LEADERS, "shard", shards.filter(|(_, it)| it.leader.is_some()));
    }

    fn times(&mut self, leaders: &[(String, Meters)]) {
        let bounds = Histogram::BOUNDS_US.iter().map(|&us| (us as f64 / 1e6).to_string());
        let bounds = Vec::from_iter(bounds.chain(["+Inf".into()]));
        for (name, help, read) in TIMES {
            self.header(name, help, "histogram");
            for (shard, meters) in leaders {
                let (Histogram { counts, sum }, shard, mut total) =
                    (read(meters), ("shard", &**shard), 0);
                for (bound, count) in bounds.iter().zip(counts) {
                    total = count.saturating_add(total);
                    self.sample(&format!("{name}_bucket"), &[shard, ("le", bound)], total);
                }
                self.sample(&format!("{name}_sum"), &[shard], sum.as_secs_f64());
                self.sample(&format!("{name}_count"), &[shard], total);
            }
        }
    }

    /// Each shard has its own series, since its counts start again with each of its leaders.
    fn users(&mut self, leaders: &[(String, Meters)]) {
        for (name, help, read) in OF_USERS {
            self.header(name, help, "counter");
            for (shard, meters) in leaders {
                for (user, used) in &meters.users {
                    self.sample(name, &[("user", user), ("shard", shard)], read(used));
                }
            }
        }
    }

    fn outcomes(&mut self, leaders: &[(String, Meters)]) {
        self.header("jobs_total", "Jobs that have ended, by outcome.", "counter");
        for (shard, meters) in leaders {
            for (outcome, count) in meters.jobs.named() {
                self.sample("jobs_total", &[("outcome", outcome), ("shard", shard)], count);
            }
        }
        self.header("user_jobs_total", "The user's jobs that have ended, by outcome.", "counter");
        for (shard, meters) in leaders {
            for (user, used) in &meters.users {
                for (outcome, count) in used.jobs.named() {
                    let labels = [("user", &**user), ("outcome", outcome), ("shard", shard)];
                    self.sample("user_jobs_total", &labels, count);
                }
            }
        }
    }

    fn quotas(&mut self, accounts: &[Statement]) {
        let used = |it: &Statement| it.usage.total_bytes().saturating_add(it.reserved_bytes);
        let used = accounts.iter().map(|it| (it.user.to_string(), used(it)));
        self.family("user_stored_bytes", "What counts against the user's quota.", "user", used);
        let limited = accounts.iter().filter(|it| it.quota_bytes != UNLIMITED_BYTES);
        let quotas = limited.map(|it| (it.user.to_string(), it.quota_bytes));
        self.family("user_quota_bytes", "The user's storage quota, if any.", "user", quotas);
    }

    /// Credentials are renewed away from the cluster, so a user's is known only from their submits.
    fn expiries(
        &mut self,
        client: &Client,
        leaders: &[(String, Meters)],
        nodes: BTreeMap<String, u64>,
    ) {
        let mut users = BTreeMap::<String, u64>::new();
        for (user, &expiry) in leaders.iter().flat_map(|(_, it)| &it.credential_expiries) {
            let latest = users.entry(user.to_string()).or_default();
            *latest = expiry.max(*latest);
        }
        users.insert(client.user().into(), client.credential().identity().expires_s);
        let help = "When the credential expires that the user last used.";
        self.family("user_credential_expiry_timestamp_seconds", help, "user", users);
        let help = "When the node's credential expires.";
        self.family("node_credential_expiry_timestamp_seconds", help, "node", nodes);
    }

    fn each<'a, T: 'a>(
        &mut self,
        metrics: &[Metric<T>],
        label: &str,
        all: impl Iterator<Item = (String, &'a T)> + Clone,
    ) {
        for (name, help, read) in metrics {
            self.family(name, help, label, all.clone().map(|(which, it)| (which, read(it))));
        }
    }

    fn single(&mut self, name: &str, help: &str, value: u64) {
        self.family(name, help, "", []);
        _ = writeln!(self.0, "kiln_{name} {value}");
    }

    fn family(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        samples: impl IntoIterator<Item = (String, u64)>,
    ) {
        self.header(name, help, if name.ends_with("_total") { "counter" } else { "gauge" });
        for (which, value) in samples {
            self.sample(name, &[(label, &which)], value);
        }
    }

    fn header(&mut self, name: &str, help: &str, kind: &str) {
        _ = writeln!(self.0, "# HELP kiln_{name} {help}\n# TYPE kiln_{name} {kind}");
    }

    /// Label values are escaped, because a guest chooses the node labels that it waits for.
    fn sample(&mut self, name: &str, labels: &[(&str, &str)], value: impl Display) {
        let escape =
            |text: &str| text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        let labels = labels.iter().map(|(label, which)| format!("{label}=\"{}\"", escape(which)));
        _ = writeln!(self.0, "kiln_{name}{{{}}} {value}", Vec::from_iter(labels).join(","));
    }
}
