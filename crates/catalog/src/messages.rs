//! The commands and queries that a catalog takes, and what it says back.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU64,
    ops::AddAssign,
    sync::Arc,
};

use kiln_types::{
    Handle, HoldEpoch, Incarnation, NodeId, NodeInfo, NodeRef, PackId, RecordSet, Spread,
};
use serde::{Deserialize, Serialize};

use crate::{
    AccountCommand, Allowances, Claim, OverQuota, PackPart, Pruning, Statement, UnusedParts,
};

/// The most items in one command. Commands are applied on the thread that also renews leases, so
/// each must be quick.
pub const MAX_BATCH_LEN: usize = 512;

/// Is common to the packs that all attempts of one task write, so that a later attempt can find them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskTag(pub NonZeroU64);

impl TaskTag {
    /// The tag that has this hash.
    pub fn of(hash: [u8; 32]) -> Option<Self> {
        NonZeroU64::new(u64::from_le_bytes(std::array::from_fn(|at| hash[at]))).map(Self)
    }
}

/// What a holder reports about a pack. All copies agree on it, except that some may not have been
/// pruned yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackFacts {
    /// Which pack.
    pub id: PackId,
    /// The digest of the manifest that it was written with. The first digest to be reported under
    /// an id is the only one accepted.
    pub digest: [u8; 16],
    /// How many holders it should have.
    pub copies: u8,
    /// What one copy counts for against a quota.
    pub size_bytes: u32,
    /// The user who wrote it, if the reporter knows.
    pub writer: Option<Arc<str>>,
    /// The task that wrote it, if the reporter knows.
    pub task: Option<TaskTag>,
    /// Whether the reporter knows that a client wrote it, and not a task.
    pub is_upload: bool,
    /// The other packs that its nodes link to.
    pub refs: Vec<PackId>,
    /// Prefixes of a few of its chunks' hashes, by which an upload of similar data finds it.
    pub hooks: Vec<u64>,
    /// The records that have been pruned from this copy. Its size, references and hooks are the rest's.
    pub dropped: RecordSet,
}

/// A node's report of a pack and its holders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackReport {
    /// The pack.
    pub facts: PackFacts,
    /// Nodes that are said to have it. Each counts only once it has said so itself.
    pub holders: Vec<NodeRef>,
    /// Objects whose roots are in the pack, and which are wholly durable. They are ignored unless
    /// the pack has all of them itself, since only [`Command::Name`] can vouch for other packs.
    pub names: Vec<Handle>,
    /// If there are names, the epoch since whose opening the pack has been held. Once that is closed
    /// the pack may have been deleted, so they are ignored. Format 8 dated none.
    #[serde(default)]
    pub held: Option<HoldEpoch>,
}

impl PackReport {
    /// A report that names no object.
    pub fn unnamed(facts: PackFacts, holders: Vec<NodeRef>) -> Self {
        Self { facts, holders, names: Vec::new(), held: None }
    }
}

/// What a node says of a pack, and of its own copy as it is now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    /// If the node has a copy of any kind, these are its facts and the node is among the holders.
    pub report: PackReport,
    /// Whether the node vouches for its copy. If not, the copy no longer counts.
    pub is_sound: bool,
    /// Whether it has just taken the copy out of its archive. The pack is then listed again, even if
    /// it has only just been collected.
    pub is_restored: bool,
}

/// What a node is to do with the very copies that it has reported.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyOrders {
    /// The packs that have been collected, or whose id another pack has.
    pub delete: Vec<PackId>,
    /// The packs that have been pruned further than the copy, each with all that has been dropped.
    pub prune: Vec<(PackId, RecordSet)>,
}

/// A node that has, or had, a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// The incarnation of the node that reported the copy. After a restart, the node must report it
    /// again.
    pub node: NodeRef,
    /// What is known of the copy. Any is worth trying to read.
    pub standing: Standing,
}

/// What the catalog knows of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// Its holder vouched for it, and has since found it damaged or its disk failed.
    Withdrawn,
    /// Its holder vouches for it. No other copy counts.
    Sound,
    /// Its holder has not vouched for it, or not yet. Usually the pack's writer named it.
    Hearsay,
    /// Its holder says that it lacks records which the catalog has not had pruned.
    Overpruned,
}

impl Holder {
    /// Whether the node vouches for its copy.
    pub fn is_sound(&self) -> bool {
        self.standing == Standing::Sound
    }
}

