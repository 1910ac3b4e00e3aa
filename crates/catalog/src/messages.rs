//! The commands and queries that a catalog takes, and what it says back.

use std::collections::{BTreeMap, BTreeSet};

use kiln_types::{Handle, Incarnation, NodeId, NodeInfo, NodeRef, PackId};
use serde::{Deserialize, Serialize};

/// What is true of a pack wherever it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackFacts {
    /// Which pack.
    pub id: PackId,
    /// Of its manifest. The first to be reported under an id is the only one that counts.
    pub digest: [u8; 16],
    /// How many holders it should have.
    pub copies: u8,
    /// The other packs that its nodes link to.
    pub refs: Vec<PackId>,
    /// The start of a few of its chunks' hashes, by which an upload of like data finds it.
    pub hooks: Vec<u64>,
}

/// News of a pack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Added {
    /// The pack.
    pub facts: PackFacts,
    /// Nodes that have fsynced it.
    pub holders: Vec<NodeRef>,
    /// Objects whose roots are in it, and which are durable in full.
    pub names: Vec<Handle>,
}

/// A node that has, or had, a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// The run of the node that vouched for the copy. A later run must vouch again.
    pub node: NodeRef,
    /// False once the node has found damage. The copy is still worth reading, but does not count.
    pub sound: bool,
}

impl From<NodeRef> for Holder {
    fn from(node: NodeRef) -> Self {
        Self { node, sound: true }
    }
}

/// Where a pack is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// The pack.
    pub pack: PackId,
    /// Oldest first.
    pub holders: Vec<Holder>,
}

/// Keeps an object from being collected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// The object.
    pub handle: Handle,
    /// How much longer it lasts. `None` is until it is unpinned.
    pub left_ms: Option<u64>,
    /// Copies of its root that are kept even once they are superseded.
    pub packs: Vec<PackId>,
}

/// A change to the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Command {
    /// Records packs and their holders. A new pack starts out held. Replies with [`Reply::Packs`]:
    /// those that have been collected, or whose id another pack has. Their holders should delete them.
    Add(Vec<Added>),
    /// Says that `holder`'s copy is damaged.
    Withdraw { pack: PackId, holder: NodeRef },
    /// Takes `holder` off the pack's list, if the `keepers` are enough and are all still on it, and
    /// nobody has held the pack lately. Replies with [`Reply::Packs`]: the pack, if it may be deleted.
    Release { pack: PackId, holder: NodeId, keepers: Vec<NodeRef> },
    /// Keeps packs, and all that they refer to, for a while. Replies with [`Reply::Held`].
    Hold(Vec<PackId>),
    /// Makes objects findable by handle, and holds their packs. Replies with [`Reply::Held`].
    Name(Vec<(Handle, PackId)>),
    /// Says that `handle` has a better copy than the one in `pack`. That one is then found, and
    /// kept by pins, only while the object has no other, so this can never leave it with none.
    Supersede { handle: Handle, pack: PackId },
    /// Asks for at least `copies` holders. Replies with [`Reply::Packs`]: what the packs that had
    /// asked for fewer refer to.
    Raise { packs: Vec<PackId>, copies: u8 },
    /// Pins an object, unless `user` has pinned it for longer already. `None` is the operators.
    Pin { pin: Pin, user: Option<String> },
    /// Removes the pin that `user` has on an object or, with `None`, everyone's.
    Unpin { handle: Handle, user: Option<String> },
    /// Says what a new collector's period is, and so how long a hold lasts.
    Announce { period_ms: u64 },
    /// Moves the clock on by the collector's period. Replies with [`Reply::Clock`].
    Advance { period_ms: u64 },
    /// Collects those of `packs` that nobody has held since the clock read `since_ms`. Replies with
    /// [`Reply::Packs`]: those that are gone.
    Collect { packs: Vec<PackId>, since_ms: u64 },
    /// Takes a node that has been removed out of every pack's holders.
    Forget(NodeId),
}

impl Command {
    /// Whether only nodes may send it. A client may ask for things to be kept, but is not believed
    /// about what exists or where.
    pub fn is_for_nodes(&self) -> bool {
        !matches!(self, Self::Hold(_) | Self::Raise { .. } | Self::Pin { .. } | Self::Unpin { .. })
    }

    /// Makes it act only on the pins of the user who sent it.
    pub fn confine_to(&mut self, sender: &str) {
        if let Self::Pin { user, .. } | Self::Unpin { user, .. } = self {
            *user = Some(sender.into());
        }
    }
}

