//! Letting people and nodes in, and putting them out. All but [`Token::redeem`] is for operators.

use std::{fmt, net::SocketAddr, str::FromStr, time::Duration};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use kiln_net::{
    Authority, Credential, Identity, Invitation, NetError, Role, Runtimes, Subject, Tls,
};
use kiln_protocol::trust::{Enrol, Invite, ListPeople, Redeem, Renew, Revoke, TrustError};
use serde::{Deserialize, Serialize};

use crate::{Client, Error, Settings, resolve};

const TOKEN_PREFIX: &str = "kiln1-";

/// Lets one new node join, once, until it expires.
#[derive(Clone, Serialize, Deserialize)]
pub struct Token {
    /// From [`Client::invite`].
    pub invitation: Invitation,
    /// The `host:port` of a few nodes, of which one must be up.
    pub contacts: Vec<String>,
    /// How many shards the cluster has.
    pub shards: u16,
    /// The text of the node's configuration file.
    pub config: String,
}

impl Token {
    /// Makes the node's key here, and gives its credential.
    pub async fn redeem(&self, patience: Duration) -> Result<Credential, Error> {
        let contacts = self.contacts.iter().filter_map(|contact| resolve(contact).ok()).collect();
        let (credential, shards) = (self.invitation.pass()?, self.shards);
        let share = async {
            let client =
                Client::connect(Settings { contacts, shards, credential, patience }).await?;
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

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let bytes = postcard::to_stdvec(self).or(Err(fmt::Error))?;
        write!(f, "{TOKEN_PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let encoded = text.trim().strip_prefix(TOKEN_PREFIX).ok_or(Error::BadToken)?;
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(encoded).or(Err(Error::BadToken))?;
        postcard::from_bytes(&bytes).or(Err(Error::BadToken))
    }
}

impl Client {
    /// Records `name`, and gives the identity to issue its credential for.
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

    /// Ends all of `subject`'s credentials, and says whether the cluster knew of any. Nodes that are
    /// in reach of shard 0 hear at once, and the rest when they next are.
    pub async fn revoke(&self, subject: Subject) -> Result<bool, Error> {
        Ok(self.leaders().call(&Revoke(subject)).await??)
    }

    /// The people who have been enrolled, with their roles. One who is revoked has none.
    pub async fn people(&self) -> Result<Vec<(String, Option<Role>)>, Error> {
        Ok(self.leaders().call(&ListPeople).await?)
    }

    /// Has the running node at `address` go on for `time` from now, with the key that it has.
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
