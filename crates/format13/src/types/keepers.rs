//! Which nodes keep copies, and which of them each node writes to first.

use crate::types::NodeInfo;

impl NodeInfo {
    /// Whether it is a *keeper*: a node that is given copies, and whose copies count, while it is in
    /// service. Writes, repair, the ledger and the operator's checks all go by this.
    pub fn keeps_copies(&self) -> bool {
        !self.is_transient && self.disk_bytes > 0
    }
}
