//! Runs one attempt on this node, by connecting the worker, the sandbox and the store.
//!
//! Start with `runner`, which takes an attempt from its inputs to its durable result. While the guest
//! runs, `host` answers its calls, and `spawns` prepares its children for the ledger. `native` runs a
//! native command in place of a guest. The other files each handle one concern for those three.

mod buffers;
mod context;
mod embedded;
mod host;
mod logs;
mod native;
mod recovery;
mod result_prefetch;
mod runner;
mod spawns;
mod store_errors;
mod throttle;
mod trace;
mod waiting_writes;

pub(crate) use self::{
    context::NodeContext, logs::AttemptLogs, runner::NodeRunner, throttle::LoadThrottle,
    trace::AttemptTrace,
};

/// How often an attempt holds its objects again before a spawn or a report, because that took so
/// long. After that it sends it all the same, and the leader judges whether it is in time.
const MAX_RENEWALS: usize = 3;
