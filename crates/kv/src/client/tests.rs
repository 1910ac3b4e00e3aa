//! Which hosts a client calls, on a simulated clock.

use futures::FutureExt;
use kiln_net::{
    Role, Router,
    testing::{Endpoint, Hub},
};
use tokio::time::Instant;

use super::*;
use crate::wire::RelayKeys;

const SHARDS: u16 = 8;

/// Each has every shard.
struct Hosts {
    addresses: Vec<SocketAddr>,
    includes_client: bool,
}

#[async_trait::async_trait]
impl Directory for Hosts {
    fn shard_count(&self) -> u16 {
        SHARDS
    }

    async fn hosts(&self, _: ShardId) -> Vec<SocketAddr> {
        self.addresses.clone()
    }

    fn hosted_here(&self) -> Vec<ShardId> {
        ShardId::all(SHARDS).filter(|_| self.includes_client).collect()
    }
}

/// How the hosts answer, and how often they have been called.
#[derive(Default)]
struct Script {
    delay: Duration,
    has_values: bool,
    direct_count: usize,
    relayed_count: usize,
}

struct Rig {
    kv: Kv,
    hosts: Vec<Endpoint>,
    script: Arc<Mutex<Script>>,
}

impl Rig {
    fn new(host_count: usize, includes_client: bool) -> Self {
        let (hub, script) = (Hub::new(), Arc::<Mutex<Script>>::default());
        let hosts = (0..host_count).map(|it| hub.endpoint(&format!("n{it}"), Role::Node));
        let hosts = Vec::from_iter(hosts.inspect(|host| host.serve(router(&script))));
        let addresses = hosts.iter().map(Endpoint::address).collect();
        let network = hub.endpoint("client", Role::Node).network();
        Self { kv: Kv::new(network, Arc::new(Hosts { addresses, includes_client })), hosts, script }
    }

    /// Looks up keys that are missing. Returns how many calls were direct, and how many went to the relay.
    async fn miss(&self, keys: &[Key]) -> (usize, usize) {
        assert!(self.kv.get("ada", keys, 0).await.iter().all(|it| *it == Lookup::Missing));
        let script = &mut *self.script.lock();
        (std::mem::take(&mut script.direct_count), std::mem::take(&mut script.relayed_count))
    }
}

fn router(script: &Arc<Mutex<Script>>) -> Router {
    let (mut router, direct, relayed) = (Router::new(), script.clone(), script.clone());
    router.on_call(move |_, GetSets { keys, .. }| {
        let mut script = direct.lock();
        script.direct_count += 1;
        let value = SetValue { id: 0, bytes: "value".into(), uses: vec![Use::now("ada")] };
        let set = ValueSet(Vec::from_iter(script.has_values.then_some(value)));
        sleep(script.delay).map(move |()| Ok(vec![set; keys.len()]))
    });
    router.on_call(move |_, RelayKeys { keys, .. }| {
        relayed.lock().relayed_count += 1;
        ready(Ok(vec![Lookup::Missing; keys.len()]))
    });
    router
}

fn key_in(shard: u8) -> Key {
    Key([shard; 32])
}

#[tokio::test(start_paused = true)]
async fn hosts_that_were_silent_are_waited_for_again_once_they_are_only_slow() {
    let Rig { kv, script, hosts: _hosts } = Rig::new(3, true);
    *script.lock() =
        Script { delay: Duration::from_secs(60), has_values: true, ..Script::default() };
    assert_eq!(kv.get("ada", &[key_in(0)], 0).await, [Lookup::Missing]);
    script.lock().delay = Duration::from_secs(1);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(kv.get("ada", &[key_in(0)], 0).await, [Lookup::Found(vec!["value".into()])]);
}

#[tokio::test(start_paused = true)]
async fn a_miss_asks_all_hosts_but_one_and_waits_only_once_for_one_that_is_paused() {
    for (host_count, paused) in [(3, 0), (3, 1), (3, 2), (4, 0), (4, 3)] {
        let rig = Rig::new(host_count, true);
        for _ in 0..2 {
            assert_eq!(rig.miss(&[key_in(0)]).await, (host_count - 1, 0));
        }
        rig.hosts[paused].stall();
        let began = Instant::now();
        for _ in 0..10 {
            assert_eq!(rig.miss(&[key_in(0)]).await, (host_count - 1, 0));
        }
        assert!(began.elapsed() < 2 * HEDGE_AFTER, "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_host_uses_the_relay_only_for_a_stream_of_lookups_that_span_shards() {
    let (rig, scattered) = (Rig::new(3, true), [0, 1, 2].map(key_in));
    let after_many = async |keys: &[Key], gap_ms| {
        for _ in 0..20 {
            rig.miss(keys).await;
            sleep(Duration::from_millis(gap_ms)).await;
        }
        rig.miss(keys).await
    };
    assert_eq!(after_many(&scattered, 200).await, (6, 0));
    assert_eq!(after_many(&scattered[..1], 10).await, (2, 0));
    assert_eq!(after_many(&scattered, 10).await, (0, 1));

    rig.hosts[0].stall();
    let began = Instant::now();
    rig.miss(&scattered).await;
    assert!(began.elapsed() < 3 * HEDGE_AFTER, "a paused relay holds a leader's lookups up");
}

#[tokio::test(start_paused = true)]
async fn the_lookups_of_a_cold_builds_parents_share_their_calls() {
    let (rig, keys) = (Rig::new(3, true), vec![key_in(0); 60]);
    rig.miss(&keys).await;
    join_all((0..50).map(|_| rig.kv.get("ada", &keys, 0))).await;
    assert_eq!(rig.script.lock().direct_count, 2);
}
