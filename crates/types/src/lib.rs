//! The types that all other crates share: ids, handles, specs, outcomes and refusals.

mod caps;
mod child_ids;
mod declaration;
mod durability;
mod hint;
mod ids;
mod job_options;
mod keepers;
mod leading;
mod manifest;
mod maps;
mod nans;
mod node;
mod object;
mod outcome;
mod platform;
mod records;
mod rules;
mod seats;
mod site;
mod spec;
mod split_machines;
mod text;
mod timing;
mod tree;

pub use caps::{Cap, Caps};
pub use child_ids::ChildIds;
pub use declaration::Declaration;
pub use durability::{Durability, FarmNode, LayoutFlaw};
pub use hint::{Estimate, Hint, LastRun, Near, ProfileId};
pub use ids::{
    AttemptId, FIRST_OPERATOR, Incarnation, JobId, JobKey, JobSecret, NodeId, ParseError, ShardId,
    ShardIdentity, SpecHash, TaskId, TryId,
};
pub use job_options::{JobOptions, JobOptionsError, Priority};
pub use keepers::{PartnerRing, Partners};
pub use leading::{Leading, moves_to_even_out};
pub use manifest::{EmbeddedModule, Entrypoint, MAX_ENTRYPOINT_BYTES, Manifest, OldTimers, Param};
pub use maps::decode_map;
pub use nans::Nans;
pub use node::{NodeInfo, NodeRef, PoolShape};
pub use object::{
    Handle, HoldEpoch, Home, MAX_INLINE_BYTES, MAX_INLINE_LOG_BYTES, Object, ObjectKind, PackId,
    Receipt, RootTags, WriterId,
};
pub use outcome::{Failure, FailureKind, NamesDigest, Outcome, Publication, Refusal, Stopped};
pub use platform::{CLIENT_LABEL, NATIVE_LABEL, Platform};
pub use records::{MAX_PACK_RECORDS, RecordSet};
pub use rules::Rules;
pub use seats::{SEAT_PREFIX, has_labels, is_limit_name};
pub use site::{DomainKind, Site, Spread};
pub use spec::{
    Equivalent, HANDLE_BYTES, Limits, MAX_PAYLOAD_BYTES, MAX_SHOWN_PATH_BYTES, NAMED_OBJECTS,
    Options, Payload, Read, ResultDigest, Spec,
};
pub use split_machines::SplitMachines;
pub use text::{BYTE_ORDER_MARK, saved_text};
pub use timing::{ClockKind, Phase, Phases, Span};
pub use tree::{Ancestors, Item, TreeEntry};
