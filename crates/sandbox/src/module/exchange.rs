//! How the loader shares native code with other machines, without knowing what a cluster is.

use std::fs::File;

/// Lets one machine compile a module for many. Each load gets its own exchange.
///
/// Fetched code is run without validation, so it must come only from another node's
/// [`publish`](Self::publish) under the same key.
#[async_trait::async_trait]
pub trait CodeExchange: Send {
    /// Fills `file` with the code that was published under `key`, first waiting for any machine
    /// that is compiling it. If this returns false, the caller must compile the module, and other
    /// machines wait until it publishes the code or drops the exchange.
    async fn fetch(&mut self, key: &str, file: File) -> bool;

    /// Offers `file`, which this node has just compiled, to other machines. It must not block.
    fn publish(self: Box<Self>, file: File);
}
