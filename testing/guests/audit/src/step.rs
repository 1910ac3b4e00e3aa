//! A tree of tasks that write, publish, cancel and join, and report all that they saw.

use std::{hint::black_box, time::Duration};

use kiln::{Blob, Call, ErrorKind, Result, Task, Tree};
use kiln_audit_plan::{
    Complaint, Content, Known, Output, Plan, Signs, child_name, file_name, mix, own_name,
};

use crate::{nonce, reads_true, salted, work};

pub(crate) type Report = kiln_audit_plan::Report<Blob, Tree>;

const CACHED_BYTES: u64 = 20_000;
const CACHED_MS: u64 = 300;
const PAGE_WORDS: usize = 512;
/// Three vectors of this many pages take 3,990 MiB. No one vector may reach 2 GiB.
const BALLAST_PAGES: usize = 1_330 * 256;

#[kiln::task(caps(spawn, read, write, publish, clock), grants(join), memory = "64 MiB")]
async fn step(path: String, plan: Plan, input: Known<Blob>) -> Result<Report> {
    follow(path, plan, input).await
}

/// A step that first fills nearly all the memory that a guest can have, and checks it at the end.
#[kiln::task(caps(spawn, read, write, publish, clock), grants(join), memory = "4 GiB")]
async fn large_step(path: String, plan: Plan, input: Known<Blob>) -> Result<Report> {
    let word = |part: usize, page: usize| mix(part as u64, page as u64);
    let mut ballast = [(); 3].map(|()| Vec::<[u64; PAGE_WORDS]>::with_capacity(BALLAST_PAGES));
    for (part, pages) in ballast.iter_mut().enumerate() {
        pages.extend((0..BALLAST_PAGES).map(|page| [word(part, page); PAGE_WORDS]));
    }
    let mut report = follow(path, plan, input).await?;
    for (part, pages) in black_box(&ballast).iter().enumerate() {
        if pages.iter().enumerate().any(|(at, page)| page[at % PAGE_WORDS] != word(part, at)) {
            report.complaints.push(Complaint::WrongBytes("its own memory".into()));
        }
    }
    Ok(report)
}

/// Reads every byte of its input.
#[kiln::task(caps(read, write, publish, clock), memory = "64 MiB")]
async fn read_whole(path: String, input: Known<Blob>) -> Result<Report> {
    let mut report = write(&path, Content { seed: nonce(&path), len_bytes: 16 }, Signs::Names)?;
    if input.blob.bytes().await? != input.content.bytes() {
        report.complaints.push(Complaint::WrongBytes(format!("the input of {path}")));
    }
    Ok(report)
}

async fn follow(path: String, plan: Plan, input: Known<Blob>) -> Result<Report> {
    let nonce = nonce(&path);
    let is_leaf = plan.depth == 0;
    let signs = if is_leaf && plan.quiet_leaves { Signs::Mark } else { Signs::All };
    // From here on a leaf spawns nothing, so it can finish as a zombie. A parent spawns as one.
    let publishing_mark = || mark(nonce, path.clone());
    let is_last_mark = is_leaf && signs == Signs::All;
    if is_last_mark { publishing_mark() } else { quiet_mark(nonce, path.clone()) }.await?;
    let mut report = write(&path, Content { seed: nonce, len_bytes: plan.output_bytes }, signs)?;

    let children = Children::spawn(&path, &plan, &input)?;
    let ms = if is_leaf { plan.leaf_ms } else { plan.parent_ms };
    if !(reads_true(&input, nonce).await? && work(plan.work, ms, &input).await?) {
        report.complaints.push(Complaint::WrongBytes(format!("the input of {path}")));
    }
    if !is_leaf {
        let late = kiln::spawn(publishing_mark());
        children.join(nonce, &mut report).await?;
        late.await?;
        let files = report.outputs.iter().map(|it| (file_name(&it.path), it.made.blob));
        report.bundle = Some(Tree::from_paths(files)?);
    }
    Ok(report)
}

/// A child that only one try spawns.
#[kiln::task(caps(write, publish), memory = "16 MiB")]
pub(crate) async fn mark(nonce: u64, path: String) -> Result<()> {
    kiln::publish(&child_name(&path, nonce), &Blob::from_bytes(&nonce.to_le_bytes())?)
}

/// Like `mark`, and publishes nothing.
#[kiln::task(memory = "16 MiB")]
pub(crate) async fn quiet_mark(_nonce: u64, _path: String) {}

#[kiln::task(caps(spawn, write, clock), cache, memory = "16 MiB")]
async fn cached(path: String) -> Result<Report> {
    let nonce = nonce(&path);
    quiet_mark(nonce, path.clone()).await?;
    kiln::time::sleep(Duration::from_millis(CACHED_MS));
    write(&path, Content { seed: nonce, len_bytes: CACHED_BYTES }, Signs::Mark)
}

