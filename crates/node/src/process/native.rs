//! Starts what runs a node's native commands.

use kiln_native::{HelperCommand, Runner, Unsupported};
use tokio::runtime::Handle;

use crate::NodeConfig;

/// The argument with which this program must call [`kiln_native::helper_main`], before all else.
pub const NATIVE_HELPER_COMMAND: &str = "native-helper";

/// Fails unless this machine can enforce all that the sandbox promises, and says what it lacks.
pub async fn start_native_runner() -> Result<Runner, Unsupported> {
    // This names the running binary even after an upgrade has replaced its file.
    let (program, args) = ("/proc/self/exe".into(), vec![NATIVE_HELPER_COMMAND.into()]);
    Runner::start(HelperCommand { program, args }).await
}

/// Its threads serve commands' files, so they get the priority of the bulk runtime's.
pub(super) async fn start_if_allowed(
    config: &NodeConfig,
    bulk: &Handle,
) -> anyhow::Result<Option<Runner>> {
    Ok(if config.native { Some(bulk.spawn(start_native_runner()).await??) } else { None })
}
