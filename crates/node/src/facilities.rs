//! The parts of a node that its attempts use.

use kiln_store::Store;
use tokio::runtime;

use crate::{crowding::Crowding, logs::Logs, modules::Modules, trace::Trace};

/// What all of a node's attempts share.
pub(crate) struct Facilities {
    pub(crate) modules: Modules,
    pub(crate) store: Store,
    pub(crate) trace: Trace,
    pub(crate) logs: Logs,
    pub(crate) crowding: Crowding,
    pub(crate) bulk: runtime::Handle,
}
