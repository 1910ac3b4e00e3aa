//! Jobs made up for tests.

use std::time::Duration;

use kiln_protocol::watch::*;
use kiln_types::*;

use crate::Tasks;

const JOB: JobId = JobId([1; 16]);

pub(crate) fn ms(count: u64) -> Span {
    Duration::from_millis(count).into()
}

/// A task that computed for the whole of its one attempt.
pub(crate) fn task(index: u32, parent: Option<u32>, times_ms: [u64; 3]) -> TaskView {
    let [spawned, began, ended] = times_ms.map(ms);
    let mut phases = Phases::default();
    phases[Phase::Computing] = ended - began;
    let node = NodeId::from_name("n1");
    let fate = Fate::Accepted;
    let attempts = vec![AttemptRecord { number: 1, node, began, ended, fate, phases, log: None }];
    TaskView {
        id: JOB.root().child(SpecHash([0; 32]), index),
        index,
        parent,
        given: Vec::new(),
        call: CallView { entrypoint: "step".into(), args: vec![0x90].into(), objects: Vec::new() },
        may_log: false,
        is_command: false,
        streams: None,
        is_for_client: false,
        is_standing_by: false,
        error: None,
        long_error: None,
        history: TaskHistory {
            status: TaskStatus::Succeeded,
            spawned,
            ended,
            attempts,
            ..TaskHistory::default()
        },
    }
}

pub(crate) fn job(views: Vec<TaskView>) -> Tasks {
    let job = JobView {
        id: JOB,
        call: views[0].call.clone(),
        status: views[0].history.status,
        elapsed: views[0].history.ended,
        user: String::new(),
        options: Default::default(),
        pin: None,
        submitted_unix_us: 0,
        counts: Default::default(),
        running: 0,
        waiting: 0,
        failed: 0,
        cancelled: 0,
        version: 0,
    };
    let views = views.into_iter().map(|task| (task.index, task)).collect();
    Tasks { job, views, nodes: Default::default(), select: Select::All, version: 0, is_final: true }
}