impl From<NodeRef> for Holder {
    fn from(node: NodeRef) -> Self {
        Self { node, standing: Standing::Sound }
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
    /// How many of its bytes are in packs that other users wrote.
    pub shared_bytes: u64,
    /// Its description, for listings.
    pub note: Arc<PinNote>,
}

/// What was pinned, by whom and when. Only its user and operators see it, and it decides nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinNote {
    /// What its user called it, or else the path that it was put from.
    pub label: String,
    /// Whether Kiln made the label up, so that it replaces none that a user gave. Formats before 13 did
    /// not say, so their labels count as given.
    #[serde(default)]
    pub is_label_automatic: bool,
    /// The name on the credential that last put or pinned the object.
    pub by: String,
    /// When that was.
    pub unix_ms: u64,
}

impl PinNote {
    /// The most bytes in a label.
    pub const MAX_LABEL_BYTES: usize = 200;

    /// A longer label loses its start, since a path's end says most.
    pub fn new(label: &str, is_label_given: bool, by: &str, unix_ms: u64) -> Self {
        let start = label.ceil_char_boundary(label.len().saturating_sub(Self::MAX_LABEL_BYTES));
        Self {
            label: label[start..].into(),
            is_label_automatic: !is_label_given,
            by: by.into(),
            unix_ms,
        }
    }
}

/// One user's pin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserPin {
    /// The object.
    pub handle: Handle,
    /// `None` is the operators.
    pub user: Option<String>,
    /// A copy of its root that is kept even once it is superseded.
    pub pack: Option<PackId>,
    /// As in [`Pin`].
    pub shared_bytes: u64,
}

/// Whether a pack has been let off its writer's quota. Such a pack must fit in that quota again
/// before a job of theirs may give it as an output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Exemption {
    /// It never was, or a pin or a finished job has come to pay for it.
    #[default]
    None,
    /// No job or pin of its writer's keeps it, so it is a cache or is loose.
    Exempt,
    /// It is charged again because it is in use, perhaps beyond the quota.
    Ended,
}

/// A change to the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Command {
    /// Records packs, and their holders as hearsay. A new pack starts out held. Replies with
    /// [`Reply::Packs`]: those that have been collected, or whose id another pack has. If any
    /// has names from a closed epoch, it does nothing and replies with [`Reply::Lapsed`].
    Add(Vec<PackReport>),
    /// Like `Add`, and also says whether `holder`'s own copies are sound. Replies with
    /// [`Reply::Orders`], or is outdated unless `number` is the highest that `holder` has sent.
    Report { holder: NodeRef, number: u64, copies: Vec<CopyReport> },
    /// Removes `holder` from the pack's list, if the `remaining` holders are enough and are all
    /// still listed, and nobody has held the pack recently. It is numbered among the holder's
    /// reports. Replies with [`Reply::Packs`], which has the pack if the copy may be deleted.
    Release { pack: PackId, holder: NodeRef, number: u64, remaining: Vec<NodeRef> },
    /// Keeps packs, and all that they refer to, from being collected for a while. Their unused parts
    /// may still be pruned. Replies with [`Reply::Held`].
    Hold(Vec<PackId>),
    /// Like `Hold`, and also keeps these parts from being pruned. A pack that no longer has its
    /// part counts as missing. `user` pays for the parts that no job or pin needs.
    HoldParts { parts: Vec<(PackId, PackPart)>, user: Option<Arc<str>> },
    /// Makes objects findable by handle, and holds their packs. The sender has held all of each
    /// object since this epoch opened. Replies with [`Reply::Held`] or [`Reply::Lapsed`].
    Name(Vec<(Handle, PackId)>, HoldEpoch),
    /// Says that `handle` has a better copy than the one in `pack`. The superseded copy is then
    /// found, and kept by pins, only while the object has no other. So this can never leave the
    /// object without a copy.
    Supersede { handle: Handle, pack: PackId },
    /// Raises the replication factor of packs to at least `copies`. Replies with [`Reply::Packs`]:
    /// the references of each pack whose factor changed.
    Raise { packs: Vec<PackId>, copies: u8 },
    /// Pins an object, unless `user` has pinned it for longer already. `None` is the operators.
    /// It is outdated if the object has been unpinned since `seen_version`, or if `claim` has ended.
    Pin { pin: Pin, user: Option<String>, seen_version: u64, claim: Option<u64> },
    /// Removes the pin that `user` has on an object or, with `None`, everyone's. It is outdated if
    /// one of those has been made or renewed since `seen_version`.
    Unpin { handle: Handle, user: Option<String>, seen_version: u64 },
    /// Says what a new collector's period is, and so how long a hold lasts. Replies with
    /// [`Reply::Clock`].
    Announce { period_ms: u64 },
    /// Moves the clock on by the collector's period, if it still reads `from_ms`. Replies with
    /// [`Reply::Clock`].
    Advance { period_ms: u64, from_ms: u64 },
    /// Collects those of `packs` that nobody has held since the clock read `since_ms`. Replies with
    /// [`Reply::Packs`]: those that are gone.
    Collect { packs: Vec<PackId>, since_ms: u64 },
    /// Marks these parts, and no others of their packs, to be pruned by the round after `round`.
    /// Replies with [`Reply::Packs`]: the packs for which it was refused.
    Condemn { unused: Vec<UnusedParts>, round: u64 },
    /// Drops those of these parts that are still condemned. Replies with [`Reply::Packs`]: those that
    /// may have kept some.
    Prune(Vec<UnusedParts>),
    /// Takes a node that has been removed out of every pack's holders.
    Forget(NodeId),
    /// Says that a reusable result of `user`'s leads to these packs, so that they are archived when
    /// they are collected.
    MarkReusable { packs: Vec<PackId>, user: Arc<str> },
    /// Sets these packs' exemption. Each recount corrects it. Replies with [`Reply::Packs`], empty.
    Exempt { packs: Vec<PackId>, exemption: Exemption },
    /// Changes users' accounts, on shard 0.
    Account(AccountCommand),
    /// Drops the names of those of `packs` that nobody has held since the clock read `since_ms`.
    /// Replies with [`Reply::Packs`]: those that have been held.
    Unname { packs: Vec<PackId>, since_ms: u64 },
    /// Takes room for a pin that is to be checked. Replies with [`Reply::Claimed`].
    Claim { user: String, claim: Claim },
    /// Ends these claims, so that their pins cannot be made.
    EndClaims { user: String, ids: Vec<u64> },
    /// Makes this the latest epoch, unless a later one is.
    OpenEpoch(HoldEpoch),
    /// From now on, the shard refuses references that were held only before this epoch opened.
    CloseEpochsBefore(HoldEpoch),
}

