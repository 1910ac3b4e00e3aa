//! How the nodes of a pool get certificates, though the authority's key is nowhere in the cluster.
//!
//! The authority certifies a signing key for one pool's names. As for an invitation, that key is split
//! between the token and shard 0. Here it is shard 0's leader that combines the shares and signs, so
//! the token's holder gets no more certificates than the leader counts.
//!
//! Such a chain is *sponsored*: it has the node's certificate, the signing key's and one in an operator's
//! name. It ends when the node, the pool or the operator is revoked, or any of the three expires.

use std::time::Duration;

use rcgen::{Issuer, KeyPair};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use super::{
    Authority, Certified, Credential, CredentialError, Identity, Invitation, InvitationShare,
    Principal,
    authority::{holder_params, name, new_key, signer_params},
    credential::{damaged, random, split_key},
    invitation::signing_key,
};
use crate::{Peer, Role};

/// No other name may have this in it.
const SEPARATOR: char = '+';
const SIGNER_NAME: &str = "Kiln pool";
const CERTIFICATE_START: &str = "-----BEGIN CERTIFICATE";

/// The pool whose token made the node of this name, if any did.
pub fn pool_of(node: &str) -> Option<&str> {
    Some(node.split_once(SEPARATOR)?.0)
}

/// What the names of a pool's nodes start with. The pool itself is enrolled and revoked as a node of
/// that name.
pub fn pool_prefix(pool: &str) -> String {
    format!("{pool}{SEPARATOR}")
}

/// What a new node sends to shard 0 to be given a certificate.
#[derive(Clone, Serialize, Deserialize)]
pub struct PoolApplication {
    /// The id of the pool's invitation.
    pub id: [u8; 16],
    secret: [u8; 32],
    public_key: [u8; 32],
}

impl PoolApplication {
    /// Tells the node from the rest of its pool, and ends its name. It comes from the node's key, so
    /// no two get the same name even if shard 0 goes back in time.
    pub fn serial(&self) -> u64 {
        self.public_key[..6].iter().fold(0, |serial, &byte| serial << 8 | u64::from(byte))
    }

    /// The node's name in the pool that has this `prefix`.
    pub fn name_in(&self, prefix: &str) -> String {
        format!("{prefix}{:012x}", self.serial())
    }
}

impl Authority {
    /// Invites nodes to join `pool`, in its `generation`, within `time`. They end with `operator`.
    ///
    /// The certificate in the operator's name is for a key that is used once and dropped. With their
    /// own key there, they could go on to make nodes that shard 0 neither counts nor audits.
    pub fn invite_pool(
        &self,
        operator: &Credential,
        pool: &str,
        generation: u32,
        time: Duration,
    ) -> Result<(Invitation, InvitationShare), CredentialError> {
        let sponsor = Identity { may_sponsor: true, ..self.verify(operator)?.identity };
        self.issue_for(&sponsor)?.sponsor_pool(pool, generation, time)
    }
}

impl Credential {
    fn sponsor_pool(
        &self,
        pool: &str,
        generation: u32,
        time: Duration,
    ) -> Result<(Invitation, InvitationShare), CredentialError> {
        let (certificates, own_key) = split_key(self.pem())?;
        let own_at = certificates.rfind(CERTIFICATE_START).unwrap_or_default();
        let (authority, own) = certificates.split_at(own_at);
        let own_key = KeyPair::from_pem(own_key).map_err(damaged)?;
        let sponsor = Issuer::new(signer_params(&self.holder().name, 1), own_key);

        let mut pool = Identity { generation, ..Identity::new(pool, Role::Invitee)? };
        pool.holder.name = pool_prefix(&pool.holder.name);
        let (secret, bytes) = (random()?, random()?);
        let mut params = signer_params(SIGNER_NAME, 0);
        name(&mut params, &pool.clone().lasting(Some(Identity::NODE_LASTS)))?;
        let signer = params.signed_by(&signing_key(secret, bytes)?, &sponsor).map_err(damaged)?;
        let share =
            InvitationShare { bytes, certificates_pem: [authority.into(), signer.pem() + own] };

        let key = new_key()?;
        let pass_pem = share.sign(secret, &pool.lasting(Some(time)), &key)? + &key.serialize_pem();
        Credential::from_pem(&pass_pem)?.verify()?;
        Ok((Invitation { id: random()?, pass_pem, secret }, share))
    }
}

impl Invitation {
    /// Makes a key for a new node of this invitation's pool. Returns what to send to shard 0, and the
    /// text of the key, which goes after the certificates that come back.
    pub fn apply_to_pool(&self) -> Result<(PoolApplication, String), CredentialError> {
        let key = new_key()?;
        let public_key = key.public_key_raw().try_into().map_err(damaged)?;
        Ok((PoolApplication { id: self.id, secret: self.secret, public_key }, key.serialize_pem()))
    }
}

