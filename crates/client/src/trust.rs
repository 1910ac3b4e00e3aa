//! Enrols, invites, renews and revokes users and nodes. Everything but [`JoinToken::redeem`] is for
//! operators.

use std::{fmt, net::SocketAddr, str::FromStr, time::Duration};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use futures::{StreamExt, future::join_all, stream};
use kiln_net::{
    Authority, Credential, Identity, Invitation, NetError, Principal, Role, Runtimes, Tls,
};
use kiln_protocol::{
    GetRoster,
    pools::JoinPool,
    session::RUN_LEASE,
    trust::{
        CopyRevocation, Enrol, Invite, KeepsRevocation, ListPeople, REGISTRY_SHARD, Redeem, Renew,
        Revoke, TrustError,
    },
};
use kiln_types::ShardId;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{Client, Error, Settings, addresses_of};

const TOKEN_PREFIX: &str = "kiln1-";
/// How long a shard has to record a revocation before the nodes' word is taken for its own.
const SHARD_PATIENCE: Duration = Duration::from_secs(2);
const ASK_NODES_EVERY: Duration = Duration::from_millis(250);
const NODES_AT_ONCE: usize = 256;

/// Lets one new node join, or as many nodes of a pool as its limit allows, until it expires.
#[derive(Clone, Serialize, Deserialize)]
pub struct JoinToken {
    /// From [`Client::invite`] or [`Client::invite_pool`].
    pub invitation: Invitation,
    /// The `host:port` of a few nodes, of which one must be up.
    pub contacts: Vec<String>,
    /// How many shards the cluster has.
    pub shards: u16,
    /// The text of the node's configuration file.
    pub config: String,
}

impl JoinToken {
    /// Whether it is a pool's. The node's name is then known only once it has been redeemed.
    pub fn is_for_pool(&self) -> bool {
        self.invitation.pass().is_ok_and(|pass| kiln_net::pool_of(&pass.holder().name).is_some())
    }

    /// Generates the node's key locally, and exchanges the token for the node's credential.
    pub async fn redeem(&self, max_wait: Duration) -> Result<Credential, Error> {
        self.ask_for_credential(max_wait).await.map_err(|error| match error {
            Error::Net(NetError::Expired(_)) => TrustError::TokenExpired.into(),
            Error::Net(NetError::Revoked(_)) => TrustError::TokenWithdrawn.into(),
            error => error,
        })
    }

    async fn ask_for_credential(&self, max_wait: Duration) -> Result<Credential, Error> {
        let contacts = self.contacts.iter().flat_map(|contact| addresses_of(contact)).collect();
        let (credential, shards) = (self.invitation.pass()?, self.shards);
        let client = Client::connect(Settings { contacts, shards, credential, max_wait }).await?;
        if self.is_for_pool() {
            let (application, key_pem) = self.invitation.apply_to_pool()?;
            let certificates_pem = client.leaders().call(&JoinPool(application)).await??;
            return Ok(Credential::from_pem(&(certificates_pem + &key_pem))?);
        }
        let redeem = Redeem { id: self.invitation.id, claim: rand::random() };
        Ok(self.invitation.accept(&client.leaders().call(&redeem).await??)?)
    }
}

impl fmt::Display for JoinToken {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let bytes = postcard::to_stdvec(self).or(Err(fmt::Error))?;
        write!(f, "{TOKEN_PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for JoinToken {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let encoded = text.trim().strip_prefix(TOKEN_PREFIX).ok_or(Error::BadToken)?;
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(encoded).or(Err(Error::BadToken))?;
        postcard::from_bytes(&bytes).or(Err(Error::BadToken))
    }
}

impl Client {
    /// Registers `name` with the cluster, and returns the identity to issue its credential for.
    pub async fn enrol(&self, name: &str, role: Role) -> Result<Identity, Error> {
        let first = Identity::new(name, role)?;
        let enrol = Enrol { name: name.into(), role, request: rand::random() };
        let generation = self.leaders().call(&enrol).await??;
        Ok(Identity { generation, ..first })
    }

    /// Lets a node called `name` join within `time`.
    pub async fn invite(
        &self,
        authority: &Authority,
        name: &str,
        time: Duration,
    ) -> Result<Invitation, Error> {
        let (invitation, share) = authority.invite(&self.enrol(name, Role::Node).await?, time)?;
        self.leaders().call(&Invite { name: name.into(), id: invitation.id, share }).await?;
        Ok(invitation)
    }

