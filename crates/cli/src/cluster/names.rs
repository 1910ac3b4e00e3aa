//! Enrols and revokes names, and notes each change in the cluster's folder, in case shard 0 loses it.

use std::{path::Path, time::Duration};

use kiln_backup::NameChanges;
use kiln_client::{Client, Error};
use kiln_net::{Identity, Principal, Role};
use kiln_protocol::backup::Enrolment;

use tokio::time::{Instant, sleep};

use crate::output::note;

/// A generation that is further ahead was made by a wrong clock, which is not waited for.
const CLOCK_CATCHES_UP_WITHIN: Duration = Duration::from_secs(5);

/// As [`Client::enrol`], for a client of the folder `dir`.
pub async fn enrol(client: &Client, dir: &Path, name: &str, role: Role) -> Result<Identity, Error> {
    let identity = client.enrol(name, role).await?;
    note_enrolment(client, dir, &identity, role).await;
    Ok(identity)
}

/// Notes that the holder of `identity`, which may be a token's, has been enrolled in `role`.
///
/// A revocation reaches at least to the clock, so this first waits until that is past the credential's
/// generation. Then it can be revoked whatever the registry loses.
pub async fn note_enrolment(client: &Client, dir: &Path, identity: &Identity, role: Role) {
    let (subject, generation) = (Principal::from(&identity.holder), identity.generation);
    remember(client, dir, Enrolment { subject, generation, role: Some(role) });
    let deadline = Instant::now() + CLOCK_CATCHES_UP_WITHIN;
    while kiln_net::fresh_generation() <= generation && Instant::now() < deadline {
        sleep(Duration::from_millis(50)).await;
    }
}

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
fn remember(client: &Client, dir: &Path, name: Enrolment) {
    if let Err(error) = NameChanges::of(dir).add(client.credential().cluster_id(), [name]) {
        let error = anyhow::Error::from(error);
        note(format!("warning: {error:#}; take a backup, or a restore would undo this change"));
    }
}