impl InvitationShare {
    /// The certificates of a new node, whose name starts with its pool's `prefix`.
    pub fn certify(
        &self,
        prefix: &str,
        application: &PoolApplication,
    ) -> Result<String, CredentialError> {
        let name = application.name_in(prefix);
        let identity = Identity::of(Peer { name, role: Role::Node });
        let node = Certified { identity, key: application.public_key };
        self.sign(application.secret, &node.identity, &node)
    }

    fn sign(
        &self,
        secret: [u8; 32],
        who: &Identity,
        key: &impl rcgen::PublicKeyData,
    ) -> Result<String, CredentialError> {
        let signer = Issuer::new(signer_params(SIGNER_NAME, 0), signing_key(secret, self.bytes)?);
        let own = holder_params(who)?.signed_by(key, &signer).map_err(damaged)?.pem();
        let [authority, sponsors] = &self.certificates_pem;
        Ok(format!("{authority}{own}{sponsors}"))
    }
}

/// Reads a sponsored chain that has been verified. Whatever its certificates say, it can stand only
/// for a node or an invitee of one pool.
pub(super) fn sponsored_identity(chain: &[CertificateDer; 3]) -> Option<Identity> {
    let [own, pool, sponsor] = chain.each_ref().map(Identity::of_certificate);
    let (own, pool, sponsor) = (own?, pool?, sponsor?);
    // This keeps the promise that an operator cannot act as a node.
    let is_allowed = sponsor.holder.role == Role::Operator
        && sponsor.may_sponsor
        && matches!(own.holder.role, Role::Node | Role::Invitee)
        && pool_prefix(pool_of(&own.holder.name)?) == pool.holder.name;
    is_allowed.then(|| Identity {
        expires_s: own.expires_s.min(pool.expires_s).min(sponsor.expires_s),
        is_endorsed: false,
        may_sponsor: false,
        sponsors: vec![
            (Principal::Node(pool.holder.name), pool.generation),
            (Principal::Person(sponsor.holder.name), sponsor.generation),
        ],
        ..own
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, NetError, Revocations, Revoked};

    const HOUR: Duration = Duration::from_secs(3600);

    /// What `authority`'s cluster takes a certificate for that the pool's key has signed for `who`.
    fn signed(
        authority: &Authority,
        (invitation, share): &(Invitation, InvitationShare),
        (name, role): (&str, Role),
    ) -> Option<Identity> {
        let who = Identity { is_endorsed: true, ..Identity::of(Peer { name: name.into(), role }) };
        let key = new_key().unwrap();
        let pem = share.sign(invitation.secret, &who, &key).unwrap() + &key.serialize_pem();
        Some(authority.verify(&Credential::from_pem(&pem).ok()?).ok()?.identity)
    }

    #[test]
    fn a_pools_key_makes_only_that_pools_nodes_and_none_that_outlasts_its_operator() {
        let authority = Authority::generate().unwrap();
        let ada = authority.issue("ada", Role::Operator).unwrap();
        let pool = authority.invite_pool(&ada, "spot", 0, HOUR).unwrap();
        let node = signed(&authority, &pool, ("spot+1", Role::Node)).unwrap();
        assert!(node.expires_s == ada.identity().expires_s && !node.is_endorsed);
        for who in [("n0", Role::Node), ("night+1", Role::Node), ("spot+1", Role::Operator)] {
            assert_eq!(signed(&authority, &pool, who), None);
        }
        let [own, all] = ["spot+1", "spot+"].map(|name| Principal::Node(name.into()));
        for subject in [own, all, Principal::Person("ada".into())] {
            let revocations = Revocations::default();
            assert!(revocations.admit(&node).is_ok());
            revocations.merge(&Revoked::from([(subject, 1)]));
            assert!(matches!(revocations.admit(&node), Err(NetError::Revoked(_))));
        }
    }

    #[test]
    fn an_operators_own_key_certifies_no_pool() {
        let authority = Authority::generate().unwrap();
        let ada = authority.issue("ada", Role::Operator).unwrap();
        for own in [authority.endorse(&ada).unwrap(), ada] {
            assert!(matches!(
                own.sponsor_pool("spot", 0, HOUR),
                Err(CredentialError::PoolNotAllowed)
            ));
        }
    }

    #[test]
    fn a_pool_needs_an_operator_of_the_same_cluster_and_both_shares() {
        let [authority, other] = [(); 2].map(|()| Authority::generate().unwrap());
        let invite =
            |by: &Authority, role| by.invite_pool(&by.issue("ada", role)?, "spot", 0, HOUR);
        assert!(invite(&authority, Role::User).is_err() && invite(&authority, Role::Node).is_err());
        let foreign = invite(&other, Role::Operator).unwrap();
        assert_eq!(signed(&authority, &foreign, ("spot+1", Role::Node)), None);
        let mut guessed = invite(&authority, Role::Operator).unwrap();
        guessed.1.bytes = [0; 32];
        assert_eq!(signed(&authority, &guessed, ("spot+1", Role::Node)), None);
    }
}
