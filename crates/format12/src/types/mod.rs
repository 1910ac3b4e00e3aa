//! The types that all other crates share: ids, handles, specs, outcomes and refusals.

mod caps;
mod child_ids;
mod hint;
mod ids;
mod keepers;
mod maps;
mod nans;
mod node;
mod object;
mod outcome;
mod platform;
mod records;
mod rules;
mod site;
mod spec;
mod timing;

pub use caps::{Cap, Caps};
pub use child_ids::{ChildIds, Disowned};
pub use hint::{Hint, Near};
pub use ids::{
    AttemptId, FIRST_OPERATOR, Incarnation, JobId, JobKey, JobSecret, NodeId, ParseError, SpecHash,
    TaskId,
};
pub use maps::decode_map;
pub use nans::Nans;
pub use node::{NodeInfo, NodeRef, PoolShape};
pub use object::{Handle, HoldEpoch, Home, Object, PackId, Receipt, RootTags, WriterId};
pub use outcome::{Failure, FailureKind, NamesDigest, Outcome, Publication, Refusal};
pub use platform::{NATIVE_LABEL, Platform};
pub use records::RecordSet;
pub use rules::Rules;
pub use site::{Site, Spread};
pub use spec::{Equivalent, HANDLE_BYTES, MAX_PAYLOAD_BYTES, Options, Payload, Spec};
pub use timing::{Phases, Span};
