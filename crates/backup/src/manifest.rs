//! The list of all that a backup has. It is a line with the format and a checksum, and then JSON.
//!
//! These types are the backup's own, so that no change elsewhere alters them. A new field needs
//! `#[serde(default)]`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    num::NonZeroU32,
    time::Duration,
};

use kiln_net::{Principal, Role};
use kiln_protocol::backup::Enrolment;
use kiln_types::{FIRST_OPERATOR, Handle, JobId, ShardId};
use kiln_upgrade::FORMAT_VERSION;
use serde::{Deserialize, Serialize};

use crate::{Error, Missing, MissingKind, Result, Summary, folder::Folder, listing::ShardHistory};

const MAGIC: &str = "kiln-backup";
/// How far two readings of one pin's end may differ, since they come from different clocks.
const CLOCK_SLACK_MS: u64 = 10 * 60 * 1000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub taken_unix_ms: u64,
    /// Tells the cluster's authority from others. It is no secret.
    pub authority: u64,
    /// Tells the cluster from others that have the same authority.
    pub origin: u64,
    /// How many times each shard's recovery had been forced. Format 13 did not say.
    #[serde(default)]
    pub forcings: Vec<u64>,
    /// The term and index of each shard's latest commit, once all else had been read.
    #[serde(default)]
    pub last_commits: Vec<(u64, u64)>,
    pub names: Vec<SavedName>,
    pub quotas: BTreeMap<String, u64>,
    pub shares: BTreeMap<String, SavedShare>,
    pub limits: BTreeMap<String, Option<u32>>,
    pub pins: Vec<SavedPin>,
    pub jobs: Vec<SavedJob>,
    pub live_jobs: usize,
    /// The files in `data` that it needs.
    pub files: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedName {
    name: String,
    is_node: bool,
    generation: u32,
    standing: Standing,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Standing {
    Revoked,
    Enrolled,
    Operator,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedShare {
    pub weight: NonZeroU32,
    pub priority: i32,
    /// Whether it came from the nodes' configuration, and not from a command.
    #[serde(default)]
    pub is_configured: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedPin {
    #[serde(with = "as_text")]
    pub handle: Handle,
    /// `None` is the operators.
    pub user: Option<String>,
    pub left_ms: Option<u64>,
    pub label: String,
    pub is_label_automatic: bool,
    pub by: String,
    pub pinned_unix_ms: u64,
    /// Whether the cluster could not give all of it.
    pub is_lost: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedJob {
    #[serde(with = "as_text")]
    pub job: JobId,
    pub user: String,
    pub left_ms: Option<u64>,
    /// `None` if the cluster had lost its record.
    pub record: Option<SavedRecord>,
    pub is_lost: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SavedRecord {
    pub name: Option<String>,
    pub ended_unix_us: u64,
    pub pages: Vec<PageHash>,
    /// The format whose rule listed the pages' objects, from 14 on.
    #[serde(default)]
    pub format: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PageHash(#[serde(with = "as_text")] pub blake3::Hash);

impl Manifest {
    pub fn read(folder: &Folder) -> Result<Self> {
        let path = folder.manifest();
        let bytes = fs::read(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Error::NoManifest(folder.path.clone()),
            _ => Error::Io(path.clone(), error),
        })?;
        let split = || {
            let (head, body) = str::from_utf8(&bytes).ok()?.split_once('\n')?;
            let format = head.split(' ').nth(1)?.parse().ok()?;
            (head == first_line(format, body)).then_some((format, body))
        };
        match split() {
            Some((format, _)) if format > FORMAT_VERSION => {
                Err(Error::LaterFormat { path, format })
            }
            split => (split.and_then(|(_, body)| serde_json::from_str(body).ok()))
                .ok_or(Error::DamagedManifest(path)),
        }
    }

    pub fn read_if_any(folder: &Folder) -> Result<Option<Self>> {
        match Self::read(folder) {
            Err(Error::NoManifest(_)) => Ok(None),
            read => read.map(Some),
        }
    }

    pub fn write(&self, folder: &Folder) -> Result<()> {
        let body = serde_json::to_string(self).expect("plain data always encodes") + "\n";
        let text = format!("{}\n{body}", first_line(FORMAT_VERSION, &body));
        folder.write(&folder.manifest(), text.as_bytes())
    }

    /// The shards that a forced recovery has left without a commit that it may have seen. If it does not say
    /// how they stood then, any forcing may have done that.
    pub fn cut_back_since(&self, histories: &[ShardHistory]) -> BTreeSet<ShardId> {
        let is_cut_back = |shard: &ShardId| {
            let at = usize::from(shard.0);
            let (count, seen) =
                (self.forcings.get(at).map_or(0, |&it| it as usize), self.last_commits.get(at));
            let since = histories[at].forcings.get(count..);
            since.is_none_or(|all| all.iter().any(|kept| seen.is_none_or(|seen| kept < seen)))
        };
        ShardId::all(histories.len() as u16).filter(is_cut_back).collect()
    }

    /// Counts all that it lists, but for what is `missing`.
    pub fn summary(&self, missing: Vec<Missing>) -> Summary {
        let people = self
            .names
            .iter()
            .filter(|it| !it.is_node && Enrolment::from(*it).subject != Principal::everyone());
        let (revoked, users): (Vec<_>, _) = people.partition(|it| it.standing == Standing::Revoked);
        let count = |kind| missing.iter().filter(|it| it.kind == kind).count();
        Summary {
            taken_unix_ms: self.taken_unix_ms,
            users: users.len(),
            revoked: revoked.len(),
            pins: self.pins.len() - count(MissingKind::Pin),
            jobs: self.jobs.len() - count(MissingKind::Job),
            live_jobs: self.live_jobs,
            missing,
            ..Summary::default()
        }
    }
}

/// Whether a pin that has `left_ms` ends before one that has `due_ms`. `None` is for good.
pub(crate) fn ends_sooner(left_ms: Option<u64>, due_ms: Option<u64>) -> bool {
    left_ms.is_some_and(|left| due_ms.is_none_or(|due| left.saturating_add(CLOCK_SLACK_MS) < due))
}

pub(crate) fn whole_ms(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}

pub(crate) fn first_line(format: u32, body: &str) -> String {
    let checksum = blake3::Hasher::new()
        .update(format!("{format}\n").as_bytes())
        .update(body.as_bytes())
        .finalize();
    format!("{MAGIC} {format} {checksum}")
}

impl From<Enrolment> for SavedName {
    fn from(Enrolment { subject, generation, role }: Enrolment) -> Self {
        let standing = match role {
            None => Standing::Revoked,
            Some(Role::Operator) => Standing::Operator,
            Some(_) => Standing::Enrolled,
        };
        match subject {
            Principal::Person(name) => Self { name, is_node: false, generation, standing },
            Principal::Node(name) => Self { name, is_node: true, generation, standing },
        }
    }
}

impl From<&SavedName> for Enrolment {
    fn from(&SavedName { ref name, is_node, generation, standing }: &SavedName) -> Self {
        let role = match standing {
            Standing::Revoked => None,
            Standing::Operator => Some(Role::Operator),
            Standing::Enrolled => Some(if is_node { Role::Node } else { Role::User }),
        };
        let subject = if is_node { Principal::Node } else { Principal::Person }(name.clone());
        Self { subject, generation, role }
    }
}

impl SavedPin {
    pub fn missing(&self, reason: &str) -> Missing {
        let user = self.user.as_deref().unwrap_or(FIRST_OPERATOR);
        Missing::new(MissingKind::Pin, &self.handle.to_string(), user, &self.label, reason)
    }
}

impl SavedJob {
    pub fn missing(&self, reason: &str) -> Missing {
        let name = self.record.as_ref().and_then(|it| it.name.clone()).unwrap_or_default();
        Missing::new(MissingKind::Job, &self.job.to_string(), &self.user, &name, reason)
    }
}

mod as_text {
    use std::{fmt::Display, str::FromStr};

    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(value: &impl Display, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(value)
    }

    pub fn deserialize<'de, D, T>(from: D) -> Result<T, D::Error>
    where
        D: Deserializer<'de>,
        T: FromStr<Err: Display>,
    {
        String::deserialize(from)?.parse().map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_is_cut_back_by_a_later_forcing_that_may_not_have_kept_what_the_backup_saw() {
        let forcings = [vec![], vec![(1, 5)], vec![(1, 5), (3, 9)], vec![(1, 5), (2, 20)]];
        let now = forcings.map(|forcings| ShardHistory { forcings, last_commit: (9, 99) });
        assert_eq!(Manifest::default().cut_back_since(&now), [1, 2, 3].map(ShardId).into());
        let counted = Manifest { forcings: vec![0, 1, 1, 1], ..Manifest::default() };
        assert_eq!(counted.cut_back_since(&now), [2, 3].map(ShardId).into());
        let marked = Manifest { last_commits: vec![(3, 9); 4], ..counted };
        assert_eq!(marked.cut_back_since(&now), [ShardId(3)].into());
    }

    #[test]
    fn a_pin_ends_sooner_only_by_more_than_the_clocks_may_differ() {
        let day_ms = 24 * 3600 * 1000;
        assert!(ends_sooner(Some(day_ms), None) && ends_sooner(Some(day_ms), Some(2 * day_ms)));
        assert!(!ends_sooner(Some(day_ms), Some(day_ms + 1000)));
        assert!(!ends_sooner(None, None) && !ends_sooner(None, Some(day_ms)));
    }
}