impl Command {
    /// Whether it has more items than a shard will apply in one go.
    pub fn is_oversized(&self) -> bool {
        let len = match self {
            Self::Add(packs) => packs.len(),
            Self::Report { copies, .. } => copies.len(),
            Self::EndClaims { ids, .. } => ids.len(),
            Self::Name(names, _) => names.len(),
            Self::HoldParts { parts, .. } => {
                let is_oversized =
                    |part: &_| matches!(part, PackPart::Records(it) if it.is_oversized());
                if parts.iter().any(|(_, part)| is_oversized(part)) {
                    usize::MAX
                } else {
                    parts.len()
                }
            }
            Self::Condemn { unused, .. } | Self::Prune(unused) => unused.len(),
            Self::Hold(packs)
            | Self::MarkReusable { packs, .. }
            | Self::Exempt { packs, .. }
            | Self::Raise { packs, .. }
            | Self::Collect { packs, .. }
            | Self::Unname { packs, .. }
            | Self::Pin { pin: Pin { packs, .. }, .. } => packs.len(),
            _ => 0,
        };
        len > MAX_BATCH_LEN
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
        /// How long the other packs are held for. It is zero until the collector has announced its
        /// period.
        valid_ms: u64,
    },
    /// The id of the new claim.
    Claimed(u64),
    /// The clock's reading, in milliseconds.
    Clock(u64),
    /// The request may go ahead.
    Admitted {
        /// What the node may now admit for the user without asking.
        allowance_bytes: u64,
        /// How many recounts have ended.
        recounts: u64,
    },
    /// The user may store no more.
    OverQuota(OverQuota),
    /// The request may fit after a recount, or once garbage has been collected.
    OverQuotaForNow {
        /// The refusal, for a caller that cannot wait.
        over: OverQuota,
        /// The clock's reading, which goes up by a period with each collection.
        clock_ms: u64,
        /// How many recounts have ended.
        recounts: u64,
    },
    /// The shard would not log it, because it is too large or only nodes may send it. Or it is a pin,
    /// and its user has too many.
    Denied,
    /// It was not applied, because something newer has been. Its sender may look again and retry.
    Outdated,
    /// What a holder is to do with the copies that it reported.
    Orders(CopyOrders),
    /// Nothing was done, because the command's epoch is closed. The sender must hold its objects again.
    Lapsed,
    /// The number of the recount that has begun.
    Round(u64),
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
    /// The packs that have any of these hooks, each with one that it has. Gives [`Answer::Hooked`].
    Hooked(Vec<u64>),
    /// A page of all packs. Gives [`Answer::Scanned`], which is empty at the end.
    Scan { after: Option<PackId> },
    /// Those of these packs that it has, in order of id and without their names. Gives
    /// [`Answer::Scanned`]. If that is cut, there may be more after its last.
    Inspect(Vec<PackId>),
    /// A page of one user's pins, or of each user's. Gives [`Answer::Pins`], which is empty at the end.
    Pins { user: Option<String>, after: Option<Handle> },
    /// Everyone's, with only what the collector needs. Gives [`Answer::UserPins`].
    UserPins { after: Option<Handle> },
    /// The bytes of one user's pins and claims that their account may not include: those that
    /// others wrote, and all of the latest. Gives [`Answer::Bytes`].
    SharedBytes(String),
    /// One user's account, or everyone's. Gives [`Answer::Accounts`].
    Accounts(Option<Arc<str>>),
    /// Every user's allowance. Gives [`Answer::Allowances`].
    Allowances,
    /// A page of the packs that are short of copies. Gives [`Answer::Short`].
    Short { live_nodes: LiveNodes, after: Option<PackId> },
    /// Counts a page of them. `readable` also has the nodes that are draining. Gives [`Answer::Counts`].
    CountShort { live_nodes: Arc<LiveNodes>, readable: Arc<LiveNodes>, after: Option<PackId> },
    /// Like [`Self::Short`], for those that have more than they need and that nobody has held recently.
    Surplus { live_nodes: LiveNodes, after: Option<PackId> },
    /// What a change to a pin or a quota must say that it saw. Gives [`Answer::Version`].
    Version,
    /// One user's claims, with their ids. Gives [`Answer::Claims`].
    Claims(String),
    /// The latest epoch that has been opened. Gives [`Answer::Epoch`].
    Epoch,
    /// Whether a request waits for a recount. Gives [`Answer::IsRecountWanted`].
    IsRecountWanted,
}

