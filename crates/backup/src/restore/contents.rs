//! Finds which of a backup's pins and jobs can be restored, and how much of each job.

use std::collections::BTreeSet;

use kiln_types::{Handle, JobKey};

use crate::{
    Missing,
    manifest::{Manifest, SavedJob, SavedPin},
    record::Page,
    records::Records,
};

const WAS_LOST: &str = "the cluster had lost part of it when the backup was taken";
const DAMAGED: &str = "part of it is missing from the backup, or damaged";
/// A reason names no more objects than this.
const NAMED_OBJECTS: usize = 3;

pub(super) struct Contents<'a> {
    pub pins: Vec<&'a SavedPin>,
    pub jobs: Vec<JobContents<'a>>,
    /// The pins and jobs of which nothing can be restored.
    pub missing: Vec<Missing>,
}

/// A job whose record is sound.
pub(super) struct JobContents<'a> {
    pub saved: &'a SavedJob,
    pub key: Option<JobKey>,
    pub section_bytes: usize,
    pub outputs: BTreeSet<Handle>,
    pub logs: BTreeSet<Handle>,
    /// Those outputs and logs that the backup does not have whole.
    pub lacking: BTreeSet<Handle>,
}

impl<'a> Contents<'a> {
    pub fn of(Manifest { pins, jobs, .. }: &'a Manifest, records: &mut Records) -> Self {
        let (pins, broken): (Vec<_>, _) =
            pins.iter().partition(|it| records.is_whole(it.handle.hash));
        let mut missing = Vec::from_iter(broken.iter().map(|it| it.missing(cause(it.is_lost))));
        let mut read =
            |job| JobContents::of(job, records).map_err(|it| missing.push(job.missing(&it)));
        let jobs = jobs.iter().filter_map(|job| read(job).ok()).collect();
        Self { pins, jobs, missing }
    }

    /// What a restore into an empty cluster would name.
    pub fn into_missing(self) -> Vec<Missing> {
        self.missing
            .into_iter()
            .chain(self.jobs.iter().filter_map(|it| it.without(&it.lacking)))
            .collect()
    }
}

fn cause(is_lost: bool) -> &'static str {
    if is_lost { WAS_LOST } else { DAMAGED }
}

impl<'a> JobContents<'a> {
    fn of(saved: &'a SavedJob, records: &mut Records) -> Result<Self, String> {
        let pages = records.pages_of(saved).ok_or(cause(saved.record.is_none()))?;
        let (mut outputs, mut logs, mut sections) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for Page { section, outputs: its_outputs, logs: its_logs } in pages {
            outputs.extend(its_outputs);
            logs.extend(its_logs);
            sections.push(section);
        }
        let section_bytes = sections.iter().map(|it| it.len()).sum();
        let key = kiln_shard::check_record(saved.job, sections).map_err(|it| it.to_string())?;
        let lacking =
            outputs.union(&logs).filter(|it| !records.is_whole(it.hash)).copied().collect();
        Ok(Self { saved, key, section_bytes, outputs, logs, lacking })
    }

    /// The outputs and logs that the backup has.
    pub fn objects(&self) -> impl Iterator<Item = Handle> {
        self.outputs.union(&self.logs).filter(|it| !self.lacking.contains(it)).copied()
    }

    /// Names the job as lacking these objects, if there are any.
    pub fn without(&self, absent: &BTreeSet<Handle>) -> Option<Missing> {
        let describe = |it: &Handle| match self.outputs.contains(it) {
            true => format!("the output {it}"),
            false => format!("the log {it}"),
        };
        let (outputs, logs): (Vec<_>, Vec<_>) =
            absent.iter().partition(|it| self.outputs.contains(it));
        let mut named =
            Vec::from_iter(outputs.into_iter().chain(logs).take(NAMED_OBJECTS).map(describe));
        named.extend(
            (absent.len() > NAMED_OBJECTS)
                .then(|| format!("{} more", absent.len() - NAMED_OBJECTS)),
        );
        let why = match absent.is_subset(&self.lacking) {
            true => cause(self.saved.is_lost),
            false => "part of it could not be read back from the cluster",
        };
        let reason = format!("{why}; it is whole but for {}", named.join(", "));
        (!absent.is_empty()).then(|| Missing {
            objects: absent.iter().map(Handle::to_string).collect(),
            ..self.saved.missing(&reason)
        })
    }
}
