//! The types that all other crates share: ids, handles, specs, outcomes and refusals.

mod caps;
mod child_ids;
mod hint;
mod ids;
mod maps;
mod nans;
mod node;
mod object;
mod outcome;
mod records;
mod spec;
mod timing;

pub(crate) use caps::{Cap, Caps};
pub(crate) use child_ids::Disowned;
pub(crate) use hint::{Hint, Near};
pub(crate) use ids::{
    AttemptId, FIRST_OPERATOR, Incarnation, JobId, JobKey, NodeId, SpecHash, TaskId,
};
pub(crate) use maps::decode_map;
pub(crate) use nans::Nans;
pub(crate) use node::{NodeInfo, NodeRef};
pub(crate) use object::{Handle, HoldEpoch, Home, Object, PackId, Receipt, RootTags, WriterId};
pub(crate) use outcome::{Failure, FailureKind, NamesDigest, Outcome, Publication, Refusal};
pub(crate) use records::RecordSet;
pub(crate) use spec::{Equivalent, HANDLE_BYTES, MAX_PAYLOAD_BYTES, Options, Payload, Spec};
pub(crate) use timing::{Phases, Span};
