//! Says what each kind of caller may ask of a catalog, and what a user is shown of its answers.
//!
//! Anyone who knows a handle can read its object, so a user is told only the handles of their own
//! pins. Users may ask about a pack or an object that they can name, but may list neither. The
//! matches here have no catch-all arms, so a new query or answer does not compile until it has been
//! reviewed.

use crate::{AccountCommand, Answer, Command, Exemption, PackParts, PackSummary, Pruning, Query};

impl Command {
    /// Whether only nodes may send it. A client may ask for data to be kept, but is not trusted to
    /// say what exists, where it is, or what a pin costs.
    pub fn is_for_nodes(&self) -> bool {
        let is_for_users =
            matches!(self, Self::Hold(_) | Self::HoldParts { .. } | Self::Unpin { .. });
        !(is_for_users || self.is_for_operators())
    }

    /// Whether users may not send it, though operators may.
    pub fn is_for_operators(&self) -> bool {
        matches!(
            self,
            Self::Account(AccountCommand::SetQuota { .. } | AccountCommand::RestoreQuota { .. })
        )
    }

    /// Makes it act only on the pins of the user who sent it, and at that user's expense.
    pub fn confine_to(&mut self, sender: &str) {
        if let Self::Unpin { user, .. } = self {
            *user = Some(sender.into());
        } else if let Self::HoldParts { user, .. } = self {
            *user = Some(sender.into());
        }
    }
}

impl Query {
    /// Restricts the query to what this user may see. Returns `None` if only operators and nodes
    /// may ask it.
    pub fn confined_to(self, sender: &str) -> Option<Self> {
        match self {
            Self::Locate(_)
            | Self::Named(_)
            | Self::Superseded(_)
            | Self::Hooked(_)
            | Self::Version
            | Self::Inspect(_) => Some(self),
            Self::Pins { after, .. } => Some(Self::Pins { user: Some(sender.into()), after }),
            // A count that began at a chosen id would show where packs' ids lie.
            Self::CountShort { live_nodes, readable, .. } => {
                Some(Self::CountShort { live_nodes, readable, after: None })
            }
            Self::SharedBytes(_) => Some(Self::SharedBytes(sender.into())),
            Self::Accounts(_) => Some(Self::Accounts(Some(sender.into()))),
            Self::Scan { .. }
            | Self::Allowances
            | Self::Claims(_)
            | Self::Epoch
            | Self::IsRecountWanted
            | Self::UserPins { .. }
            | Self::Short { .. }
            | Self::Surplus { .. } => None,
        }
    }
}

impl Answer {
    /// What a user is shown of the answer to a [confined](Query::confined_to) query.
    pub fn redacted(self) -> Self {
        match self {
            Self::Scanned { packs, is_truncated } => Self::Scanned {
                packs: packs.into_iter().map(PackSummary::redacted).collect(),
                is_truncated,
            },
            Self::Counts { counts, .. } => Self::Counts { counts, next: None },
            Self::Locations(_)
            | Self::Hooked(_)
            | Self::Pins(_)
            | Self::Bytes(_)
            | Self::Version(_)
            | Self::Accounts(_) => self,
            Self::UserPins(_)
            | Self::Claims(_)
            | Self::Epoch(_)
            | Self::IsRecountWanted(_)
            | Self::Allowances(_)
            | Self::Short { .. }
            | Self::Denied => Self::Denied,
        }
    }
}

impl PackSummary {
    /// Keeps only what an upload needs: where the pack is, and which records it must not link to.
    fn redacted(self) -> Self {
        let redact = |pruning: Box<Pruning>| Pruning {
            dropped: pruning.dropped,
            condemned: PackParts { records: pruning.condemned.records, names: Vec::new() },
            ..Pruning::default()
        };
        Self {
            location: self.location,
            pruning: self.pruning.map(|pruning| redact(pruning).into()),
            digest: [0; 16],
            size_bytes: 0,
            writer: None,
            task: None,
            exemption: Exemption::None,
            is_upload: false,
            reused_by: None,
            refs: Vec::new(),
            names: Vec::new(),
            superseded: Vec::new(),
            held_ms: 0,
        }
    }
}
