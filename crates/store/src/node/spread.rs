//! Spreads a hot chunk as a tree: its holder points later readers to earlier ones.
//!
//! Most readers pass a chunk on once and a random few twice, so the tree is shallow and yet no
//! node has to send much more than it receives.
//!
//! Only nodes that read a chunk are ever pointed to, and each to a bounded number of others. A
//! reader is pointed only to one that came before it, so nobody waits on itself.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use kiln_format::{Hash, Recent};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::wire::Referral;

/// A holder always serves this many readers of a chunk itself. Readers of a long blob all want the
/// same few packs at the same time, and get them no faster than those packs' holders can send.
const FIRST_READERS: u8 = 1;
const SMALL_FIRST_READERS: u8 = 3;

/// It serves more while it can afford to, since a referral costs a round trip and a connection.
const SPARE_BYTES_PER_S: f64 = 2e6;
const MAX_SPARE_BYTES: f64 = 2e6;

/// A request this small is cheaper to serve than a connection is to open, so it draws on the spare
/// bytes at a fraction of its size.
const SMALL_REQUEST_BYTES: f64 = 200e3;
const SMALL_REQUEST_DISCOUNT: f64 = 1.0 / 32.0;

/// Of a chunk's readers, the most that are kept waiting to be pointed to.
const MAX_SOURCES: usize = 64;

/// After this, a chunk's readers may have evicted it or gone.
const MEMORY: Duration = Duration::from_secs(120);

pub(super) struct Spread {
    fan_out: f32,
    state: Mutex<State>,
}

struct State {
    chunks: Recent<Hash, Readers>,
    spare_bytes: f64,
    topped_up: Instant,
}

struct Readers {
    served_count: u8,
    last_came: Instant,
    /// Oldest first, each with how many more may be pointed to it.
    sources: VecDeque<(Referral, u8)>,
}

impl Spread {
    pub fn new(fan_out: f32) -> Self {
        let state = State {
            chunks: Recent::new(14_000),
            spare_bytes: MAX_SPARE_BYTES,
            topped_up: Instant::now(),
        };
        Self { fan_out, state: Mutex::new(state) }
    }

    /// For each chunk and its length, whom `reader` should ask, or `None` if the holder serves it.
    pub fn route(&self, reader: SocketAddr, chunks: &[(Hash, u32)]) -> Vec<Option<Referral>> {
        if self.fan_out < 1.0 {
            return vec![None; chunks.len()];
        }
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let earned_bytes =
            (now - std::mem::replace(&mut state.topped_up, now)).as_secs_f64() * SPARE_BYTES_PER_S;
        state.spare_bytes = (state.spare_bytes + earned_bytes).min(MAX_SPARE_BYTES);
        // Deciding once for the whole request keeps neighbouring chunks on the same path.
        let asked_bytes: f64 = chunks.iter().map(|&(_, len_bytes)| f64::from(len_bytes)).sum();
        let (first_readers, rate) = match asked_bytes < SMALL_REQUEST_BYTES {
            true => (SMALL_FIRST_READERS, SMALL_REQUEST_DISCOUNT),
            false => (FIRST_READERS, 1.0),
        };
        let is_busy = state.spare_bytes < asked_bytes * rate;
        let turns = (self.fan_out + rand::random::<f32>()) as u8;
        let route = |&(hash, len_bytes): &(Hash, u32)| {
            let readers = match state.chunks.get(&hash) {
                Some(readers) if now - readers.last_came < MEMORY => readers,
                _ => state.chunks.insert(
                    hash,
                    Readers { served_count: 0, last_came: now, sources: VecDeque::new() },
                ),
            };
            readers.last_came = now;
            readers.sources.retain(|&(source, _)| source.peer != reader);
            let is_extra = readers.served_count >= first_readers;
            let source = if is_extra && is_busy { readers.take_source() } else { None };
            if source.is_none() {
                readers.served_count = readers.served_count.saturating_add(1);
                state.spare_bytes -= if is_extra { f64::from(len_bytes) * rate } else { 0.0 };
            }
            if readers.sources.len() < MAX_SOURCES {
                let depth = source.map_or(1, |source| source.depth.saturating_add(1));
                readers.sources.push_back((Referral { peer: reader, depth }, turns));
            }
            source
        };
        chunks.iter().map(route).collect()
    }
}

impl Readers {
    fn take_source(&mut self) -> Option<Referral> {
        let (source, turns) = self.sources.pop_front()?;
        if turns > 1 {
            self.sources.push_front((source, turns - 1));
        }
        Some(source)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_thousand_readers_of_one_chunk_form_a_shallow_tree_of_bounded_fan_out() {
        let spread = Spread::new(2.0);
        let (mut depths, mut loads) = (BTreeMap::new(), BTreeMap::<_, u32>::new());
        for port in 0..1000 {
            let reader = SocketAddr::from(([10, 0, 0, 1], port));
            let source = spread.route(reader, &[([1; 32], 250_000)])[0].map(|it| it.peer);
            depths.insert(reader, source.map_or(1, |source| depths[&source] + 1));
            *loads.entry(source).or_default() += 1;
        }
        assert_eq!(loads.remove(&None), Some(9));
        assert!(loads.values().all(|&load| load <= 2));
        assert!(depths.values().all(|&depth| depth <= 12));
    }
}
