//! The parts of a node that its attempts use.

use std::sync::Arc;

use kiln_kv::Kv;
use kiln_store::Store;
use tokio::runtime;

use super::{logs::AttemptLogs, throttle::LoadThrottle, trace::AttemptTrace};
use crate::{
    health::{DescriptorCheck, MemoryCheck, NativeCheck},
    hints::Profiles,
    modules::ModuleLoader,
    observation::Observations,
};

/// What all of a node's attempts share.
pub(crate) struct NodeContext {
    pub(crate) modules: ModuleLoader,
    /// Only on a node whose operator allows native commands.
    pub(crate) native: Option<Arc<kiln_native::Runner>>,
    pub(crate) native_check: Option<NativeCheck>,
    pub(crate) store: Store,
    pub(crate) kv: Kv,
    pub(crate) observations: Arc<Observations>,
    pub(crate) profiles: Arc<Profiles>,
    pub(crate) trace: AttemptTrace,
    pub(crate) logs: AttemptLogs,
    /// Only on a machine that has other nodes too.
    pub(crate) throttle: Option<LoadThrottle>,
    pub(crate) descriptor_check: DescriptorCheck,
    pub(crate) memory_check: MemoryCheck,
    pub(crate) bulk: runtime::Handle,
}
