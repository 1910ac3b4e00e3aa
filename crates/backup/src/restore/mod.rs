//! Checks a backup, and fills a cluster from it.
//!
//! Every step adds what the cluster lacks and undoes nothing, so a restore may be repeated. Names come
//! first, so that nobody who is revoked can reach anything that comes later.

mod contents;
mod data;
mod jobs;
mod pins;
mod read_back;
mod settings;

use std::{path::Path, sync::Arc};

use kiln_client::{AuditAction, Client};
use kiln_net::{Credential, Principal};
use kiln_protocol::{backup::Enrolment, trust::REGISTRY_SHARD};

use self::contents::Contents;
use crate::{
    Missing, NameChanges, Names, Result, Summary, folder::Folder, manifest::Manifest,
    records::Records,
};

/// A backup whose manifest is sound. No other backup can be written to its folder while it is open.
pub struct Backup {
    folder: Arc<Folder>,
    manifest: Manifest,
}

impl Backup {
    /// Reads only the manifest.
    pub fn open(path: &Path) -> Result<Self> {
        let folder = Arc::new(Folder::open_to_read(path)?);
        Ok(Self { manifest: Manifest::read(&folder)?, folder })
    }

    /// Takes in who was added and revoked after the backup was taken, as far as `changes` knows.
    pub fn catch_up(&mut self, changes: &NameChanges) -> Result<()> {
        let mut names = self.names();
        names.extend(changes.under(self.manifest.authority)?);
        self.manifest.names = names.iter().map(Into::into).collect();
        Ok(())
    }

    /// Who it says is enrolled and revoked.
    pub fn names(&self) -> Names {
        self.manifest.names.iter().map(Enrolment::from).collect()
    }

    /// Whether the authority of the backup's cluster signed `credential`.
    pub fn has_authority_of(&self, credential: &Credential) -> bool {
        self.manifest.authority == credential.cluster_id()
    }

    /// Reads every record, and says what could be restored. `progress` is as in [`save`](crate::save()).
    pub async fn check(&self, progress: impl Fn(&'static str, u64)) -> Result<Summary> {
        let mut records = self.read_all(&progress).await?;
        let missing = Contents::of(&self.manifest, &mut records).into_missing();
        Ok(self.summary(&records, missing))
    }

    /// Restores all that it can, reads that back, and lists the rest as missing.
    pub async fn restore(
        &self,
        client: &Client,
        progress: impl Fn(&'static str, u64),
    ) -> Result<Summary> {
        if !client.is_operator() {
            return Err(kiln_client::Error::NotOperator.into());
        }
        let names = match self.has_authority_of(client.credential()) {
            true => self.names(),
            // No old credential works here, so the old nodes are of no interest, and a name that the
            // cluster knows is left as it is.
            false => {
                let (mut known, names) = (Names::of(client).await?, self.names());
                known.extend([Enrolment {
                    subject: Principal::everyone(),
                    generation: 0,
                    role: None,
                }]);
                let is_new = |it: &Principal| matches!(it, Principal::Person(_)) && !known.has(it);
                names.iter().filter(|it| is_new(&it.subject)).collect()
            }
        };
        names.ensure_spares(client.credential().identity())?;
        let path = kiln_client::path_label(&self.folder.path);
        client.report(REGISTRY_SHARD, AuditAction::Restore, &path, "").await?;
        names.give_to(client).await?;
        Names::spread(client).await?;
        let mut missing = settings::restore_settings(client, &self.manifest).await?;
        let mut records = self.read_all(&progress).await?;
        let contents = Contents::of(&self.manifest, &mut records);
        let (copied_bytes, more) = data::restore(client, &mut records, contents, &progress).await?;
        missing.extend(more);
        Ok(Summary { copied_bytes, ..self.summary(&records, missing) })
    }

    async fn read_all(&self, progress: &impl Fn(&'static str, u64)) -> Result<Records> {
        let (names, checking) =
            (self.manifest.files.iter().cloned(), |it| progress("checking", it));
        Records::open(self.folder.clone(), names.collect(), true, &checking).await
    }

    fn summary(&self, records: &Records, missing: Vec<Missing>) -> Summary {
        let (stored_bytes, damaged_files) = (records.stored_bytes(), records.damaged_files());
        Summary { stored_bytes, damaged_files, ..self.manifest.summary(missing) }
    }
}
