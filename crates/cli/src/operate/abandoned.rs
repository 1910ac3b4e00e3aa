//! `kiln storage --abandoned`: the pins and jobs that need a pack with no holder left.

use anyhow::Result;
use kiln_client::{Client, Error};
use kiln_types::{Home, JobId, Object};
use serde_json::json;

use crate::{
    Context,
    output::{note, printable, table},
};

pub async fn list(context: &Context) -> Result<()> {
    let client = context.connect().await?;
    let abandoned = client.store().abandoned_packs().await.map_err(Error::from)?;
    let harmed = async |objects: Vec<Object>| {
        let mut handles = Vec::new();
        for object in objects {
            if client.store().is_harmed(&object, &abandoned).await? {
                handles.push(object.handle.to_string());
            }
        }
        Ok::<_, Error>(handles)
    };
    let (mut pins, mut jobs, mut rows) = (Vec::new(), Vec::new(), Vec::new());
    let mut is_incomplete = false;
    if !abandoned.is_empty() {
        for pin in client.store().pins().await.map_err(Error::from)? {
            // Another copy of the object may be whole, but the pin does not keep that one.
            let home = pin
                .packs
                .first()
                .map_or(Home::Unknown, |&pack| Home::Pack { pack, holders: Vec::new() });
            for handle in harmed(vec![Object { handle: pin.handle, home }]).await? {
                pins.push(json!({ "handle": handle, "by": pin.note.by, "label": pin.note.label }));
                rows.push([handle, pin.note.by.clone(), format!("pin {:?}", pin.note.label)]);
            }
        }
        let listed = kiln_watch::jobs(&client, None, |_, _| false).await?;
        is_incomplete = listed.may_lack_any_of(usize::MAX);
        for job in listed.jobs {
            let handles = harmed(objects_of(&client, job.id).await?).await?;
            let row = |it: &String| [it.clone(), job.user.clone(), format!("job {}", job.id)];
            rows.extend(handles.iter().map(row));
            if !handles.is_empty() {
                jobs.push(
                    json!({ "job": job.id.to_string(), "user": job.user, "handles": handles }),
                );
            }
        }
    }
    if is_incomplete {
        note("some finished jobs' records are lost too; the leaders' logs name those jobs");
    }
    let json = json!({ "pins": pins, "jobs": jobs, "incomplete": is_incomplete });
    context.print(json, printable(&table(["HANDLE", "USER", "NEEDED BY"], rows.into_iter())))
}

/// A job that has expired since it was listed needs nothing.
async fn objects_of(client: &Client, job: JobId) -> Result<Vec<Object>, Error> {
    match client.objects_of(job).await {
        Err(Error::Gone(_)) => Ok(Vec::new()),
        objects => objects,
    }
}
