//! Keeps the revoked out when shard 0 starts again without some of its commits, in a restore or a forced
//! recovery.
//!
//! Nothing that is left can show that it has every revocation, so all earlier credentials end, but for those
//! of the nodes that the recovery runs on. Each step is written to the cluster's folder first, so a command
//! that is repeated finishes it.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use anyhow::{Result, ensure};
use futures::future::join_all;
use kiln_backup::{NameChanges, Names};
use kiln_client::{AUTHORITY_FILE, Client, ClusterFile, NodeEntry};
use kiln_net::{Credential, Identity, Network, Principal, Revoked, Role, fresh_generation};
use kiln_node::write_private;
use kiln_protocol::{
    backup::{AdoptRevoked, Enrolment},
    session::PROBE_TIMEOUT,
};
use tokio::time::timeout;

use super::folder::ClusterFolder;
use crate::{Context, output::note};

const SPREAD_WITHIN: Duration = Duration::from_secs(5);

#[derive(clap::Args, Clone, Copy)]
pub struct KeepCredentials {
    /// Lets people's credentials go on working, and after a restore nodes' too, unless this folder or a
    /// node knows that they were revoked. Revoke again whoever was revoked lately from another folder.
    #[arg(long)]
    keep_credentials: bool,
}

pub struct LostNames<'a> {
    context: &'a Context,
    folder: &'a ClusterFolder,
    changes: NameChanges,
    authority: u64,
    keep: KeepCredentials,
}

/// The cluster that a restore starts.
#[derive(Clone, Copy)]
pub struct Plan<'a> {
    pub file: &'a ClusterFile,
    /// The credentials that its first replicas run with. The other nodes may still be down.
    pub replicas: &'a [Identity],
}

fn revocation((subject, generation): (Principal, u32)) -> Enrolment {
    Enrolment { subject, generation, role: None }
}

/// Begins the record of names in the folder of a cluster that has just been planned as `file`. The nodes
/// of one that it `replaces` have the same authority, so they are revoked into the new nodes' generation.
pub fn begin_record(
    folder: &ClusterFolder,
    replaces: Option<&ClusterFolder>,
    file: &ClusterFile,
    (authority, generation): (u64, u32),
) -> Result<()> {
    let changes = NameChanges::of(folder.path());
    let Some(old) = replaces else { return folder.end_wait_for_restore() };
    changes.inherit(&NameChanges::of(old.path()))?;
    let at = |node: &NodeEntry, role| Enrolment {
        subject: Principal::Node(node.name.clone()),
        generation,
        role,
    };
    changes.add(authority, old.read()?.nodes.iter().map(|it| at(it, None)))?;
    changes.add(authority, file.nodes.iter().map(|it| at(it, Some(Role::Node))))?;
    folder.await_restore()
}

impl<'a> LostNames<'a> {
    pub fn new(
        context: &'a Context,
        folder: &'a ClusterFolder,
        own: &Credential,
        keep: KeepCredentials,
    ) -> Self {
        let (changes, authority) = (NameChanges::of(folder.path()), own.cluster_id());
        Self { context, folder, changes, authority, keep }
    }

    /// `known`, and all that the folder adds to it.
    pub fn with(&self, known: &Names) -> Result<Names> {
        Ok(known.iter().chain(self.changes.under(self.authority)?).collect())
    }

    /// Tells `nodes` whom to turn away, and returns the lists of those that answer.
    pub async fn tell(
        &self,
        network: &Network,
        nodes: &[SocketAddr],
        known: &Names,
    ) -> Result<Vec<Revoked>> {
        let adopt = AdoptRevoked(self.with(known)?.revoked());
        let calls = nodes.iter().map(|&it| timeout(PROBE_TIMEOUT, network.call(it, &adopt)));
        Ok(join_all(calls).await.into_iter().flatten().flatten().collect())
    }

    /// The same, and notes in the folder whom else they turn away. Returns how many answered.
    pub async fn exchange(
        &self,
        network: &Network,
        nodes: &[SocketAddr],
        known: &Names,
    ) -> Result<usize> {
        let (names, lists) = (self.with(known)?, self.tell(network, nodes, known).await?);
        let news =
            lists.iter().flatten().filter(|&(subject, &first)| first > names.generation(subject));
        let news =
            Names::from_iter(news.map(|(subject, &first)| revocation((subject.clone(), first))));
        self.changes.add(self.authority, news.iter())?;
        Ok(lists.len())
    }

