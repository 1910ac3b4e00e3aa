//! Lists a job's objects, and names one when a user asks for it by a handle that they were shown.

use std::sync::Arc;

use kiln_ledger::Job;
use kiln_net::Peer;
use kiln_protocol::{
    NotLeader,
    audit::AuditAction,
    outcomes::{JobObjects, JobObjectsPage},
    watch::{NameInJob, NameObject, Naming},
};
use kiln_types::{Handle, Home, Object};

use crate::{
    access::Asker,
    archive::JobDetail,
    audit,
    leader::Inbox,
    service::lookup::{LookupReply, audited, find},
};

/// One call looks at about this many objects, which keeps the leader's pause to a millisecond or two.
const OBJECT_STEPS: usize = 20_000;
/// The same for a listing, which copies each object and its holders.
const LISTED_STEPS: usize = 2_000;

pub(super) async fn objects(
    inbox: Inbox,
    peer: Arc<Peer>,
    JobObjects { job: id, from }: JobObjects,
) -> LookupReply<JobObjectsPage> {
    let asker = peer.clone();
    inbox.confirm().await?;
    let found = find(&inbox, Asker::reader(peer), id, JobDetail::AllTasks, move |job, _| {
        let event = || audit::on_others(&asker, AuditAction::ReadJobs, &job.user, id);
        Some((list(job, from), (from == (0, 0)).then(event).flatten()))
    });
    audited(&inbox, found.await?).await
}

fn list(job: &Job, (first, listed): (u32, u32)) -> JobObjectsPage {
    let (mut page, mut steps) = (JobObjectsPage::default(), 0);
    for index in first as usize..job.tasks.len() {
        let outputs = (index == 0).then(|| job.published.values()).into_iter().flatten();
        let skipped = if index == first as usize { listed as usize } else { 0 };
        for (place, object) in job.tasks[index].objects().chain(outputs).enumerate().skip(skipped) {
            if steps == LISTED_STEPS {
                return JobObjectsPage { next: Some((index as u32, place as u32)), ..page };
            }
            steps += 1;
            page.objects.extend((!matches!(object.home, Home::Inline(_))).then(|| object.clone()));
        }
    }
    page
}

pub(super) async fn name(inbox: Inbox, peer: Arc<Peer>, call: NameInJob) -> LookupReply<Naming> {
    let (asker, NameInJob { job: id, handle, from }) = (peer.clone(), call);
    inbox.confirm().await?;
    let found =
        find(&inbox, Asker::reader(peer.clone()), id, JobDetail::AllTasks, move |job, _| {
            let found = search(job, handle, from as usize).map(|it| (job.has_started_afresh(), it));
            let event = || audit::on_others(&asker, AuditAction::ReadJobs, &job.user, id);
            let event = found.is_ok().then(event).flatten();
            Some((found, event))
        });
    let (has_lost_data, object) = match audited(&inbox, found.await?).await? {
        Ok(Ok(found)) => found,
        Ok(Err(naming)) => return Ok(Ok(naming)),
        Err(error) => return Ok(Err(error)),
    };
    let services = inbox.ask(|leader, _| leader.services()).await?;
    Ok(Ok(match services.name(&peer.name, object.clone()).await? {
        true => Naming::Named,
        false if matches!(object.home, Home::Inline(_)) => Naming::Inline(object),
        false if has_lost_data || services.blobs().is_lost(&peer.name, object.clone()).await => {
            Naming::Lost
        }
        false => Naming::Absent,
    }))
}

pub(super) async fn name_object(
    inbox: Inbox,
    peer: Arc<Peer>,
    NameObject { object, .. }: NameObject,
) -> Result<bool, NotLeader> {
    let services = inbox.ask(|leader, _| leader.services()).await?;
    Ok(matches!(object.home, Home::Pack { .. }) && services.name(&peer.name, object).await?)
}

fn search(job: &Job, handle: Handle, from: usize) -> Result<Object, Naming> {
    let mut steps = 0;
    for index in from..job.tasks.len() {
        if steps >= OBJECT_STEPS {
            return Err(Naming::Next(index as u32));
        }
        let mut objects = job.tasks[index].objects().inspect(|_| steps += 1);
        if let Some(object) = objects.find(|object| object.handle == handle) {
            return Ok(object.clone());
        }
    }
    Err(Naming::Absent)
}
