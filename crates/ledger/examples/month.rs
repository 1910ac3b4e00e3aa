//! Shows what three weeks of the studio's finished jobs take of one replica's memory.
//!
//!     cargo run --release -p kiln-ledger --example month -- SHARDS
//!
//! The studio's 300,000 tasks an hour are taken to come as 60,000 small jobs, of 2,400 users by Zipf's law.
//! Each has a key, as all of the client's do. The ledger is real, and is given the commands that a leader would
//! give it. No segment is written, and the jobs have no inner tasks, since those leave nothing in the ledger.
//!
//! Then it fills a real catalog as if every task stored one result, and copies that as the collector does.
#![allow(clippy::unwrap_used, clippy::print_stdout)]

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use kiln_catalog::{Answer, Catalog, Command, PackFacts, PackReport, Query};
use kiln_ledger::{
    Archival, ArchiveBatch, Ledger, LedgerCommand, SegmentBlob, SegmentBlock, Submission,
};
use kiln_types::*;

const JOBS_PER_MINUTE: u32 = 1_000;
const INNER_TASKS_PER_JOB: u32 = 4;
const USERS: f64 = 2_400.0;
const MINUTE: Duration = Duration::from_secs(60);
const DAY_MINUTES: u32 = 24 * 60;

#[derive(Default)]
struct Shard {
    ledger: Ledger,
    longest_command: Duration,
}

fn node() -> NodeRef {
    let address = ([127, 0, 0, 1], 1).into();
    NodeRef { id: NodeId::from_name("node"), incarnation: Incarnation(0), address }
}

fn object() -> Object {
    let home = Home::Pack { pack: PackId(rand::random()), holders: vec![node(); 3] };
    Object { handle: Handle { kind: ObjectKind::Blob, len_bytes: 1, hash: rand::random() }, home }
}

fn resident_mb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() * 1024 / 1_000_000
}

/// A pack of one small result, with three copies. Only a job's own result has a name.
fn result_pack(is_named: bool) -> PackReport {
    let facts = PackFacts {
        id: PackId(rand::random()),
        digest: rand::random(),
        copies: 3,
        size_bytes: 20_000,
        writer: Some("user-1000".into()),
        task: None,
        is_upload: false,
        refs: Vec::new(),
        hooks: vec![rand::random()],
        dropped: RecordSet::default(),
    };
    let holder = |number| NodeRef { incarnation: Incarnation(number), ..node() };
    let names = Vec::from_iter(is_named.then(|| object().handle));
    PackReport { facts, holders: (0..3).map(holder).collect(), names, held: None }
}

/// Jobs' results are kept for seven days, and those of inner tasks for one.
fn report_catalog(jobs_per_day: u32) {
    let (mut catalog, before_mb) = (Catalog::default(), resident_mb());
    for (count, is_named) in [(7 * jobs_per_day, true), (INNER_TASKS_PER_JOB * jobs_per_day, false)]
    {
        (0..count).for_each(|_| _ = catalog.apply(Command::Add(vec![result_pack(is_named)])));
    }
    let filled_mb = resident_mb();
    println!("catalog: {} packs, {} MB", catalog.pack_count(), filled_mb - before_mb);

    let (mut copy, mut after) = (HashMap::new(), None);
    while let Answer::Scanned { packs, .. } = catalog.query(Query::Scan { after })
        && let Some(last) = packs.last()
    {
        after = Some(last.location.pack);
        copy.extend(packs.into_iter().map(|it| (it.location.pack, it)));
    }
    println!("the collector's copy of it: {} MB", resident_mb() - filled_mb);
}

impl Shard {
    fn apply(&mut self, command: LedgerCommand) {
        let began = Instant::now();
        self.ledger.apply(command, &mut Vec::new());
        self.longest_command = self.longest_command.max(began.elapsed());
        self.ledger.take_released_jobs();
    }

    fn run_job(&mut self, spec: Arc<Spec>) {
        let user = format!("user-{}", USERS.powf(rand::random()) as u32);
        let job = JobId(rand::random());
        let key = Some(JobKey::new(&user, &job.to_string()));
        let (user, stand_ins) = (user.into(), Vec::new());
        self.apply(LedgerCommand::Submit(Submission {
            job,
            key,
            user,
            spec,
            reuse: true,
            default_quota_bytes: 0,
            stand_ins,
            secret: Default::default(),
            options: Default::default(),
        }));
        self.apply(LedgerCommand::Cancel { task: job.root() });
    }

    fn archive(&mut self, now: Duration) {
        self.apply(LedgerCommand::Expire { now, keep: MINUTE * DAY_MINUTES * 7 });
        for owner in self.ledger.busy_users().into_iter().map(Some).chain([None]) {
            let ArchiveBatch { owner, jobs } = self.ledger.next_batch(owner, u64::MAX);
            let jobs = jobs.into_iter().map(|(id, _)| id).collect();
            let blocks =
                [false, true].map(|is_spare| SegmentBlock { range: 0..1, item_count: 1, is_spare });
            let file = SegmentBlob {
                object: object(),
                index: 0..1,
                blocks: blocks.into(),
                needed: Default::default(),
                spare: Default::default(),
                lists_version: 0,
            };
            let archival = Archival { jobs, owner, file, receipts: Vec::new(), now };
            self.apply(LedgerCommand::Archive(Box::new(archival)));
        }
    }

    fn report(&mut self, day: u32) {
        let resident = resident_mb();
        let (archive, began) = (self.ledger.archive(), Instant::now());
        let snapshot_bytes = postcard::experimental::serialized_size(&self.ledger).unwrap();
        println!(
            "day {day}: {} rows, {} segments, {resident} MB resident, snapshot {} MB in {:.0?}, longest command {:.1?}",
            archive.ids_from(JobId([0; 16])).count(),
            archive.segments(0..u32::MAX).count(),
            snapshot_bytes / 1_000_000,
            began.elapsed(),
            std::mem::take(&mut self.longest_command),
        );
    }
}

fn main() {
    let shard_count: u32 = std::env::args().nth(1).map_or(4, |it| it.parse().unwrap());
    let mut shard = Shard::default();
    let (slots, memory_bytes, disk_bytes) = (1, u64::MAX, 0);
    let info = NodeInfo {
        node: node(),
        name: String::new(),
        machine: String::new(),
        rack: None,
        is_transient: false,
        slots,
        memory_bytes,
        disk_bytes,
        labels: Default::default(),
    };
    shard.apply(LedgerCommand::Join(info));
    let spec = Entrypoint {
        name: String::new(),
        params: Vec::new(),
        caps: Default::default(),
        grants: Default::default(),
        options: Default::default(),
    }
    .spec(object(), Payload::default());
    let spec = Arc::new(spec);
    for minute in 1..=21 * DAY_MINUTES {
        (0..JOBS_PER_MINUTE / shard_count).for_each(|_| shard.run_job(spec.clone()));
        shard.archive(MINUTE * minute);
        if minute % (7 * DAY_MINUTES) == 0 {
            shard.report(minute / DAY_MINUTES);
        }
    }
    report_catalog(DAY_MINUTES * JOBS_PER_MINUTE / shard_count);
}
