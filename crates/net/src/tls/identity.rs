//! What a certificate says of its holder, in the URI `kiln:ROLE:NAME:GENERATION:EXPIRES`.
//!
//! This is the one place in Kiln where the wall clock decides anything.

use std::time::{Duration, SystemTime};

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use super::{CredentialError, Principal, pool::sponsored_identity};
use crate::{Peer, Role};

const ROLES: [Role; 4] = [Role::User, Role::Operator, Role::Node, Role::Invitee];
const MAX_NAME_BYTES: usize = 64;
/// A second URI, so that a release that does not know it still reads the first.
pub(super) const ENDORSED_URI: &str = "kiln:endorsed";
/// Likewise. No certificate has both.
pub(super) const SPONSOR_URI: &str = "kiln:sponsor";
const DAY: Duration = Duration::from_secs(24 * 3600);

/// Whom a credential is for, and until when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Its name and role.
    pub holder: Peer,
    /// The first that was valid for that name when this was issued. It is 0 until the name is revoked.
    pub generation: u32,
    /// When it stops working, in seconds since 1970.
    pub expires_s: u64,
    /// See [`Authority::endorse`](super::Authority::endorse).
    pub is_endorsed: bool,
    /// Whether the authority made its key to certify a pool. See [`super::Authority::invite_pool`].
    pub may_sponsor: bool,
    /// For a node of a pool: the pool and the operator who made its token, each with their generation.
    pub sponsors: Vec<(Principal, u32)>,
}

impl Identity {
    /// How long a person's credential lasts, unless its issuer says otherwise.
    pub const PERSON_LASTS: Duration = DAY.saturating_mul(365);
    /// How long a node's credential lasts by default.
    pub const NODE_LASTS: Duration = DAY.saturating_mul(5 * 365);

    /// An identity of the first generation, which lasts the usual time.
    pub fn new(name: &str, role: Role) -> Result<Self, CredentialError> {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.@".contains(c);
        if name.len() > MAX_NAME_BYTES
            || !name.starts_with(char::is_alphanumeric)
            || !name.chars().all(is_plain)
        {
            return Err(CredentialError::BadName(name.into()));
        }
        Ok(Self::of(Peer { name: name.into(), role }))
    }

    pub(crate) fn of(holder: Peer) -> Self {
        let sponsors = Vec::new();
        Self {
            holder,
            generation: 0,
            expires_s: 0,
            is_endorsed: false,
            may_sponsor: false,
            sponsors,
        }
        .lasting(None)
    }

    /// The same, but expiring `time` from now, or after the usual time for its role.
    pub fn lasting(self, time: Option<Duration>) -> Self {
        let usual = match self.holder.role {
            Role::Node => Self::NODE_LASTS,
            _ => Self::PERSON_LASTS,
        };
        // No date in a certificate is much later than this.
        let time = time.unwrap_or(usual).min(DAY * 365 * 100);
        Self { expires_s: (since_1970() + time).as_secs(), ..self }
    }

    /// Zero once it has expired.
    pub fn time_left(&self) -> Duration {
        Duration::from_secs(self.expires_s).saturating_sub(since_1970())
    }

    pub(super) fn to_uri(&self) -> String {
        let Self { holder: Peer { name, role }, generation, expires_s, .. } = self;
        format!("kiln:{role}:{name}:{generation}:{expires_s}")
    }

    fn from_uri(uri: &str, mark: Option<&str>) -> Option<Self> {
        let ["kiln", role, name, generation, expires_s] = Vec::from_iter(uri.split(':'))[..] else {
            return None;
        };
        let role = ROLES.into_iter().find(|known| known.as_str() == role)?;
        let (generation, expires_s) = (generation.parse().ok()?, expires_s.parse().ok()?);
        let holder = Peer { name: name.into(), role };
        let (is_endorsed, may_sponsor) = (mark == Some(ENDORSED_URI), mark == Some(SPONSOR_URI));
        Some(Self { holder, generation, expires_s, is_endorsed, may_sponsor, sponsors: Vec::new() })
    }

    /// Reads a chain that TLS has verified against the authority whose subject is `authority`.
    ///
    /// Only a certificate that the authority itself signed is trusted for the identity. A node that
    /// joined by invitation signed its own certificate, so its identity is read from the
    /// invitation's.
    pub(super) fn of_chain(chain: &[CertificateDer], authority: &[u8]) -> Option<Self> {
        // This comes first, since a sponsor can give a signing key the authority's name.
        if let Ok(sponsored) = chain.try_into() {
            return sponsored_identity(sponsored);
        }
        let own = chain.first()?;
        match chain {
            _ if EndEntityCert::try_from(own).ok()?.issuer() == authority => {
                Self::of_certificate(own)
            }
            [_, invitation] => Self::of_certificate(invitation),
            _ => None,
        }
    }

    pub(super) fn of_certificate(certificate: &CertificateDer) -> Option<Self> {
        let signed = EndEntityCert::try_from(certificate).ok()?;
        let mut uris = signed.valid_uri_names();
        Self::from_uri(uris.next()?, uris.next())
    }
}

pub(super) fn since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
