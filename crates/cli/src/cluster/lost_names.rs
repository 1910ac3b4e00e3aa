//! Keeps the revoked out when shard 0 starts again without some of its commits, in a restore or a forced
//! recovery.
//!
//! The cluster's folder has every revocation that was made from it. So people's credentials stay valid only
//! if none can have been made elsewhere: the folder is not a copy, and nobody else is an operator. Otherwise
//! they all end. Each step is written to the folder first, so a command that is repeated finishes it.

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
use kiln_types::FIRST_OPERATOR;
use tokio::time::timeout;

use super::folder::ClusterFolder;
use crate::{Context, output::note};

const SPREAD_WITHIN: Duration = Duration::from_secs(5);

#[derive(clap::Args, Clone, Copy)]
pub struct KeepCredentials {
    /// Lets people's credentials go on working, even if Kiln cannot be sure that it knows of every
    /// revocation. Revoke again whoever was revoked lately from another folder.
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
    let Some(old) = replaces else {
        changes.mark_as_original()?;
        return folder.end_wait_for_restore();
    };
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

    /// Ends every person's credential and those of the nodes that are not `spared`, unless the folder and
    /// `known` must have every revocation. With no such list, it spares every node.
    pub fn end_credentials_if_unsure(
        &self,
        known: &Names,
        spared: Option<&BTreeSet<Principal>>,
    ) -> Result<()> {
        let names = self.with(known)?;
        let Some(doubt) = self.doubt(known, &names)?.filter(|_| !self.keep.keep_credentials) else {
            return Ok(());
        };
        ensure!(
            self.folder.path().join(AUTHORITY_FILE).exists(),
            "revocations may be lost, and only the folder that has {AUTHORITY_FILE} can make up for that; \
             run this there, or add --keep-credentials"
        );
        let latest = names.iter().map(|it| it.generation).max().unwrap_or(0);
        let generation = fresh_generation().max(latest.saturating_add(1));
        self.issue_own_again(&names, generation)?;
        let is_ended = |it: &Principal| {
            matches!(it, Principal::Node(_)) && spared.is_some_and(|all| !all.contains(it))
        };
        let nodes =
            names.iter().filter(|it| it.role.is_some()).map(|it| it.subject).filter(is_ended);
        self.changes.add(
            self.authority,
            nodes.chain([Principal::everyone()]).map(|it| revocation((it, generation))),
        )?;
        self.changes.mark_as_original()?;
        note(format!(
            "{doubt}, so Kiln cannot be sure who was revoked, and has ended every other person's credential; \
             give each a new one with `kiln cluster add-user`, and run `add-pool` for each pool"
        ));
        Ok(())
    }

    /// Why a revocation may have been made that the folder lacks.
    fn doubt(&self, known: &Names, names: &Names) -> Result<Option<String>> {
        if !self.changes.is_whole() || !self.folder.path().join(AUTHORITY_FILE).exists() {
            return Ok(Some("this folder may be a copy of the cluster's own".into()));
        }
        // An operator who was revoked from here may have revoked others just before. If the cluster still
        // knows of the one revocation, it knows of those too.
        let ever = self.changes.under(self.authority)?.into_iter();
        let ever = ever.filter(|it| it.generation >= known.generation(&it.subject));
        let first = Principal::Person(FIRST_OPERATOR.into());
        let mut all = ever.chain(names.iter().filter(|it| it.subject != first));
        let ended_before = names.generation(&Principal::everyone());
        Ok(all.find(|it| it.role == Some(Role::Operator) && it.generation >= ended_before).map(
            |it| {
                let (Principal::Person(name) | Principal::Node(name)) = it.subject;
                format!("`{name}` has been an operator with another folder")
            },
        ))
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
        self.end_credentials_if_unsure(&none, None)?;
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
        // The registry may have operators from before the folder kept a record.
        self.end_credentials_if_unsure(&kept, None)?;
        let client = self.operator().await?;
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
