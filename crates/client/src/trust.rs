//! Enrols, invites, renews and revokes users and nodes. Everything but [`JoinToken::redeem`] is for
//! operators.

use std::{fmt, net::SocketAddr, str::FromStr, time::Duration};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use kiln_net::{
    Authority, Credential, Identity, Invitation, NetError, Principal, Role, Runtimes, Tls,
};
use kiln_protocol::trust::{Enrol, Invite, ListPeople, Redeem, Renew, Revoke, TrustError};
use serde::{Deserialize, Serialize};

use crate::{Client, Error, Settings, resolve};

const TOKEN_PREFIX: &str = "kiln1-";

/// Lets one new node join, once, until it expires.
#[derive(Clone, Serialize, Deserialize)]
pub struct JoinToken {
    /// From [`Client::invite`].
    pub invitation: Invitation,
    /// The `host:port` of a few nodes, of which one must be up.
    pub contacts: Vec<String>,
    /// How many shards the cluster has.
    pub shards: u16,
    /// The text of the node's configuration file.
    pub config: String,
}

impl JoinToken {
    /// Generates the node's key locally, and exchanges the token for the node's credential.
    pub async fn redeem(&self, max_wait: Duration) -> Result<Credential, Error> {
        let contacts = self.contacts.iter().filter_map(|contact| resolve(contact).ok()).collect();
        let credential = self.invitation.pass()?;
        let shards = self.shards;
        let share = async {
            let client =
                Client::connect(Settings { contacts, shards, credential, max_wait }).await?;
            let redeem = Redeem { id: self.invitation.id, claim: rand::random() };
            Ok(client.leaders().call(&redeem).await??)
        };
        match share.await {
            Ok(share) => Ok(self.invitation.accept(&share)?),
            Err(Error::Net(NetError::Expired(_))) => Err(TrustError::TokenExpired.into()),
            Err(Error::Net(NetError::Revoked(_))) => Err(TrustError::TokenWithdrawn.into()),
            Err(error) => Err(error),
        }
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
        let generation = self.leaders().call(&Enrol { name: name.into(), role }).await??;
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
    /// Nodes that can reach shard 0 learn of it at once, and the others when they next reach it.
    pub async fn revoke(&self, subject: Principal) -> Result<(), Error> {
        Ok(self.leaders().call(&Revoke { subject, only_if_known: false }).await?.map(drop)?)
    }

    /// The same, but it changes nothing and returns false if the cluster has never heard of them.
    pub async fn revoke_if_known(&self, subject: Principal) -> Result<bool, Error> {
        Ok(self.leaders().call(&Revoke { subject, only_if_known: true }).await??)
    }

    /// The enrolled users and their roles. A revoked user has no role.
    pub async fn people(&self) -> Result<Vec<(String, Option<Role>)>, Error> {
        Ok(self.leaders().call(&ListPeople).await?)
    }

    /// Renews the certificate of the running node at `address`, so that it is valid for `time` from
    /// now. The node keeps its key.
    pub async fn renew_node(
        &self,
        authority: &Authority,
        address: SocketAddr,
        time: Option<Duration>,
    ) -> Result<(), Error> {
        let node = Tls::new(&self.credential, Runtimes::current()).certified_at(address).await?;
        let renew = Renew { certificates_pem: authority.renew(&node, time)? };
        self.leaders().network().call(address, &renew).await?.map_err(Error::NotRenewed)
    }
}
