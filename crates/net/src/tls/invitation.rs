//! How a new node gets a certificate, though the authority's key is nowhere in the cluster.
//!
//! The authority makes a signing key for one invitation, and certifies it for one node's name. That
//! key is stored nowhere. It is split into two shares: one is in the token, and shard 0 keeps the
//! other and gives it out once. The new node combines them, signs its own key with the result, and
//! discards it.

use std::time::Duration;

use rcgen::{Issuer, KeyPair, PKCS_ED25519};
use rustls::pki_types::PrivatePkcs8KeyDer;
use serde::{Deserialize, Serialize};

use super::{
    Authority, Credential, CredentialError, Identity,
    authority::{holder_params, name, new_key, signer_params},
    credential::{damaged, random},
};
use crate::{Peer, Role};

const SIGNER_NAME: &str = "Kiln invitation";
/// What comes before an Ed25519 seed in PKCS #8 (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The half of an invitation that a token carries. It is a secret until it is used or expires.
#[derive(Clone, Serialize, Deserialize)]
pub struct Invitation {
    /// Tells it from other invitations for the same name.
    pub id: [u8; 16],
    /// An invitee's credential. It expires with the token, and allows only the calls that are
    /// needed to join.
    pub(super) pass_pem: String,
    pub(super) secret: [u8; 32],
}

/// The half that shard 0 keeps. It is of no use without the other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvitationShare {
    pub(super) bytes: [u8; 32],
    /// The authority's certificate, and the signing key's.
    pub(super) certificates_pem: [String; 2],
}

impl InvitationShare {
    /// Takes out the secret part, and leaves the certificates.
    pub fn take_secret(&mut self) -> [u8; 32] {
        std::mem::take(&mut self.bytes)
    }

    /// Whether its secret has not been taken out.
    pub fn has_secret(&self) -> bool {
        self.bytes != [0; 32]
    }

    /// The same, with its secret put back.
    pub fn with_secret(self, bytes: [u8; 32]) -> Self {
        Self { bytes, ..self }
    }
}

impl Authority {
    /// Invites `node` to join within `time`.
    pub fn invite(
        &self,
        node: &Identity,
        time: Duration,
    ) -> Result<(Invitation, InvitationShare), CredentialError> {
        let holder = Peer { role: Role::Invitee, ..node.holder.clone() };
        let pass = self.issue_for(&Identity { holder, ..node.clone() }.lasting(Some(time)))?;
        let (secret, bytes) = (random()?, random()?);
        let mut params = signer_params(SIGNER_NAME, 0);
        name(&mut params, node)?;
        let signer = params.signed_by(&signing_key(secret, bytes)?, &self.issuer);
        let certificates_pem = [self.certificate_pem.clone(), signer.map_err(damaged)?.pem()];
        let invitation = Invitation { id: random()?, pass_pem: pass.pem().into(), secret };
        Ok((invitation, InvitationShare { bytes, certificates_pem }))
    }
}

impl Invitation {
    /// The credential with which to ask for the share. It trusts only the inviting cluster.
    pub fn pass(&self) -> Result<Credential, CredentialError> {
        Credential::from_pem(&self.pass_pem)
    }

    /// The node's credential, with a key that is made here.
    pub fn accept(&self, share: &InvitationShare) -> Result<Credential, CredentialError> {
        let signer = signing_key(self.secret, share.bytes)?;
        let signer = Issuer::new(signer_params(SIGNER_NAME, 0), signer);
        let (key, node) = (new_key()?, Identity::new(&self.pass()?.holder().name, Role::Node)?);
        let own = holder_params(&node)?.signed_by(&key, &signer).map_err(damaged)?.pem();
        let [authority, signer] = &share.certificates_pem;
        if !self.pass_pem.starts_with(authority) {
            return Err(damaged("it is another cluster's"));
        }
        Credential::from_pem(
            &[authority, &own, signer, &key.serialize_pem()].map(|s| &**s).concat(),
        )
    }
}

pub(super) fn signing_key(secret: [u8; 32], share: [u8; 32]) -> Result<KeyPair, CredentialError> {
    let seed = secret.iter().zip(share).map(|(secret, share)| secret ^ share);
    let der = PrivatePkcs8KeyDer::from(Vec::from_iter(PKCS8_PREFIX.iter().copied().chain(seed)));
    KeyPair::from_pkcs8_der_and_sign_algo(&der, &PKCS_ED25519).map_err(damaged)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Listener, NetError, Router, Runtimes, Tls};

    /// Whom a dialler takes a listener with this credential for.
    async fn seen_as(authority: &Authority, pem: &str) -> Result<Peer, NetError> {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (to, credential) = (listener.address(), Credential::from_pem(pem).unwrap());
        let _server = listener.serve(&credential, Router::new(), Runtimes::current()).unwrap();
        let dialler = Tls::new(&authority.issue("ada", Role::User).unwrap(), Runtimes::current());
        dialler.certified_at(to).await.map(|it| it.identity.holder)
    }

    #[tokio::test]
    async fn an_invitation_makes_only_the_node_that_it_names_and_only_with_its_share() {
        let (authority, hour) = (Authority::generate().unwrap(), Duration::from_secs(3600));
        let [n1, n2] = ["n1", "n2"].map(|name| Identity::new(name, Role::Node).unwrap());
        let (invitation, share) = authority.invite(&n1, hour).unwrap();
        let honest = invitation.accept(&share).unwrap();
        assert_eq!(seen_as(&authority, honest.pem()).await, Ok(n1.holder.clone()));

        let guessed =
            invitation.accept(&InvitationShare { bytes: [0; 32], ..share.clone() }).unwrap();
        assert!(matches!(seen_as(&authority, guessed.pem()).await, Err(NetError::Untrusted(_))));

        let signer = signing_key(invitation.secret, share.bytes).unwrap();
        let (signer, key) =
            (Issuer::new(signer_params(SIGNER_NAME, 0), signer), new_key().unwrap());
        let forged = holder_params(&n2).unwrap().signed_by(&key, &signer).unwrap().pem();
        let [root, signer] = share.certificates_pem;
        let pem = [root, forged, signer, key.serialize_pem()].concat();
        assert_eq!(seen_as(&authority, &pem).await, Ok(n1.holder));
    }

    #[tokio::test]
    async fn showing_anothers_invitation_changes_nobodys_name() {
        let authority = Authority::generate().unwrap();
        let n1 = Identity::new("n1", Role::Node).unwrap();
        let (_, share) = authority.invite(&n1, Duration::from_secs(3600)).unwrap();
        let n2 = authority.issue("n2", Role::Node).unwrap();
        let (certificates, key) = super::super::credential::split_key(n2.pem()).unwrap();
        let pem = [certificates, &share.certificates_pem[1], key].concat();
        assert_eq!(seen_as(&authority, &pem).await.as_ref(), Ok(n2.holder()));
    }
}