/// What a [`Command`] gives back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// It was applied.
    Done,
    /// The command says which packs these are.
    Packs(Vec<PackId>),
    /// The outcome of a hold.
    Held {
        /// Packs that the catalog does not have, and so could not hold.
        missing: Vec<PackId>,
        /// How long the rest are safe for. Zero until the collector has said.
        valid_ms: u64,
    },
    /// The clock's new reading, in milliseconds.
    Clock(u64),
    /// The shard would not log it, because it is too large or only nodes may send it.
    Denied,
}

/// A question for the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Query {
    /// Where a pack is, and then as many as fit of those that it refers to, since a reader will
    /// want them next. Gives [`Answer::Locations`].
    Locate(PackId),
    /// The packs that hold an object's root, last held first. Gives [`Answer::Locations`].
    Named(Handle),
    /// The same, for the copies that have been superseded.
    Superseded(Handle),
    /// The packs that have any of these hooks. Gives [`Answer::Locations`].
    Hooked(Vec<u64>),
    /// A page of all packs. Gives [`Answer::Scanned`], which is empty at the end.
    Scan { after: Option<PackId> },
    /// Those of these packs that it has: 2,048 at most. Gives [`Answer::Scanned`].
    Inspect(Vec<PackId>),
    /// A page of pins. Gives [`Answer::Pins`], which is empty at the end.
    Pins { after: Option<Handle> },
    /// A page of the packs that are short of copies. Gives [`Answer::Short`].
    Short { census: Census, after: Option<PackId> },
    /// The same, for those that have more than they need and that nobody has held lately.
    Surplus { census: Census, after: Option<PackId> },
}

/// What a [`Query`] gives back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the queries document these")]
pub enum Answer {
    Locations(Vec<Location>),
    Scanned(Vec<Scanned>),
    Pins(Vec<Pin>),
    Short { packs: Vec<Shortfall>, next: Option<PackId> },
}

/// What the collector needs to know of a pack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scanned {
    /// Which pack, and where.
    pub location: Location,
    /// Of its manifest.
    pub digest: [u8; 16],
    /// The packs that it refers to.
    pub refs: Vec<PackId>,
    /// The objects that lead to it.
    pub names: Vec<Handle>,
    /// The objects that lead to it only if they lead nowhere else.
    pub superseded: Vec<Handle>,
    /// The clock's reading when it was last held.
    pub held_ms: u64,
}

/// A pack with too few copies that count, or too many.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    /// Which pack, and where.
    pub location: Location,
    /// How many it should have.
    pub copies: u8,
}

/// The nodes that are up, which decides whose copies count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// Each node's current run, and a number for its machine.
    nodes: BTreeMap<NodeId, (Incarnation, u32)>,
    machine_count: usize,
}

impl Census {
    /// The census in which just these nodes are up.
    pub fn of<'a>(up: impl IntoIterator<Item = &'a NodeInfo>) -> Self {
        let mut machines = BTreeMap::new();
        let mut nodes = BTreeMap::new();
        for info in up {
            let next = machines.len() as u32;
            let machine = *machines.entry(&info.machine).or_insert(next);
            nodes.insert(info.node.id, (info.node.incarnation, machine));
        }
        Self { nodes, machine_count: machines.len() }
    }

    /// Whether a copy counts: it is sound, and the run that vouched for it is still up.
    pub fn counts(&self, holder: &Holder) -> bool {
        self.machine_of(holder).is_some()
    }

    /// Whether at least `least` of `holders` count, on as many machines as the cluster allows.
    pub fn is_durable(&self, holders: &[Holder], least: u8) -> bool {
        self.nodes.len() >= usize::from(least) && self.satisfies(holders, least)
    }

    /// Whether `holders` make `copies` on as many machines, as far as the cluster's size allows.
    pub fn satisfies(&self, holders: &[Holder], copies: u8) -> bool {
        let machines: Vec<_> = holders.iter().filter_map(|it| self.machine_of(it)).collect();
        let distinct = machines.iter().collect::<BTreeSet<_>>().len();
        let copies = usize::from(copies);
        machines.len() >= copies.min(self.nodes.len()) && distinct >= copies.min(self.machine_count)
    }

    fn machine_of(&self, holder: &Holder) -> Option<u32> {
        let &(incarnation, machine) = self.nodes.get(&holder.node.id)?;
        (holder.sound && incarnation == holder.node.incarnation).then_some(machine)
    }
}