/// What a [`Query`] gives back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the queries document these")]
pub enum Answer {
    Locations(Vec<Location>),
    Hooked(Vec<(u64, Location)>),
    Scanned {
        packs: Vec<PackSummary>,
        is_truncated: bool,
    },
    Pins(Vec<Pin>),
    UserPins(Vec<UserPin>),
    Bytes(u64),
    Accounts(Vec<Statement>),
    Allowances(Allowances),
    Short {
        packs: Vec<MisreplicatedPack>,
        next: Option<PackId>,
    },
    Counts {
        counts: ShortCounts,
        next: Option<PackId>,
    },
    /// Users may not ask that.
    Denied,
    Version(u64),
    Claims(Vec<(u64, Claim)>),
    Epoch(HoldEpoch),
    IsRecountWanted(bool),
}

/// What the collector needs to know of a pack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackSummary {
    /// Which pack, and where.
    pub location: Location,
    /// The digest of its manifest.
    pub digest: [u8; 16],
    /// What it counts for against a quota: one copy, unless its writer made more than three.
    pub size_bytes: u32,
    /// The user who wrote it.
    pub writer: Option<Arc<str>>,
    /// The task that wrote it.
    pub task: Option<TaskTag>,
    /// Whether it has been let off its writer's quota.
    pub exemption: Exemption,
    /// Whether a client wrote it, and not a task.
    pub is_upload: bool,
    /// A user whose reusable result leads to it.
    pub reused_by: Option<Arc<str>>,
    /// The packs that it refers to.
    pub refs: Vec<PackId>,
    /// The objects whose roots it has.
    pub names: Vec<Handle>,
    /// The objects whose roots it has, but for which it is used only if no other copy exists.
    pub superseded: Vec<Handle>,
    /// The clock's reading when it was last held.
    pub held_ms: u64,
    /// What has been pruned from it or condemned, if anything ever was.
    pub pruning: Option<Box<Pruning>>,
}

impl PackSummary {
    /// The records that have been pruned from it, or may be within a period.
    pub fn dropped_or_condemned(&self) -> RecordSet {
        let both = |it: &Pruning| it.dropped.union(&it.condemned.records);
        self.pruning.as_deref().map(both).unwrap_or_default()
    }

    /// The records that have been pruned from it.
    pub fn dropped(&self) -> RecordSet {
        self.pruning.as_ref().map(|pruning| pruning.dropped.clone()).unwrap_or_default()
    }
}

/// A pack with too few copies that count, or too many.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MisreplicatedPack {
    /// Which pack, and where.
    pub location: Location,
    /// How many it should have.
    pub copies: u8,
    /// What one takes up.
    pub size_bytes: u32,
    /// The user who wrote it.
    pub writer: Option<Arc<str>>,
}

