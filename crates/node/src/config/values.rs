//! Rejects settings that have the right type, but that no node could run with.

use std::net::SocketAddr;

use super::NodeConfig;

/// Each slot needs a thread.
const MAX_SLOTS: u32 = 1_024;
const MAX_SHARDS: u16 = 256;
/// See [`NodeConfig::default_max_waiting_guests`].
const MAX_WAITING_GUESTS: usize = 8_000;

impl NodeConfig {
    /// Fails with a line for each invalid setting, which names its key and says what to give
    /// instead.
    pub fn check_values(&self) -> Result<(), String> {
        let Self { advertise, contacts, listen, store, .. } = self;
        let is_word = |text: &String| !text.is_empty() && !text.contains([' ', ',']);
        let rules = [
            ("name", !self.name.is_empty(), "give the name in the node's credential".into()),
            ("machine", !self.machine.is_empty(), "name the machine that the node is on".into()),
            ("rack", self.rack.iter().all(is_word), "give one word, or leave it out".into()),
            (
                "transient",
                self.transient || kiln_net::pool_of(&self.name).is_none(),
                "a node of a pool must have `true`".into(),
            ),
            (
                "alone",
                !self.alone || !self.transient && contacts.len() <= 1,
                "this node would confirm data with one copy; leave it out unless the cluster has no other node".into(),
            ),
            (
                "listen",
                listen.port() != 0,
                "give a port, so that it stays the same after a restart".into(),
            ),
            (
                "advertise",
                is_reachable(advertise.as_ref().unwrap_or(&listen.to_string())),
                format!("give the HOST:PORT at which other machines reach {listen}"),
            ),
            (
                "contacts",
                !contacts.is_empty() && contacts.iter().all(|it| is_host_and_port(it)),
                "give one or more nodes, each as HOST:PORT".into(),
            ),
            (
                "shards",
                (1..=MAX_SHARDS).contains(&self.shards),
                format!("give the cluster's number, from 1 to {MAX_SHARDS}"),
            ),
            ("slots", self.slots <= MAX_SLOTS, format!("give at most {MAX_SLOTS}")),
            (
                "memory_bytes",
                self.memory_bytes >= 1 << 20 || self.slots == 0,
                "no task would fit; give a size such as \"4GiB\"".into(),
            ),
            (
                "labels",
                self.labels.iter().all(is_word),
                "give words, without spaces or commas".into(),
            ),
            (
                "labels",
                !self.labels.contains(kiln_types::NATIVE_LABEL),
                "that label is Kiln's own; set `native = true` instead".into(),
            ),
            (
                "max_waiting_guests",
                self.max_waiting_guests <= MAX_WAITING_GUESTS,
                format!("give at most {MAX_WAITING_GUESTS}"),
            ),
            ("store.patience_ms", store.patience_ms > 0, "give 1 or more".into()),
            (
                "store.spread_fan_out",
                (0.0..=1e3).contains(&store.spread_fan_out),
                "give 0 to 1000".into(),
            ),
        ];
        let broken = rules.into_iter().filter(|(_, holds, _)| !holds);
        let lines: String =
            broken.map(|(key, _, advice)| format!("\n  `{key}`: {advice}")).collect();
        if lines.is_empty() { Ok(()) } else { Err(format!("some values will not do:{lines}")) }
    }
}

/// A node may listen at 0.0.0.0, but whoever dialled that would reach their own machine.
fn is_reachable(text: &str) -> bool {
    is_host_and_port(text) && !text.parse().is_ok_and(|it: SocketAddr| it.ip().is_unspecified())
}

fn is_host_and_port(text: &str) -> bool {
    text.rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}
