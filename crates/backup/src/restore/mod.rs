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
use kiln_net::{Credential, Principal, Revoked, Role};
use kiln_protocol::{backup::Enrolment, trust::REGISTRY_SHARD};

use self::contents::Contents;
use crate::{
    Error, Missing, NameChanges, Result, Summary, folder::Folder, manifest::Manifest,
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
        self.manifest.advance_names(changes.under(self.manifest.authority)?);
        Ok(())
    }

    /// Whether the authority of the backup's cluster signed `credential`. If so, the users' credentials
    /// work in that credential's cluster too.
    pub fn has_authority_of(&self, credential: &Credential) -> bool {
        self.manifest.authority == credential.cluster_id()
    }

    /// Every revocation that it records.
    pub fn revoked(&self) -> Revoked {
        let names = self.manifest.names.iter().map(Enrolment::from);
        names.filter(|it| it.generation > 0).map(|it| (it.subject, it.generation)).collect()
    }

    /// Fails if a restore would revoke one of `credentials`, which the cluster needs.
    pub fn ensure_spares(&self, credentials: &[Credential]) -> Result<()> {
        let revoked = self.revoked();
        for credential in credentials.iter().filter(|it| self.has_authority_of(it)) {
            let holder = credential.holder();
            if revoked.get(&Principal::from(holder)) > Some(&credential.identity().generation) {
                let advice = match holder.role {
                    Role::Node => "plan the new cluster again, with another name for that node",
                    _ => "put the credential of an operator who is not revoked in its place",
                };
                return Err(Error::RevokedCredential(holder.name.clone(), advice));
            }
        }
        Ok(())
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
        self.ensure_spares(std::slice::from_ref(client.credential()))?;
        let path = kiln_client::path_label(&self.folder.path);
        client.report(REGISTRY_SHARD, AuditAction::Restore, &path, "").await?;
        settings::restore_names(client, &self.manifest, self.has_authority_of(client.credential()))
            .await?;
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
