//! The cluster's certificate authority, and the certificates that it signs.
//!
//! Only a node's certificate has the DNS name that clients check, so nobody else can pose as a
//! server.

use std::time::Duration;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ED25519, PublicKeyData, SanType, SignatureAlgorithm,
};

use super::{
    Credential, CredentialError, Identity,
    credential::{NODE_DNS_NAME, damaged, split_key},
    identity::{ENDORSED_URI, SPONSOR_URI},
};
use crate::Role;

const AUTHORITY_NAME: &str = "Kiln cluster authority";

/// The signing key of a cluster's root certificate. Nodes and clients never have it.
pub struct Authority {
    pub(super) certificate_pem: String,
    pub(super) issuer: Issuer<'static, KeyPair>,
}

/// An identity, and the public key that the authority has bound to it. Other crates get one only from
/// a handshake or from [`Authority::verify`], since renewing it signs whatever it says.
pub struct Certified {
    /// Whom the key belongs to.
    pub identity: Identity,
    pub(super) key: [u8; 32],
}

impl PublicKeyData for Certified {
    fn der_bytes(&self) -> &[u8] {
        &self.key
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ED25519
    }
}

impl Authority {
    /// The authority of a new cluster.
    pub fn generate() -> Result<Self, CredentialError> {
        let (key, params) = (new_key()?, signer_params(AUTHORITY_NAME, 1));
        let certificate_pem = params.self_signed(&key).map_err(damaged)?.pem();
        Ok(Self { certificate_pem, issuer: Issuer::new(params, key) })
    }

    /// Reads what [`Self::to_pem`] wrote.
    pub fn from_pem(pem: &str) -> Result<Self, CredentialError> {
        let (certificate_pem, key) = split_key(pem)?;
        let key = KeyPair::from_pem(key).map_err(damaged)?;
        let issuer = Issuer::new(signer_params(AUTHORITY_NAME, 1), key);
        Ok(Self { certificate_pem: certificate_pem.into(), issuer })
    }

    /// Its certificate and its secret key.
    pub fn to_pem(&self) -> String {
        self.certificate_pem.clone() + &self.issuer.key().serialize_pem()
    }

    /// A credential, with a new key, for the `role` called `name`. See [`Identity::new`].
    pub fn issue(&self, name: &str, role: Role) -> Result<Credential, CredentialError> {
        self.issue_for(&Identity::new(name, role)?)
    }

    /// A credential, with a new key, for `identity`.
    pub fn issue_for(&self, identity: &Identity) -> Result<Credential, CredentialError> {
        let key = new_key()?;
        Credential::from_pem(&(self.sign(identity, &key)? + &key.serialize_pem()))
    }

    /// What this authority certified in `credential`, even if that has expired.
    pub fn verify(&self, credential: &Credential) -> Result<Certified, CredentialError> {
        credential.verified_by(&self.certificate_pem)
    }

    /// Signs a new certificate for the same holder and key, valid for `time` from now. Pass the
    /// result to [`Credential::renewed`].
    pub fn renew(
        &self,
        old: &Certified,
        time: Option<Duration>,
    ) -> Result<String, CredentialError> {
        if old.identity.holder.role == Role::Invitee {
            return Err(CredentialError::IsToken);
        }
        // It would no longer end with its pool.
        if !old.identity.sponsors.is_empty() {
            return Err(CredentialError::IsInPool);
        }
        self.sign(&old.identity.clone().lasting(time), old)
    }

    /// The same credential, marked as being in the hands of someone who has this key. Revoking them
    /// would achieve nothing, so a node answers them even while it cannot tell who is revoked.
    /// Never save it.
    pub fn endorse(&self, credential: &Credential) -> Result<Credential, CredentialError> {
        let certified = self.verify(credential)?;
        let identity = Identity { is_endorsed: true, ..certified.identity.clone() };
        credential.renewed(&self.sign(&identity, &certified)?)
    }

    /// The authority's certificate, and then the holder's.
    fn sign(&self, who: &Identity, key: &impl PublicKeyData) -> Result<String, CredentialError> {
        let certificate = holder_params(who)?.signed_by(key, &self.issuer).map_err(damaged)?;
        Ok(self.certificate_pem.clone() + &certificate.pem())
    }
}

pub(super) fn new_key() -> Result<KeyPair, CredentialError> {
    KeyPair::generate_for(&PKCS_ED25519).map_err(damaged)
}

/// For a key that signs certificates, with at most `signers_below` more such keys under it.
pub(super) fn signer_params(name: &str, signers_below: u8) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(signers_below));
    params.key_usages.push(KeyUsagePurpose::KeyCertSign);
    params
}

pub(super) fn holder_params(who: &Identity) -> Result<CertificateParams, CredentialError> {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, &who.holder.name);
    params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
    name(&mut params, who)?;
    if who.holder.role == Role::Node {
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        params.subject_alt_names.push(SanType::DnsName(NODE_DNS_NAME.try_into().map_err(damaged)?));
    }
    Ok(params)
}

/// Writes `who` into a certificate. Kiln reads only the URI, and the expiry is repeated in
/// `not_after` for other tools.
pub(super) fn name(params: &mut CertificateParams, who: &Identity) -> Result<(), CredentialError> {
    params.not_after = rcgen::date_time_ymd(1970, 1, 1) + Duration::from_secs(who.expires_s);
    params.subject_alt_names.push(SanType::URI(who.to_uri().try_into().map_err(damaged)?));
    if let Some(mark) =
        who.is_endorsed.then_some(ENDORSED_URI).or(who.may_sponsor.then_some(SPONSOR_URI))
    {
        params.subject_alt_names.push(SanType::URI(mark.try_into().map_err(damaged)?));
    }
    Ok(())
}