/// How many packs are short of copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortCounts {
    /// With fewer copies than they should have, if only because they are new.
    pub short: u64,
    /// Of those, the ones that have lost a copy, are being moved, or have their copies too close together.
    pub in_repair: u64,
    /// Of those, the ones of which no node that is up has a checked copy.
    pub unreadable: u64,
    /// Of all that are short, the ones whose every holder has been removed.
    pub abandoned: u64,
}

impl AddAssign for ShortCounts {
    fn add_assign(&mut self, more: Self) {
        self.short += more.short;
        self.in_repair += more.in_repair;
        self.unreadable += more.unreadable;
        self.abandoned += more.abandoned;
    }
}

/// The nodes that are up. Only their copies count toward durability.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveNodes {
    /// Each node's current incarnation, and numbers for its rack and its machine.
    nodes: BTreeMap<NodeId, (Incarnation, (u32, u32))>,
    spread: Spread,
    split: kiln_types::SplitMachines<u32>,
}

impl LiveNodes {
    /// The keepers among the nodes that are up.
    pub fn of<'a>(up: impl IntoIterator<Item = &'a NodeInfo>) -> Self {
        let keepers = Vec::from_iter(up.into_iter().filter(|it| it.keeps_copies()));
        let split = kiln_types::SplitMachines::of(keepers.iter().map(|&it| it.into()));
        Self::new(keepers, &split)
    }

    /// All of them, since one that no longer keeps copies still serves those that it has.
    pub fn readable<'a>(up: impl IntoIterator<Item = &'a NodeInfo>) -> Self {
        Self::new(up.into_iter().collect(), &Default::default())
    }

    fn new<'a>(up: Vec<&'a NodeInfo>, split: &'a kiln_types::SplitMachines) -> Self {
        let mut numbers = BTreeMap::new();
        let mut number = |name| {
            let next = numbers.len() as u32;
            *numbers.entry(name).or_insert(next)
        };
        let nodes = BTreeMap::from_iter(up.iter().map(|info| {
            let site = (number(info.site().rack), number(&info.machine));
            (info.node.id, (info.node.incarnation, site))
        }));
        Self { spread: Spread::possible_on(up), nodes, split: split.numbered(number) }
    }

    /// The keepers among `up`, whose copies must meet `rule` even while that takes a node that is down.
    pub fn under<'a>(
        rule: &'a kiln_types::Durability,
        up: impl IntoIterator<Item = &'a NodeInfo>,
    ) -> Self {
        let keepers = up.into_iter().filter(|it| it.keeps_copies());
        let this = Self::new(keepers.collect(), rule.split_machines());
        Self { spread: this.spread.at_least(rule.copies()), ..this }
    }

    /// Whether a copy counts toward durability: it is sound, and the incarnation that reported it
    /// is still up.
    pub fn counts(&self, holder: &Holder) -> bool {
        self.site_of(holder).is_some()
    }

    /// Whether at least `least` of `holders` count, on as many machines as the cluster allows.
    pub fn is_durable(&self, holders: &[Holder], least: u8) -> bool {
        self.nodes.len() >= usize::from(least) && self.satisfies(holders, least)
    }

    /// Whether `holders` all count, but would be lost with one rack or machine of several.
    pub fn are_too_close(&self, holders: &[Holder]) -> bool {
        holders.len() > 1 && holders.iter().all(|it| self.counts(it)) && !self.satisfies(holders, 2)
    }

    /// Whether `holders` have `copies` counted copies on as many machines and in two racks, or as many as the
    /// cluster's size allows.
    pub fn satisfies(&self, holders: &[Holder], copies: u8) -> bool {
        let sites = Vec::from_iter(holders.iter().filter_map(|it| self.site_of(it)));
        let copies = usize::from(copies);
        sites.len() >= copies.min(self.nodes.len().max(1))
            && self
                .split
                .spread(sites.iter().map(|it| (&it.0, &it.1)))
                .covers(self.spread.needed_for(copies))
    }

    /// Those of `holders` that have no copy that counts: they are down, draining or damaged, or have
    /// restarted and not yet checked. One that is up and has yet to report a new copy is left out.
    pub fn lapsed(&self, holders: &[Holder]) -> BTreeSet<NodeId> {
        let counts = |id| holders.iter().any(|it| it.node.id == id && self.counts(it));
        let is_new = |it: &Holder| it.standing == Standing::Hearsay && self.counts(&it.node.into());
        let ids = holders.iter().filter(|it| !is_new(it)).map(|it| it.node.id);
        ids.filter(|&id| !counts(id)).collect()
    }

    fn site_of(&self, holder: &Holder) -> Option<(u32, u32)> {
        let &(incarnation, site) = self.nodes.get(&holder.node.id)?;
        (holder.is_sound() && incarnation == holder.node.incarnation).then_some(site)
    }
}
