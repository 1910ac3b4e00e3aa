//! The types that all other crates share: ids, handles, specs, outcomes and refusals.

mod caps;
mod hint;
mod ids;
mod job_options;
mod keepers;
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
mod timing;
pub use caps::{Cap, Caps};
pub use hint::{Hint, Near};
pub use ids::{
    AttemptId, FIRST_OPERATOR, Incarnation, JobId, JobKey, JobSecret, NodeId, ParseError, ShardId,
    SpecHash, TaskId, TryId,
};
pub use job_options::{JobOptions, Priority};
pub use maps::decode_map;
pub use nans::Nans;
pub use node::{NodeInfo, NodeRef, PoolShape};
pub use object::{Handle, HoldEpoch, Home, Object, PackId, Receipt, RootTags, WriterId};
pub use outcome::{Failure, FailureKind, NamesDigest, Outcome, Publication, Refusal};
pub use platform::{CLIENT_LABEL, NATIVE_LABEL, Platform};
pub use records::RecordSet;
pub use rules::Rules;
pub use seats::SEAT_PREFIX;
pub use site::{Site, Spread};
pub use spec::{Equivalent, HANDLE_BYTES, MAX_PAYLOAD_BYTES, Options, Payload, Spec};
pub use timing::{Phase, Phases, Span};
