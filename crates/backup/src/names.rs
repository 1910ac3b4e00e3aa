//! Merges all that is still known of who was enrolled and revoked, and gives it back to a cluster.

use std::collections::BTreeMap;

use kiln_client::{Client, Error};
use kiln_net::{Identity, Principal, Revoked, Role};
use kiln_protocol::{
    backup::{Enrolment, ExportRegistry, RestoreName},
    trust::{CopyRevocation, REGISTRY_SHARD},
};
use kiln_types::ShardId;

use crate::listing::call_all;

/// Each name at its latest known standing. A name is revoked into a generation, and may then be enrolled
/// in it, so records can be merged in any order.
#[derive(Clone, Default)]
pub struct Names(BTreeMap<Principal, (u32, Option<Role>)>);

impl Extend<Enrolment> for Names {
    fn extend<T: IntoIterator<Item = Enrolment>>(&mut self, records: T) {
        for Enrolment { subject, generation, role } in records {
            let known = self.0.entry(subject).or_insert((generation, role));
            if (generation, role.is_some()) > (known.0, known.1.is_some()) {
                *known = (generation, role);
            }
        }
    }
}

impl FromIterator<Enrolment> for Names {
    fn from_iter<T: IntoIterator<Item = Enrolment>>(records: T) -> Self {
        let mut names = Self::default();
        names.extend(records);
        names
    }
}

impl Names {
    /// Those of the cluster's registry.
    pub async fn of(client: &Client) -> Result<Self, Error> {
        Ok(client.leaders().call(&ExportRegistry).await?.into_iter().collect())
    }

    /// Each name's standing.
    pub fn iter(&self) -> impl Iterator<Item = Enrolment> {
        self.0.iter().map(|(subject, &(generation, role))| Enrolment {
            subject: subject.clone(),
            generation,
            role,
        })
    }

    /// Whether the name is listed at all.
    pub fn has(&self, subject: &Principal) -> bool {
        self.0.contains_key(subject)
    }

    /// The name's first generation that is still valid.
    pub fn generation(&self, subject: &Principal) -> u32 {
        self.0.get(subject).map_or(0, |it| it.0)
    }

    /// Every revocation.
    pub fn revoked(&self) -> Revoked {
        self.iter().filter(|it| it.generation > 0).map(|it| (it.subject, it.generation)).collect()
    }

    /// Fails if giving these to a cluster would revoke `needed`.
    pub fn ensure_spares(&self, needed: &Identity) -> crate::Result<()> {
        if self.generation(&Principal::from(&needed.holder)) <= needed.generation {
            return Ok(());
        }
        let advice = match needed.holder.role {
            Role::Node => {
                "give that node its later credential, or use `kiln cluster plan --replacing`"
            }
            _ => "give --credential that of an operator who is not revoked",
        };
        Err(crate::Error::RevokedCredential(needed.holder.name.clone(), advice))
    }

    /// Moves each name in shard 0 on to where these have it, and never back. Revocations go first.
    pub async fn give_to(&self, client: &Client) -> Result<(), Error> {
        let known = Self::of(client).await?;
        let is_news = |it: &Enrolment| known.0.get(&it.subject) != Some(&(it.generation, it.role));
        let (revoked, others): (Vec<_>, _) =
            self.iter().filter(is_news).partition(|it| it.generation > 0);
        call_all(client, revoked.into_iter().chain(others).map(RestoreName)).await.map(drop)
    }

    /// Copies shard 0's revocations to the other shards.
    pub async fn spread(client: &Client) -> Result<(), Error> {
        let copies =
            Self::of(client).await?.revoked().into_iter().flat_map(|(subject, generation)| {
                let shards =
                    ShardId::all(client.leaders().shard_count()).filter(|&it| it != REGISTRY_SHARD);
                shards.map(move |shard| CopyRevocation {
                    shard,
                    subject: subject.clone(),
                    generation,
                })
            });
        call_all(client, copies).await.map(drop)
    }
}
