//! The cluster's certificate authority, and the credentials that it issues.
//!
//! A certificate names its holder in the URI `kiln:ROLE:NAME`. Only a node's also has the DNS name
//! that diallers check, so nobody else can pose as a listener.

use std::{path::Path, sync::Arc, time::Duration};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ED25519, SanType,
};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::{NoServerSessionStorage, WebPkiClientVerifier},
    time_provider::TimeProvider,
    version::TLS13,
};

use crate::{Peer, Role};

pub(super) const NODE_DNS_NAME: &str = "node.kiln";
const ROLES: [(Role, &str); 3] =
    [(Role::User, "user"), (Role::Operator, "operator"), (Role::Node, "node")];

/// A credential or an authority that cannot be made or used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum CredentialError {
    #[error("cannot read the credential {path}: {error}")]
    Unreadable { path: String, error: std::io::Error },
    #[error("the credential is damaged ({0}); ask for a new one")]
    Damaged(String),
    #[error(
        "`{0}` cannot be a name; use 1 to 64 letters, digits and `-_.@`, beginning with a letter or digit"
    )]
    BadName(String),
}

fn damaged(error: impl ToString) -> CredentialError {
    CredentialError::Damaged(error.to_string())
}

/// The key that a cluster's trust rests on. Nodes and clients never need it.
pub struct Authority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// The authority of a new cluster.
    pub fn generate() -> Result<Self, CredentialError> {
        let key = KeyPair::generate_for(&PKCS_ED25519).map_err(damaged)?;
        let certificate_pem = Self::params().self_signed(&key).map_err(damaged)?.pem();
        Ok(Self { certificate_pem, issuer: Issuer::new(Self::params(), key) })
    }

    /// Reads what [`Self::to_pem`] wrote.
    pub fn from_pem(pem: &str) -> Result<Self, CredentialError> {
        let key_at = pem.find("-----BEGIN PRIVATE KEY").ok_or_else(|| damaged("it has no key"))?;
        let (certificate_pem, key) = pem.split_at(key_at);
        let issuer = Issuer::new(Self::params(), KeyPair::from_pem(key).map_err(damaged)?);
        Ok(Self { certificate_pem: certificate_pem.into(), issuer })
    }

    /// Its certificate and its secret key.
    pub fn to_pem(&self) -> String {
        self.certificate_pem.clone() + &self.issuer.key().serialize_pem()
    }

    /// A credential, with a new key, for the `role` called `name`.
    pub fn issue(&self, name: &str, role: Role) -> Result<Credential, CredentialError> {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.@".contains(c);
        if name.len() > 64
            || !name.starts_with(char::is_alphanumeric)
            || !name.chars().all(is_plain)
        {
            return Err(CredentialError::BadName(name.into()));
        }
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        let uri = format!("kiln:{}:{name}", ROLES[role as usize].1);
        params.subject_alt_names.push(SanType::URI(uri.try_into().map_err(damaged)?));
        if role == Role::Node {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            params
                .subject_alt_names
                .push(SanType::DnsName(NODE_DNS_NAME.try_into().map_err(damaged)?));
        }
        let key = KeyPair::generate_for(&PKCS_ED25519).map_err(damaged)?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(damaged)?;
        Credential::from_pem(
            &(self.certificate_pem.clone() + &certificate.pem() + &key.serialize_pem()),
        )
    }

    fn params() -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Kiln cluster authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages.push(KeyUsagePurpose::KeyCertSign);
        params
    }
}

/// One PEM file: the authority's certificate, the holder's certificate and the holder's key.
#[derive(Clone)]
pub struct Credential {
    pem: String,
    holder: Peer,
    pub(super) client: Arc<ClientConfig>,
    pub(super) server: Arc<ServerConfig>,
}

impl Credential {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, CredentialError> {
        let unreadable =
            |error| CredentialError::Unreadable { path: path.display().to_string(), error };
        Self::from_pem(&std::fs::read_to_string(path).map_err(unreadable)?)
    }

    /// Reads what [`Self::pem`] gave.
    pub fn from_pem(pem: &str) -> Result<Self, CredentialError> {
        let certificates: Result<Vec<_>, _> =
            CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
        let [authority, own] = <[_; 2]>::try_from(certificates.map_err(damaged)?)
            .map_err(|_| damaged("it should hold two certificates"))?;
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(damaged)?;
        let holder = holder_of(&own).ok_or_else(|| damaged("it names nobody"))?;
        let mut roots = RootCertStore::empty();
        roots.add(authority).map_err(damaged)?;
        let roots = Arc::new(roots);
        let client = client_config(roots.clone(), own.clone(), key.clone_key()).map_err(damaged)?;
        let server = server_config(roots, own, key)?;
        Ok(Self { pem: pem.into(), holder, client: client.into(), server: server.into() })
    }

    /// The file's text, which is a secret.
    pub fn pem(&self) -> &str {
        &self.pem
    }

    /// Whom it was issued to.
    pub fn holder(&self) -> &Peer {
        &self.holder
    }
}

pub(super) fn holder_of(certificate: &CertificateDer) -> Option<Peer> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let (role, name) =
        certificate.valid_uri_names().next()?.strip_prefix("kiln:")?.split_once(':')?;
    Some(Peer { name: name.into(), role: ROLES.iter().find(|(_, word)| *word == role)?.0 })
}

/// Certificates are checked at one fixed moment, so that a wrong clock cannot split a cluster.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_800_000_000)))
    }
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds without CMake")]
fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    provider.cipher_suites = vec![rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
    Arc::new(provider)
}

fn client_config(
    roots: Arc<RootCertStore>,
    own: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
) -> Result<ClientConfig, rustls::Error> {
    let mut config = ClientConfig::builder_with_details(provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![own], key)?;
    config.resumption = Resumption::disabled();
    Ok(config)
}

fn server_config(
    roots: Arc<RootCertStore>,
    own: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
) -> Result<ServerConfig, CredentialError> {
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider()).build();
    let mut config = ServerConfig::builder_with_details(provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&TLS13])
        .map_err(damaged)?
        .with_client_cert_verifier(verifier.map_err(damaged)?)
        .with_single_cert(vec![own], key)
        .map_err(damaged)?;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(config)
}
