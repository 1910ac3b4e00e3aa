//! Distributes a hot chunk along a tree: its holder refers later readers to earlier ones.
//!
//! Most readers pass a chunk on once and a random few twice, so the tree is shallow and yet no node
//! has to send much more than it receives.
//!
//! A reader is referred to a peer on its own machine if there is one, so a chunk crosses the
//! network once for each machine. Nodes that share an IP address are assumed to share a machine.
//!
//! A compile reads small files from many packs, and a new connection for each fetch would cost more
//! than the files do. So for small files, a reader is referred to the earlier reader whose address
//! is closest to its own. Every holder then picks much the same few peers for it.
//!
//! Only nodes that read a chunk are asked to serve it, each to a bounded number of readers. A
//! reader is referred only to an earlier one, so the waits never form a cycle.

use std::{
    collections::VecDeque,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use kiln_format::{Hash, RecentMap};
use kiln_objects::wire::Referral;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A holder always serves this many readers of a chunk itself. Readers of a long blob all want the
/// same few packs at the same time, and get them no faster than those packs' holders can send.
const FIRST_READERS: u8 = 1;
const SMALL_FIRST_READERS: u8 = 3;

/// A holder serves further readers itself while this token bucket allows, since a referral costs a
/// round trip and a connection.
const SPARE_BYTES_PER_S: f64 = 2e6;
const MAX_SPARE_BYTES: f64 = 2e6;

/// A request this small is cheaper to serve than a connection is to open, so it takes only a
/// fraction of its size from the token bucket.
const SMALL_REQUEST_BYTES: f64 = 200e3;
const SMALL_REQUEST_DISCOUNT: f64 = 1.0 / 32.0;

/// A request for chunks that are this small on average is for whole files.
const SMALL_FILE_BYTES: f64 = 24e3;
/// How many readers of small files may be referred to each earlier one. With fewer, the closest
/// would seldom be available.
const SMALL_FAN_OUT: u8 = 4;

/// The most readers of one chunk that are remembered as sources: for other machines, and for their
/// own.
const MAX_FAR_SOURCES: usize = 64;
const MAX_NEAR_SOURCES: usize = 512;

/// After this, a chunk's readers may have evicted it or gone.
const REMEMBERED_FOR: Duration = Duration::from_secs(120);

pub(super) struct Spread {
    fan_out: f32,
    state: Mutex<SpreadState>,
}

struct SpreadState {
    chunks: RecentMap<Hash, Readers>,
    spare_bytes: f64,
    refilled_at: Instant,
}

struct Readers {
    served_count: u8,
    last_came: Instant,
    /// Sources for readers on other machines: each is the reader that brought the chunk to its
    /// machine.
    far: Sources,
    /// Sources for readers on the same machine, and for all readers of small files.
    near: Sources,
}

/// Earlier readers, oldest first, each with how many more readers may be referred to it.
#[derive(Default)]
struct Sources(VecDeque<(Referral, u8)>);

impl Spread {
    pub fn new(fan_out: f32) -> Self {
        let state = SpreadState {
            chunks: RecentMap::new(14_000),
            spare_bytes: MAX_SPARE_BYTES,
            refilled_at: Instant::now(),
        };
        Self { fan_out, state: Mutex::new(state) }
    }

    /// For each chunk and its length, whom `reader` should ask, or `None` if the holder serves it.
    pub fn route(&self, reader: SocketAddr, chunks: &[(Hash, u32)]) -> Vec<Option<Referral>> {
        if self.fan_out < 1.0 {
            return vec![None; chunks.len()];
        }
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let earned_bytes = (now - std::mem::replace(&mut state.refilled_at, now)).as_secs_f64()
            * SPARE_BYTES_PER_S;
        state.spare_bytes = (state.spare_bytes + earned_bytes).min(MAX_SPARE_BYTES);
        // Deciding once for the whole request keeps neighbouring chunks on the same path.
        let asked_bytes: f64 = chunks.iter().map(|&(_, len_bytes)| f64::from(len_bytes)).sum();
        let is_small =
            asked_bytes < SMALL_REQUEST_BYTES.max(SMALL_FILE_BYTES * chunks.len() as f64);
        let (first_readers, referrals_left) = match is_small {
            true => (SMALL_FIRST_READERS, SMALL_FAN_OUT),
            false => (FIRST_READERS, (self.fan_out + rand::random::<f32>()) as u8),
        };
        let rate = if asked_bytes < SMALL_REQUEST_BYTES { SMALL_REQUEST_DISCOUNT } else { 1.0 };
        let is_busy = state.spare_bytes < asked_bytes * rate;
        let route = |&(hash, len_bytes): &(Hash, u32)| {
            let readers = match state.chunks.get(&hash) {
                Some(readers) if now - readers.last_came < REMEMBERED_FOR => readers,
                _ => state.chunks.insert(hash, Readers::new(now)),
            };
            readers.last_came = now;
            readers.forget(reader);
            let is_extra = readers.served_count >= first_readers;
            let source = match (is_extra && is_busy, is_small) {
                (true, true) => readers.near.take_closest(reader),
                (true, false) => readers.source_for(reader),
                (false, _) => None,
            };
            if source.is_none() {
                readers.served_count = readers.served_count.saturating_add(1);
                state.spare_bytes -= if is_extra { f64::from(len_bytes) * rate } else { 0.0 };
            }
            readers.add(reader, source, referrals_left);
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
        let near = self.near.take_referral(|source| source.ip() == reader.ip());
        near.or_else(|| {
            let far = self.far.take_referral(|_| true);
            self.far.0.retain(|&(_, referrals_left)| referrals_left > 0);
            far
        })
    }

    /// Records `reader` as a possible source. It gets the chunk from `source` or, if that is
    /// `None`, from the holder.
    fn add(&mut self, reader: SocketAddr, source: Option<Referral>, referrals_left: u8) {
        let depth = source.map_or(1, |source| source.depth.saturating_add(1));
        let entry = (Referral { peer: reader, depth }, referrals_left);
        let came_far = source.is_none_or(|source| source.peer.ip() != reader.ip());
        if came_far && self.far.0.len() < MAX_FAR_SOURCES {
            self.far.0.push_back(entry);
        }
        // The oldest is dropped, because it may be the only reader on its machine and so never use
        // up its referrals.
        if self.near.0.len() == MAX_NEAR_SOURCES {
            self.near.0.pop_front();
        }
        self.near.0.push_back(entry);
    }
}

impl Sources {
    fn take_referral(&mut self, suits: impl Fn(SocketAddr) -> bool) -> Option<Referral> {
        let (source, referrals_left) =
            self.0.iter_mut().find(|(it, referrals_left)| *referrals_left > 0 && suits(it.peer))?;
        *referrals_left -= 1;
        Some(*source)
    }

    fn take_closest(&mut self, reader: SocketAddr) -> Option<Referral> {
        let available = self.0.iter_mut().filter(|(_, referrals_left)| *referrals_left > 0);
        let (source, referrals_left) = available.min_by_key(|(it, _)| distance(it.peer, reader))?;
        *referrals_left -= 1;
        Some(*source)
    }
}

/// The XOR metric, by which a peer on the same machine is closer than any other.
fn distance(a: SocketAddr, b: SocketAddr) -> (u128, u16) {
    let bits = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => ip.to_bits(),
    };
    (bits(a) ^ bits(b), a.port() ^ b.port())
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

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

    #[tokio::test(start_paused = true)]
    async fn a_reader_of_many_hot_files_is_pointed_to_few_peers_and_none_is_swamped() {
        let spread = Spread::new(1.25);
        let (mut pairs, mut loads) = (BTreeSet::new(), BTreeMap::<_, u32>::new());
        // Each of 400 readers reads 300 files, in an order of its own.
        for (step, index) in (0..300).flat_map(|step| (0..400).map(move |index| (step, index))) {
            let reader = SocketAddr::from(([10, 0, 0, 1], index));
            let mut file = [0; 32];
            file[..2].copy_from_slice(&((step * 7 + index * 13) % 300).to_le_bytes());
            if let Some(source) = spread.route(reader, &[(file, 15_000)])[0] {
                pairs.insert((reader, source.peer));
                *loads.entry(source.peer).or_default() += 1;
            }
        }
        assert!(pairs.len() < 400 * 30, "{}", pairs.len());
        assert!(loads.values().all(|&load| load < 300 * 4), "{:?}", loads.values().max());
    }

    #[tokio::test(start_paused = true)]
    async fn different_holders_refer_a_reader_of_small_files_to_the_same_few_peers() {
        let mut pairs = BTreeSet::new();
        let files = Vec::from_iter((0..30).map(|number| ([number; 32], 15_000)));
        // The 400 readers come to each of 40 holders in a different order.
        for holder in 0..40_u16 {
            let spread = Spread::new(1.25);
            let mut ports = Vec::from_iter(0..400_u16);
            ports
                .sort_by_key(|port| *blake3::hash(&(holder * 400 + port).to_le_bytes()).as_bytes());
            for reader in ports.into_iter().map(|port| SocketAddr::from(([10, 0, 0, 1], port))) {
                let sources = spread.route(reader, &files).into_iter().flatten();
                pairs.extend(sources.map(|source| (reader, source.peer)));
            }
        }
        assert!(pairs.len() < 400 * 15, "{}", pairs.len());
    }
}