/// One attempt in six ends at about the time that its speculative attempt does.
#[kiln::task(caps(write, publish, clock), memory = "16 MiB")]
async fn straggler(path: String) -> Result<Report> {
    let nonce = nonce(&path);
    let report = write(&path, Content { seed: nonce, len_bytes: 5_000 }, Signs::Names)?;
    let ms = if nonce.is_multiple_of(6) { 1_000 + nonce % 997 / 2 } else { 20 };
    kiln::time::sleep(Duration::from_millis(ms));
    Ok(report)
}

/// Joins a sibling, and gives the nonce that it saw.
#[kiln::task(caps(join), memory = "16 MiB")]
async fn witness(sibling: Task<Report>) -> Result<u64> {
    Ok(sibling.await?.outputs[0].made.content.seed)
}

pub(crate) fn write(path: &str, content: Content, signs: Signs) -> Result<Report> {
    let made = Known { blob: Blob::from_bytes(&content.bytes())?, content };
    if signs != Signs::Mark {
        kiln::publish(&file_name(path), &made.blob)?;
        kiln::publish(&own_name(path, content.seed), &made.blob)?;
    }
    let outputs = vec![Output { path: path.into(), made, signs }];
    Ok(Report { outputs, bundle: None, failures: Vec::new(), complaints: Vec::new() })
}

/// The same in every attempt, so that a restart still finds its child.
fn write_gift(gift: Content, path: &str) -> Result<Known<Blob>> {
    let content = Content { seed: salted(gift.seed, path), ..gift };
    Ok(Known { blob: Blob::from_bytes(&content.bytes())?, content })
}

type Child = (String, Task<Report>);

/// The children whose specs are the same in every attempt, so that a restart reattaches to them.
#[derive(Default)]
struct Children {
    wanted: Vec<Child>,
    rivals: Vec<Child>,
    witness: Option<(Child, Task<u64>)>,
}

impl Children {
    fn spawn(path: &str, plan: &Plan, input: &Known<Blob>) -> Result<Self> {
        let Some(depth) = plan.depth.checked_sub(1) else { return Ok(Self::default()) };
        let spawn = |path: String, call: Call<Report>| match &plan.label {
            Some(label) => (path, kiln::spawn(call.label(label))),
            None => (path, kiln::spawn(call)),
        };
        let child = |name: String| {
            let (path, below) = (format!("{path}/{name}"), Plan { depth, ..plan.clone() });
            let input = plan.gift.map_or(Ok(input.clone()), |gift| write_gift(gift, &path))?;
            Ok(spawn(path.clone(), step(path, Plan { cached: Vec::new(), ..below }, input)))
        };
        let wanted = (0..plan.width).map(|index| child(index.to_string()));
        let mut wanted: Vec<_> = wanted.collect::<Result<_>>()?;
        let slow = (0..plan.stragglers).map(|index| format!("{path}/slow-{index}"));
        wanted.extend(slow.map(|path| spawn(path.clone(), straggler(path))));
        let watched = wanted.first().filter(|_| plan.witness).cloned();
        let keys = plan.cached.iter().map(|key| format!("cached/{key}"));
        wanted.extend(keys.map(|path| spawn(path.clone(), cached(path))));
        let rivals = ["left", "right"].into_iter().filter(|_| plan.rivals);
        Ok(Self {
            wanted,
            rivals: rivals.map(|name| child(name.into())).collect::<Result<_>>()?,
            witness: watched.map(|child| (child.clone(), kiln::spawn(witness(child.1)))),
        })
    }

    async fn join(mut self, nonce: u64, report: &mut Report) -> Result<()> {
        if !self.rivals.is_empty() {
            let (path, loser) = self.rivals.swap_remove((nonce % 2) as usize);
            loser.cancel();
            // It may have finished first, and then what it published stands.
            take(&path, loser, nonce, report).await?;
        }
        for (path, child) in self.wanted.into_iter().chain(self.rivals) {
            if !take(&path, child, nonce, report).await? {
                report.complaints.push(Complaint::WantedChildCancelled(path));
            }
        }
        if let Some(((path, sibling), witness)) = self.witness
            && witness.await? != sibling.await?.outputs[0].made.content.seed
        {
            report.complaints.push(Complaint::JoinsDiffer(path));
        }
        Ok(())
    }
}

/// Adds a child's report to its parent's, or says that the child was cancelled.
async fn take(path: &str, child: Task<Report>, nonce: u64, report: &mut Report) -> Result<bool> {
    let theirs = match child.await {
        Err(error) if error.kind() == ErrorKind::Cancelled => return Ok(false),
        result => result?,
    };
    let Output { path: claimed, made, .. } = &theirs.outputs[0];
    if claimed != path {
        report.complaints.push(Complaint::WrongReuse(path.into()));
    }
    let bundled = match &theirs.bundle {
        Some(bundle) => bundle.file(&file_name(path)).await?,
        None => made.blob,
    };
    if bundled != made.blob || !reads_true(made, nonce).await? {
        report.complaints.push(Complaint::WrongBytes(path.into()));
    }
    report.outputs.extend(theirs.outputs);
    report.complaints.extend(theirs.complaints);
    Ok(true)
}