    /// Revokes all the credentials of a user or node, whether or not the cluster knows of any.
    /// It succeeds once no shard will serve them and, for a person, no node. If it fails, some may
    /// have recorded it, and it is safe to repeat. It returns the name's first generation that is valid.
    pub async fn revoke(&self, subject: Principal) -> Result<u32, Error> {
        Ok(self.revoke_in_every_shard(subject, false).await?.unwrap_or_default())
    }

    /// The same, but it changes nothing and returns `None` if the cluster has never heard of them.
    pub async fn revoke_if_known(&self, subject: Principal) -> Result<Option<u32>, Error> {
        self.revoke_in_every_shard(subject, true).await
    }

    /// A shard goes on serving while shard 0 is away, so it must know by itself whom not to serve.
    /// One that has no leader to record that is made up for by its nodes.
    async fn revoke_in_every_shard(
        &self,
        subject: Principal,
        only_if_known: bool,
    ) -> Result<Option<u32>, Error> {
        let (leaders, fresh_generation) = (self.leaders(), kiln_net::fresh_generation());
        let revoke = Revoke { subject, only_if_known, fresh_generation };
        let Some(generation) = leaders.call(&revoke).await?? else { return Ok(None) };
        let copy = async |shard| {
            leaders
                .call(&CopyRevocation { shard, subject: revoke.subject.clone(), generation })
                .await
        };
        let others = ShardId::all(leaders.shard_count()).filter(|&it| it != REGISTRY_SHARD);
        let keeps = KeepsRevocation { subject: revoke.subject.clone(), generation };
        // A node in doubt keeps people out, but must go on working with any node.
        let is_person = matches!(keeps.subject, Principal::Person(_));
        let nodes_keep = async {
            sleep(SHARD_PATIENCE).await;
            self.until_every_node_keeps(&keeps).await;
        };
        tokio::select! {
            copied = join_all(Vec::from_iter(others.map(copy))) => {
                copied.into_iter().collect::<Result<(), _>>()?;
            }
            () = nodes_keep, if is_person => return Ok(Some(generation)),
        }
        // A node that is cut off goes on serving its objects to people until its leases end.
        if is_person {
            _ = timeout(RUN_LEASE, self.until_every_node_keeps(&keeps)).await;
        }
        Ok(Some(generation))
    }

    async fn until_every_node_keeps(&self, keeps: &KeepsRevocation) {
        while !self.does_every_node_keep(keeps).await {
            sleep(ASK_NODES_EVERY).await;
        }
    }

    async fn does_every_node_keep(&self, keeps: &KeepsRevocation) -> bool {
        let Ok(roster) = self.leaders().call(&GetRoster { shard: REGISTRY_SHARD }).await else {
            return false;
        };
        let asks = Vec::from_iter(
            roster.nodes.iter().map(|it| self.node_keeps(it.info.node.address, keeps)),
        );
        stream::iter(asks).buffer_unordered(NODES_AT_ONCE).all(std::future::ready).await
    }

    /// Whether the node at `address` knows of a revocation, or will ask before it serves anyone. One
    /// that is silent may be serving, and so may one whose firewall refuses the connection.
    async fn node_keeps(&self, address: SocketAddr, keeps: &KeepsRevocation) -> bool {
        // The connection closes with this, so that a large cluster does not use up descriptors.
        let network = self.leaders().network().with_own_connections();
        network.call(address, keeps).await.unwrap_or(false)
    }

    /// The enrolled users and their roles. A revoked user has no role.
    pub async fn people(&self) -> Result<Vec<(String, Option<Role>)>, Error> {
        Ok(self.leaders().call(&ListPeople).await?)
    }

    /// Whether a node runs at `address`, with a credential that has expired.
    pub async fn has_expired_node(&self, address: SocketAddr) -> bool {
        let node = Tls::new(&self.credential, Runtimes::current()).certified_at(address).await;
        node.is_ok_and(|node| node.identity.time_left().is_zero())
    }

    /// Renews the certificate of the running node at `address`, so that it is valid for `time` from
    /// now, and returns that node's name. The node keeps its key.
    ///
    /// For one that has expired, the client must have been connected with
    /// [`Credential::trusting_expired_nodes`].
    pub async fn renew_node(
        &self,
        authority: &Authority,
        address: SocketAddr,
        time: Option<Duration>,
    ) -> Result<String, Error> {
        let node = Tls::new(&self.credential, Runtimes::current()).certified_at(address).await?;
        let renew = Renew { certificates_pem: authority.renew(&node, time)? };
        self.leaders().network().call(address, &renew).await?.map_err(Error::NotRenewed)?;
        Ok(node.identity.holder.name)
    }
}
