//! Checks a backup, and fills a cluster from it.
//!
//! Every step adds what the cluster lacks and undoes nothing, so a restore may be repeated. Names come
//! first, so that nobody who is revoked can reach anything that comes later.

mod data;
mod settings;

use std::{path::Path, sync::Arc};

use kiln_client::{AuditAction, Client};
use kiln_net::{Credential, Principal, Revoked, Role};
use kiln_protocol::{backup::Enrolment, trust::REGISTRY_SHARD};

use crate::{
    Error, Missing, NameChanges, Result, Summary, folder::Folder, manifest::Manifest,
    records::Records,
};

const WAS_LOST: &str = "the cluster had lost part of it when the backup was taken";
const DAMAGED: &str = "part of it is missing from the backup, or damaged";

/// A backup whose manifest is sound. No other backup can be written to its folder while it is open.
pub struct Backup {
    folder: Arc<Folder>,
    manifest: Manifest,
}

/// Which of a backup's pins and jobs are whole, by their places in the manifest.
struct Checked {
    records: Records,
    pins: Vec<usize>,
    jobs: Vec<usize>,
    missing: Vec<Missing>,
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
        let Checked { records, missing, .. } = self.read_all(&progress).await?;
        Ok(self.summary(&records, missing))
    }

    /// Restores all that is whole, and lists the rest as missing.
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
        settings::restore_settings(client, &self.manifest).await?;
        let mut checked = self.read_all(&progress).await?;
        let copied_bytes =
            data::restore(client, self, &mut checked, &|it| progress("copying", it)).await?;
        Ok(Summary { copied_bytes, ..self.summary(&checked.records, checked.missing) })
    }

    async fn read_all(&self, progress: &impl Fn(&'static str, u64)) -> Result<Checked> {
        let (Manifest { pins, jobs, files, .. }, folder) = (&self.manifest, self.folder.clone());
        let checking = |size_bytes| progress("checking", size_bytes);
        let records =
            Records::open(folder, files.iter().cloned().collect(), true, &checking).await?;
        let mut checked =
            Checked { records, pins: Vec::new(), jobs: Vec::new(), missing: Vec::new() };
        let reason = |is_lost| if is_lost { WAS_LOST } else { DAMAGED };
        for (place, pin) in pins.iter().enumerate() {
            match checked.records.is_whole(pin.handle.hash) {
                true => checked.pins.push(place),
                false => checked.missing.push(pin.missing(reason(pin.is_lost))),
            }
        }
        for (place, job) in jobs.iter().enumerate() {
            match checked.records.has_job(job) {
                true => checked.jobs.push(place),
                false => checked.missing.push(job.missing(reason(job.is_lost))),
            }
        }
        Ok(checked)
    }

    fn summary(&self, records: &Records, missing: Vec<Missing>) -> Summary {
        let (stored_bytes, damaged_files) = (records.stored_bytes(), records.damaged_files());
        Summary { stored_bytes, damaged_files, ..self.manifest.summary(missing) }
    }
}
