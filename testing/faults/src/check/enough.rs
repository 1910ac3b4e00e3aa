//! A run with too little work or too few faults proves nothing, and fails.

use std::collections::BTreeSet;

use super::{Promise::Enough, Verdict};
use crate::history::History;

/// What a run under the mixed load must have done.
pub struct Least {
    pub duration_s: f64,
    pub faults: usize,
    pub kinds_of_fault: usize,
}

pub fn enough(history: &History, least: &Least, verdict: &mut Verdict) {
    let per_minute = |count: f64| (count * least.duration_s / 60.0).ceil() as usize;
    verdict.require("jobs that succeeded", per_minute(20.0));
    verdict.require("accepted attempts", per_minute(100.0));
    verdict.require("published names", per_minute(300.0));
    verdict.require("repeated joins", per_minute(100.0));
    verdict.require("reads", per_minute(200.0));
    verdict.require("cancels by clients", per_minute(3.0));
    verdict.require("cancels by guests", per_minute(5.0));
    verdict.require("results reused from another job", per_minute(5.0));
    verdict.require("uploads", per_minute(3.0));
    verdict.require("accepted failures", 1);
    verdict.require("logs", 1);
    verdict.require("speculative attempts", 1);
    verdict.require("jobs that flooded the farm", 1);
    if history.faults.iter().any(|(_, fault)| fault.kind.kills()) {
        verdict.require("reads while a node was dead", 1);
    }
    let mut kinds = BTreeSet::new();
    for (_, fault) in history.faults.iter().filter(|(_, fault)| fault.bit) {
        verdict.saw("faults");
        if kinds.insert(fault.kind) {
            verdict.saw("kinds of fault");
        }
    }
    history.attempts.iter().filter(|it| it.number > 1).for_each(|_| verdict.saw("later attempts"));
    verdict.require("faults", least.faults);
    verdict.require("kinds of fault", least.kinds_of_fault);
    verdict.require("later attempts", least.faults.min(1));
    if history.settled_s.is_none() {
        verdict.broken(Enough, "the cluster never settled after its faults".into());
    }
}
