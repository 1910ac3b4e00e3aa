//! Keeps the cluster's half of each invitation off the disks, so that no copy of one can make a token work again.
//!
//! The registry has only an invitation's certificates. Its secret is in the memory of its witnesses, which
//! `leader/invitations.rs` describes, and a process becomes one only once it has been given the secret.

use std::{net::SocketAddr, time::Duration};

use futures::future::join_all;
use kiln_net::{Network, Router};
use kiln_protocol::trust::{InvitationSecrets, ShareSecrets};
use kiln_types::NodeRef;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

/// Twice the names that the registry can have. Only an invitation that is never used leaves its secret.
const MOST_SECRETS: usize = 100_000;
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// Until then, a new node whose answer was lost may ask again.
const FORGET_AFTER: Duration = Duration::from_secs(60);

pub(crate) fn add_route(router: &mut Router) {
    let kept = Mutex::new(InvitationSecrets::new());
    router.on_call(move |_, call: ShareSecrets| {
        let (kept, mut given) = (&mut *kept.lock(), InvitationSecrets::new());
        match call {
            ShareSecrets::Keep(secrets) => kept.extend(secrets),
            ShareSecrets::Give(ids) => {
                given.extend(ids.into_iter().filter_map(|id| Some((id, *kept.get(&id)?))))
            }
            ShareSecrets::Forget(id) => _ = kept.remove(&id),
        }
        while kept.len() > MOST_SECRETS {
            kept.pop_first();
        }
        std::future::ready(given)
    });
}

async fn call(network: &Network, to: SocketAddr, call: &ShareSecrets) -> Option<InvitationSecrets> {
    timeout(ANSWER_WITHIN, network.call(to, call)).await.ok()?.ok()
}

/// Those of `nodes` that answer `request`, and all that they give.
async fn call_each(
    network: &Network,
    nodes: &[NodeRef],
    request: ShareSecrets,
) -> (Vec<NodeRef>, InvitationSecrets) {
    let answers = join_all(nodes.iter().map(|it| call(network, it.address, &request))).await;
    let answered = nodes.iter().zip(&answers).filter(|it| it.1.is_some()).map(|it| *it.0).collect();
    (answered, answers.into_iter().flatten().flatten().collect())
}

/// Gives `secrets` to `nodes`, and returns those that now have them.
pub(crate) async fn hand_out(
    network: &Network,
    nodes: &[NodeRef],
    secrets: InvitationSecrets,
) -> Vec<NodeRef> {
    call_each(network, nodes, ShareSecrets::Keep(secrets)).await.0
}

/// Gives each of `nodes` the secrets of the invitations `ids` that any has, and returns those that took part.
pub(crate) async fn pool(network: &Network, nodes: &[NodeRef], ids: Vec<[u8; 16]>) -> Vec<NodeRef> {
    let (answered, secrets) = call_each(network, nodes, ShareSecrets::Give(ids)).await;
    hand_out(network, &answered, secrets).await
}

/// Why an invitation's secret was not found.
pub(crate) enum NoSecret {
    /// A node that may have it did not answer.
    NotYet,
    Gone,
}

/// Fetches a claimed invitation's secret from `nodes`, which forget it soon after.
pub(crate) async fn spend(
    network: Network,
    nodes: Vec<NodeRef>,
    id: [u8; 16],
) -> Result<[u8; 32], NoSecret> {
    let (answered, mut found) = call_each(&network, &nodes, ShareSecrets::Give(vec![id])).await;
    let missing = if answered.len() < nodes.len() { NoSecret::NotYet } else { NoSecret::Gone };
    let secret = found.remove(&id).ok_or(missing)?;
    tokio::spawn(async move {
        sleep(FORGET_AFTER).await;
        call_each(&network, &nodes, ShareSecrets::Forget(id)).await
    });
    Ok(secret)
}
