//! Whether a session goes straight to its leader, or through a tunnel that another node carries.
//!
//! A node reports a tunnel as a failed check, so it gets only the tasks that no other could run.

use std::{future::pending, net::SocketAddr, time::Duration};

use kiln_net::{NetError, Receiver, Sender, Stream};
use kiln_protocol::{
    Leaders,
    control::ControlStream,
    session::{RUN_LEASE, SUSPECT_AFTER, SessionStream},
};
use kiln_types::ShardId;
use tokio::time::{Instant, sleep, timeout};

/// A new leader of a large farm may take this many of a node's searches to let it in.
const SEARCHES_BEFORE_DETOUR: u32 = 12;
/// An overloaded leader takes some connections and not others, whichever way they come. So the
/// detour must have worked where the direct link did not, this many times in a row.
const PROOFS_OF_DETOUR: u32 = 2;
const RETRY_DIRECT_EVERY: Duration = Duration::from_secs(1);

type Ends<S> = (Sender<<S as Stream>::Up>, Receiver<<S as Stream>::Down>);
pub(super) type Connections = (Ends<SessionStream>, Ends<ControlStream>);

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
    ) -> Result<Connections, NetError> {
        let (network, began) = (leaders.network(), Instant::now());
        let before = std::mem::take(self);
        let direct = async {
            tokio::try_join!(biased; network.open::<SessionStream>(to), network.open::<ControlStream>(to))
        };
        let error = match timeout(SUSPECT_AFTER, direct).await.unwrap_or(Err(NetError::Silent)) {
            Err(error) if error.is_link_failure() => error,
            opened => return opened,
        };
        let since = before.cut_from.filter(|it| it.0 == to).map_or(began, |(_, since)| since);
        self.cut_from = Some((to, since));
        if since.elapsed() < RUN_LEASE + leaders.search_gap() * SEARCHES_BEFORE_DETOUR {
            return Err(error);
        }
        let data = leaders.open_by_detour::<SessionStream>(shard, to);
        let control = leaders.open_by_detour::<ControlStream>(shard, to);
        let connections = tokio::try_join!(biased; data, control)?;
        self.proof_count = before.proof_count.saturating_add(1);
        self.is_detour().then_some(connections).ok_or(error)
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
