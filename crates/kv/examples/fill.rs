//! Fills a real node's store, and times a build's lookups in it. `bench/reuse-store.sh` runs it.
//!
//! Arguments: `fill` or `read`, the node's address, its credential, and a number of entries.

use std::{
    env,
    error::Error,
    net::SocketAddr,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, stream};
use kiln_kv::{Directory, Key, Kv, KvEntry, Lookup};
use kiln_net::{Credential, Runtimes, Tls};
use kiln_types::ShardId;

/// The record of a result that is one blob, with its pack and two holders. It does not compress.
const VALUE_BYTES: usize = 112;
const BATCH: u64 = 4_000;
const USERS: u64 = 100;
/// A build's lookups, in the batches in which a leader makes them.
const BUILD_TASKS: usize = 20_000;
const LOOKUP_BATCH: usize = 1_000;

struct OneHost(SocketAddr);

#[async_trait::async_trait]
impl Directory for OneHost {
    fn shard_count(&self) -> u16 {
        1
    }

    async fn hosts(&self, _: ShardId) -> Vec<SocketAddr> {
        vec![self.0]
    }

    fn hosted_here(&self) -> Vec<ShardId> {
        Vec::new()
    }
}

fn entry(number: u64) -> KvEntry {
    let (mut key, mut value) = ([0; 32], vec![0; VALUE_BYTES]);
    let mut random = blake3::Hasher::new().update(&number.to_le_bytes()).finalize_xof();
    random.fill(&mut key);
    random.fill(&mut value);
    KvEntry { key: Key(key), id: 0, value: Bytes::from(value) }
}

/// A write is best effort, and a node whose compactions are behind drops some. Those are sent again.
async fn fill(kv: &Kv, count: u64) {
    let began = Instant::now();
    let put = async |first: u64| {
        let (user, last) = (format!("user{}", first / BATCH % USERS), count.min(first + BATCH) - 1);
        loop {
            kv.put(&user, (first..=last).map(entry).collect()).await;
            if kv.get(&user, &[entry(last).key], 0).await != [Lookup::Missing] {
                break;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        if (last + 1).is_multiple_of(count / 10) {
            println!("{} entries after {:.0?}", last + 1, began.elapsed());
        }
    };
    stream::iter((0..count).step_by(BATCH as usize)).for_each_concurrent(2, put).await;
}

async fn read(kv: &Kv, what: &str, numbers: std::ops::Range<u64>) {
    let entries =
        Vec::from_iter((0..BUILD_TASKS).map(|_| entry(rand::random_range(numbers.clone()))));
    let look_up = async |batch: &[KvEntry]| {
        let keys = Vec::from_iter(batch.iter().map(|entry| entry.key));
        let found = kv.get("reader", &keys, usize::MAX).await.into_iter().zip(batch);
        found.filter(|(found, entry)| *found == Lookup::Found(vec![entry.value.clone()])).count()
    };
    let began = Instant::now();
    let lookups = stream::iter(entries.chunks(LOOKUP_BATCH)).map(look_up).buffer_unordered(4);
    let found = lookups.fold(0, async |sum, found| sum + found).await;
    println!("{BUILD_TASKS} {what} keys: {found} found in {:.0?}", began.elapsed());
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, action, address, credential, count] = &Vec::from_iter(env::args())[..] else {
        return Err("give fill or read, a node's address, its credential and a count".into());
    };
    let (credential, count) = (Credential::load(Path::new(credential))?, count.parse()?);
    let here = tokio::runtime::Handle::current();
    let network = Tls::network(&credential, Runtimes::all_on(&here));
    let kv = Kv::new(network, Arc::new(OneHost(address.parse()?)));
    if action == "fill" {
        fill(&kv, count).await;
    }
    for _ in 0..3 {
        read(&kv, "stored", 0..count).await;
        read(&kv, "absent", count..2 * count).await;
    }
    Ok(())
}
