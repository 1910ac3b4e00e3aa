//! Revokes names, and notes each change to a name in the cluster's folder, for a later restore.

use std::path::Path;

use kiln_backup::NameChanges;
use kiln_client::{Client, Error};
use kiln_net::Principal;
use kiln_protocol::backup::Enrolment;

use crate::output::note;

/// As [`Client::revoke`], for a client of the folder `dir`.
pub async fn revoke(client: &Client, dir: &Path, subject: Principal) -> Result<(), Error> {
    let generation = client.revoke(subject.clone()).await?;
    remember(client, dir, Enrolment { subject, generation, role: None });
    Ok(())
}

/// The same, but it changes nothing and returns false if the cluster has never heard of them.
pub async fn revoke_if_known(
    client: &Client,
    dir: &Path,
    subject: Principal,
) -> Result<bool, Error> {
    let Some(generation) = client.revoke_if_known(subject.clone()).await? else { return Ok(false) };
    remember(client, dir, Enrolment { subject, generation, role: None });
    Ok(true)
}

/// The cluster has made the change, so a folder that cannot be written fails nothing.
pub fn remember(client: &Client, dir: &Path, name: Enrolment) {
    if let Err(error) = NameChanges::of(dir).add(client.credential().cluster_id(), name) {
        let error = anyhow::Error::from(error);
        note(format!("warning: {error:#}; take a backup, or a restore would undo this change"));
    }
}
