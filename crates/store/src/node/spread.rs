//! Spreads a hot chunk as a tree: its holder points later readers to earlier ones.
//!
//! Most readers pass a chunk on once and a random few twice, so the tree is shallow and yet no
//! node has to send much more than it receives.
//!
//! A reader is pointed to one on its own machine if there is one, so a chunk crosses the network
//! once for each machine. Nodes that share an IP address are taken to share a machine.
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

/// Of a chunk's readers, the most that are kept for readers on other machines, and on their own.
const MAX_FAR_SOURCES: usize = 64;
const MAX_NEAR_SOURCES: usize = 512;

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
    /// For readers on other machines: those that brought the chunk to theirs.
    far: Sources,
    /// For readers on the same machine.
    near: Sources,
}

/// Oldest first, each with how many more may be pointed to it.
#[derive(Default)]
struct Sources(VecDeque<(Referral, u8)>);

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
                _ => state.chunks.insert(hash, Readers::new(now)),
            };
            readers.last_came = now;
            readers.forget(reader);
            let is_extra = readers.served_count >= first_readers;
            let source = if is_extra && is_busy { readers.source_for(reader) } else { None };
            if source.is_none() {
                readers.served_count = readers.served_count.saturating_add(1);
                state.spare_bytes -= if is_extra { f64::from(len_bytes) * rate } else { 0.0 };
            }
            readers.add(reader, source, turns);
            source
        };
        chunks.iter().map(route).collect()
    }
}

impl Readers {
    fn new(now: Instant) -> Self {
        Self { served_count: 0, last_came: now, far: Sources::default(), near: Sources::default() }
    }

    fn forget(&mut self, reader: SocketAddr) {
        for Sources(sources) in [&mut self.far, &mut self.near] {
            sources.retain(|(source, _)| source.peer != reader);
        }
    }

    fn source_for(&mut self, reader: SocketAddr) -> Option<Referral> {
        match self.near.0.iter().position(|(source, _)| source.peer.ip() == reader.ip()) {
            Some(index) => self.near.take_turn(index),
            None => self.far.take_turn(0),
        }
    }

    /// `reader` gets the chunk from `source`, or else from the holder.
    fn add(&mut self, reader: SocketAddr, source: Option<Referral>, turns: u8) {
        let depth = source.map_or(1, |source| source.depth.saturating_add(1));
        let entry = (Referral { peer: reader, depth }, turns);
        let came_far = source.is_none_or(|source| source.peer.ip() != reader.ip());
        if came_far && self.far.0.len() < MAX_FAR_SOURCES {
            self.far.0.push_back(entry);
        }
        // The oldest may be alone on its machine, and then nobody would ever use it up.
        if self.near.0.len() == MAX_NEAR_SOURCES {
            self.near.0.pop_front();
        }
        self.near.0.push_back(entry);
    }
}

impl Sources {
    fn take_turn(&mut self, index: usize) -> Option<Referral> {
        let (source, turns) = self.0.get_mut(index)?;
        let source = *source;
        *turns -= 1;
        if *turns == 0 {
            self.0.remove(index);
        }
        Some(source)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// The readers of one chunk, who come to each machine in turn, and where each is pointed.
    fn tree(machines: u16, nodes_each: u16) -> Vec<(SocketAddr, Option<SocketAddr>)> {
        let spread = Spread::new(2.0);
        let read = |index| {
            let [high, low] = u16::to_be_bytes(index % machines);
            let reader = SocketAddr::from(([10, 0, high, low], index / machines));
            (reader, spread.route(reader, &[([1; 32], 250_000)])[0].map(|it| it.peer))
        };
        (0..machines * nodes_each).map(read).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_thousand_readers_of_one_chunk_form_a_shallow_tree_of_bounded_fan_out() {
        for (machines, nodes_each, max_load, max_depth) in
            [(1, 1000, 2, 12), (1000, 1, 2, 12), (100, 10, 4, 12)]
        {
            let (mut depths, mut loads) = (BTreeMap::new(), BTreeMap::<_, u32>::new());
            for (reader, source) in tree(machines, nodes_each) {
                depths.insert(reader, source.map_or(1, |source| depths[&source] + 1));
                *loads.entry(source).or_default() += 1;
            }
            assert_eq!(loads.remove(&None), Some(9));
            assert!(loads.values().all(|&load| load <= max_load));
            assert!(depths.values().all(|&depth| depth <= max_depth));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_hot_chunk_crosses_the_network_once_for_each_machine() {
        let mut crossings = tree(50, 10);
        crossings.retain(|(reader, source)| source.is_none_or(|it| it.ip() != reader.ip()));
        assert_eq!(crossings.len(), 50);
    }
}
