//! Names an object of a job's, when a user asks for it by a handle that they were shown.

use std::sync::Arc;

use kiln_ledger::Job;
use kiln_net::Peer;
use kiln_protocol::{
    audit::AuditAction,
    watch::{NameInJob, Naming},
};
use kiln_types::{Handle, Home, Object};

use crate::{
    archive::JobDetail,
    audit,
    leader::Inbox,
    service::lookup::{LookupReply, audited, find},
};

/// One call looks at about this many objects, which keeps the leader's pause to a millisecond or two.
const OBJECT_STEPS: usize = 20_000;

pub(super) async fn name(inbox: Inbox, peer: Arc<Peer>, call: NameInJob) -> LookupReply<Naming> {
    let (asker, NameInJob { job: id, handle, from }) = (peer.clone(), call);
    inbox.confirm().await?;
    let found = find(&inbox, peer.clone(), id, JobDetail::AllTasks, move |job, _| {
        let found = search(job, handle, from as usize);
        let event = || audit::on_others(&asker, AuditAction::ReadJobs, &job.user, id);
        let event = found.is_ok().then(event).flatten();
        Some((found, event))
    });
    let object = match audited(&inbox, found.await?).await? {
        Ok(Ok(object)) => object,
        Ok(Err(naming)) => return Ok(Ok(naming)),
        Err(error) => return Ok(Err(error)),
    };
    let services = inbox.ask(|leader, _| leader.services()).await?;
    Ok(Ok(match services.name(&peer.name, object.clone()).await? {
        true => Naming::Named,
        false if matches!(object.home, Home::Inline(_)) => Naming::Inline(object),
        false => Naming::Absent,
    }))
}

fn search(job: &Job, handle: Handle, from: usize) -> Result<Object, Naming> {
    let mut steps = 0;
    for index in job.position_from(from)..job.tasks.len() {
        if steps >= OBJECT_STEPS {
            return Err(Naming::Next(job.index_at(index) as u32));
        }
        let mut objects = job.tasks[index].objects().inspect(|_| steps += 1);
        if let Some(object) = objects.find(|object| object.handle == handle) {
            return Ok(object.clone());
        }
    }
    Err(Naming::Absent)
}
