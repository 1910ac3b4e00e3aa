//! What an operator does on purpose: stopping a node gracefully, and draining nodes to wipe them.

use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;
use tokio::time::sleep;

use super::{Cluster, name};
use crate::{
    record::{Event, Fault, Kind, now_s},
    trial::until,
};

/// A node gives its handover five seconds.
const STOP_LIMIT_S: f64 = 7.0;
/// Long enough for a node that has come back to be given work, if it is going to be.
const IDLE_TIME: Duration = Duration::from_secs(1);

impl Cluster {
    /// Sends SIGTERM, and waits for the node to exit. It must do so soon, and with success.
    pub(super) async fn terminate(&self, index: usize) -> Result<()> {
        let from_s = now_s();
        self.with_process(index, |it| it.signal(Signal::TERM))?;
        let exited = async || Ok(self.nodes[index].exit_status());
        let status = until("a node to stop", exited).await?;
        if !status.success() || now_s() - from_s > STOP_LIMIT_S {
            let status = format!("{status}, {:.1} s after SIGTERM", now_s() - from_s);
            self.recorder.note(from_s, Event::Died { node: name(index), status });
        }
        Ok(())
    }

    /// Takes `drain` at its word: once it returns, all the nodes lose their disks at one moment.
    pub async fn retire(&self, nodes: &[usize]) -> Result<()> {
        let (from_s, names) = (now_s(), Vec::from_iter(nodes.iter().copied().map(name)));
        let drained = self.repeat(&["cluster", "drain", "--grace=1s"], &names).await;
        // Draining keeps no node from anything, so it names none.
        let drain = Fault { kind: Kind::Drain, nodes: Vec::new(), cut_from: Vec::new(), bit: true };
        self.recorder.note(from_s, Event::Fault(drain));
        match drained {
            Ok(()) => self.wipe_drained(nodes).await?,
            Err(error) => self.recorder.note(from_s, Event::GaveUp { why: error.to_string() }),
        }
        self.repeat(&["cluster", "undrain"], &names).await
    }

    async fn wipe_drained(&self, nodes: &[usize]) -> Result<()> {
        let wiped = self.harm(Kind::Retire, nodes.into()).await?;
        for &node in nodes {
            self.start_node(node).await?;
        }
        sleep(IDLE_TIME).await;
        self.leave(wiped);
        Ok(())
    }

    /// Another fault may interrupt the command, and then the guide says to run it again.
    async fn repeat(&self, command: &[&str], names: &[String]) -> Result<()> {
        let args = Vec::from_iter(command.iter().copied().chain(names.iter().map(String::as_str)));
        let once = async || Ok(self.command(&args).await.inspect_err(|it| eprintln!("{it}")).ok());
        until(&format!("`kiln {}`", args.join(" ")), once).await.map(drop)
    }
}
