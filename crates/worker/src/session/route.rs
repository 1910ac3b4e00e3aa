//! Whether a session goes straight to its leader, or through a tunnel that another node carries.
//!
//! A node reports a tunnel as a failed check, so it gets only the tasks that no other could run.

use std::{future::pending, net::SocketAddr, time::Duration};

use kiln_net::{NetError, Patience, Precedence, Receiver, Sender, Stream};
use kiln_protocol::{
    Leaders,
    control::ControlStream,
    session::{RUN_LEASE, SessionStream},
};
use kiln_types::ShardId;
use tokio::time::{Instant, sleep};

/// A new leader of a large farm may take this many of a node's searches to let it in.
const SEARCHES_BEFORE_DETOUR: u32 = 12;
/// An overloaded leader takes some connections and not others, whichever way they come. So the
/// detour must have worked where the direct link did not, this many times in a row.
const PROOFS_OF_DETOUR: u32 = 2;
const RETRY_DIRECT_EVERY: Duration = Duration::from_secs(1);

pub(super) type Ends<S> = (Sender<<S as Stream>::Up>, Receiver<<S as Stream>::Down>);

/// A session's two connections. Dropping them closes both at once.
pub(super) struct Connections {
    pub(super) to: SocketAddr,
    pub(super) is_relayed: bool,
    pub(super) data: Ends<SessionStream>,
    pub(super) control: Ends<ControlStream>,
}

impl Drop for Connections {
    fn drop(&mut self) {
        self.data.0.abort();
        self.control.0.abort();
    }
}

/// How a node has lately fared in dialling one shard's leader.
#[derive(Default)]
pub(super) struct Route {
    /// The leader that cannot be dialled, and since when.
    cut_from: Option<(SocketAddr, Instant)>,
    proof_count: u32,
}

impl Route {
    pub(super) fn is_detour(&self) -> bool {
        self.proof_count >= PROOFS_OF_DETOUR
    }

    pub(super) async fn connect(
        &mut self,
        leaders: &Leaders,
        shard: ShardId,
        to: SocketAddr,
        precedence: Precedence,
    ) -> Result<Connections, NetError> {
        let (network, began) = (leaders.to_replicas().with_precedence(precedence), Instant::now());
        let is_relayed = leaders.relays_in_use().is_some();
        let before = std::mem::take(self);
        let direct = async {
            tokio::try_join!(biased; network.open::<SessionStream>(to), network.open::<ControlStream>(to))
        };
        // A node that dialled again would lose its place in a busy leader's line.
        let is_busy =
            || network.is_busy(to) || leaders.relays_in_use().is_some_and(|it| it.is_in_reach(to));
        let opened = Patience::within(leaders.redial_after(), is_busy, direct).await;
        let error = match opened.unwrap_or(Err(NetError::Silent)) {
            Err(error) if error.is_link_failure() && !is_relayed && !network.is_busy(to) => error,
            opened => {
                return opened.map(|(data, control)| Connections { to, is_relayed, data, control });
            }
        };
        let since = before.cut_from.filter(|it| it.0 == to).map_or(began, |(_, since)| since);
        self.cut_from = Some((to, since));
        if since.elapsed() < RUN_LEASE + leaders.search_gap() * SEARCHES_BEFORE_DETOUR {
            return Err(error);
        }
        let data = leaders.open_by_detour::<SessionStream>(shard, to);
        let control = leaders.open_by_detour::<ControlStream>(shard, to);
        let (data, control) = tokio::try_join!(biased; data, control)?;
        self.proof_count = before.proof_count.saturating_add(1);
        self.is_detour().then_some(Connections { to, is_relayed, data, control }).ok_or(error)
    }

    /// Returns once a detour is in use that is no longer needed.
    pub(super) async fn until_mended(&self, leaders: &Leaders) {
        let Some((to, _)) = self.cut_from.filter(|_| self.is_detour()) else {
            return pending().await;
        };
        loop {
            sleep(RETRY_DIRECT_EVERY).await;
            if leaders.network().canary(to).await.is_ok() {
                return;
            }
        }
    }
}
