//! Tells a client which nodes are revoked, so that none of those can pose as a leader or a store.
//!
//! A revoked node may still be a contact, and would not say so of itself. So several are asked.

use std::{net::SocketAddr, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use kiln_net::{NetError, Network, Revocations};
use kiln_protocol::trust::GetRevokedNodes;
use tokio::{task::JoinSet, time::sleep};

const ASKED_CONTACTS: usize = 3;
const ENOUGH_AT_START: usize = 2;
/// Every command waits so long if only one of those contacts answers.
const PATIENCE_AT_START: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_secs(30);

/// Returns once it has asked, and goes on asking until what it returns is dropped.
pub(crate) async fn follow(
    network: Network,
    contacts: &[SocketAddr],
    known: Revocations,
) -> JoinSet<()> {
    let contacts = Vec::from_iter(contacts.iter().copied().take(ASKED_CONTACTS));
    ask(&network, &contacts, &known, ENOUGH_AT_START, PATIENCE_AT_START).await;
    JoinSet::from_iter([async move {
        loop {
            sleep(ASK_EVERY).await;
            ask(&network, &contacts, &known, ASKED_CONTACTS, PATIENCE).await;
        }
    }])
}

async fn ask(
    network: &Network,
    contacts: &[SocketAddr],
    known: &Revocations,
    enough: usize,
    patience: Duration,
) {
    let calls = FuturesUnordered::new();
    for &to in contacts {
        calls.push(network.call(to, &GetRevokedNodes));
    }
    let answers = calls.filter(|it| ready(!it.as_ref().is_err_and(NetError::is_link_failure)));
    // A false list that was merged at once could close the connection on which a true one is coming.
    let answers: Vec<_> = answers.take(enough).take_until(sleep(patience)).collect().await;
    for list in answers.into_iter().flatten() {
        known.merge(&list);
    }
}