    /// Ends every person's credential. Given the `plan` of a restore, it ends every other node's too.
    pub fn end_credentials(&self, known: &Names, plan: Option<Plan>) -> Result<()> {
        if self.keep.keep_credentials {
            return Ok(());
        }
        ensure!(
            self.folder.path().join(AUTHORITY_FILE).exists(),
            "revocations may be lost, and only the folder that has {AUTHORITY_FILE} can make up for that; \
             run this there, or add --keep-credentials"
        );
        let names = self.with(known)?;
        let latest = names.iter().map(|it| it.generation).max().unwrap_or(0);
        let generation = fresh_generation().max(latest.saturating_add(1));
        self.issue_own_again(&names, generation)?;
        let nodes = plan.map(|it| self.endings_of_nodes(&names, it, generation));
        let all = nodes.into_iter().flatten().chain([(Principal::everyone(), generation)]);
        self.changes.add(self.authority, all.map(revocation))?;
        note(
            "revocations may have been lost, so every other person's credential has been ended; give each a \
             new one with `kiln cluster add-user`, and run `add-pool` for each pool",
        );
        Ok(())
    }

    /// The entries that end every node's credential from before `now`, but for those of `plan`.
    fn endings_of_nodes(&self, names: &Names, plan: Plan, now: u32) -> Vec<(Principal, u32)> {
        // The nodes of a plan that replaces another are later than all of that one's, and need no exemption.
        let planned = plan.replicas.iter().map(|it| it.generation).min().unwrap_or(0);
        let replaces = self.folder.awaits_restore() && !plan.file.bootstrapped;
        let first = if replaces { planned } else { now };
        let first = first.max(names.generation(&Principal::every_node()));
        let spared = plan.file.nodes.iter().filter(|_| planned < first);
        let spared = spared.map(|it| (Principal::spared(&it.name), first));
        // The registry forgets that these are enrolled only if they are revoked by name.
        let own =
            BTreeSet::from_iter(plan.file.nodes.iter().map(|it| Principal::Node(it.name.clone())));
        let others = names.iter().filter(|it| it.role.is_some()).map(|it| it.subject);
        let others = others.filter(|it| matches!(it, Principal::Node(_)) && !own.contains(it));
        spared.chain(others.map(|it| (it, now))).chain([(Principal::every_node(), first)]).collect()
    }

    /// Replaces the folder's own credential, and the one that this command was given.
    fn issue_own_again(&self, names: &Names, generation: u32) -> Result<()> {
        let authority = self.folder.authority()?;
        let own = self.folder.path().join(self.folder.read()?.credential);
        for path in [own].iter().chain(&self.context.credential).filter(|it| it.exists()) {
            let identity = authority.verify(&Credential::load(path)?)?.identity;
            if identity.holder.role == Role::Operator && names.ensure_spares(&identity).is_ok() {
                let new = authority.issue_for(&Identity { generation, ..identity })?;
                write_private(&path.canonicalize()?, new.pem())?;
            }
        }
        Ok(())
    }

    /// Call this before shard 0 is forced to go on without some commits, and [`Self::after_forcing`] after.
    pub async fn before_forcing(&self, network: &Network, nodes: &[SocketAddr]) -> Result<()> {
        let none = Names::default();
        self.end_credentials(&none, None)?;
        self.folder.set_awaits_names(true)?;
        self.exchange(network, nodes, &none).await.map(drop)
    }

    /// Gives shard 0 the names that it has lost, if a forcing has yet to.
    pub async fn after_forcing(&self, nodes: &[SocketAddr]) -> Result<()> {
        if !self.folder.awaits_names() {
            return Ok(());
        }
        let client = self.operator().await?;
        let kept = Names::of(&client).await?;
        self.exchange(client.leaders().network(), nodes, &kept).await?;
        self.with(&kept)?.give_to(&client).await?;
        // Another shard may have yet to be forced, and its nodes have the list from shard 0 meanwhile.
        match timeout(SPREAD_WITHIN, Names::spread(&client)).await {
            Ok(Ok(())) => self.folder.set_awaits_names(false),
            _ => Ok(()),
        }
    }

    /// A forcing may have been made with a node's own credential.
    async fn operator(&self) -> Result<Client> {
        let client = self.context.connect_to(self.folder.path()).await?;
        let mut own = self.context.clone();
        own.credential = None;
        Ok(if client.is_operator() { client } else { own.connect_to(self.folder.path()).await? })
    }
}
