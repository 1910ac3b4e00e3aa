//! Where the time goes while a healed cluster works off its jobs. Nothing bounds how much work is
//! left, but Kiln must not leave slots idle while it waits.

use std::time::Duration;

use crate::{TOTAL_WAIT_LIMIT, WAIT_LIMIT, cluster::SimCluster, now};

#[derive(Debug, Default)]
pub(crate) struct Backlog {
    sampled_at: Option<Duration>,
    /// Every slot was at work.
    full: Duration,
    /// A slot was idle, and a task waited for a node.
    wasted: Duration,
    /// A slot was idle, and another node had more guests at work than slots. A guest cannot move.
    uneven: Duration,
    /// A slot was idle, and there was nothing for it to do.
    narrow: Duration,
}

impl Backlog {
    pub fn sample(&mut self, cluster: &SimCluster) {
        let (record, slots) = (cluster.history.lock(), cluster.shape.slots as usize);
        let mut working = vec![0; cluster.nodes.len()];
        record.working.iter().for_each(|attempt| working[record.present[attempt]] += 1);
        let total = match () {
            () if working.iter().all(|&count| count >= slots) => &mut self.full,
            () if record.tasks_waiting > 0 => &mut self.wasted,
            () if working.iter().any(|&count| count > slots) => &mut self.uneven,
            () => &mut self.narrow,
        };
        *total += now() - self.sampled_at.replace(now()).unwrap_or(now());
    }

    pub fn check(&self) -> Result<(), String> {
        tracing::info!("{self:.1?}");
        if self.wasted + self.uneven + self.narrow > TOTAL_WAIT_LIMIT {
            return Err(format!("the jobs took too long, though there were slots: {self:.1?}"));
        }
        match self.wasted <= WAIT_LIMIT {
            true => Ok(()),
            false => Err(format!("slots stood idle while tasks waited: {self:.1?}")),
        }
    }
}
