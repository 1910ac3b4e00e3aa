//! The mixed load: what each of several users does, over and over.

use std::{sync::Arc, time::Duration};

use kiln_audit_plan::{Content, Known, LARGE_BYTES, Plan, Swarm, Work};
use kiln_client::{Blob, JobRequest};
use kiln_types::TaskId;
use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::Caller;
use crate::record::{Event, now_s};

/// Around the limit for riding in the log, within one chunk, and over several.
const OUTPUT_BYTES: [u64; 6] = [16, 900, 4_096, 4_097, 12_000, 90_000];
/// The cached tasks that users want change this often, so that some are shared while in flight.
const CACHE_TURN_S: f64 = 1.5;
const RECENT_JOBS: usize = 12;
const FLOOD_GAP: Duration = Duration::from_secs(15);
/// A result can name only so many outputs.
const MAX_FLOOD: u32 = 300;
/// A node soon has the chunks of a blob that it reads often, and then needs no range proofs of it.
const LARGE_BLOB_TURN_S: f64 = 30.0;
/// Small enough to ride in the log, too large for that, and worth looking for.
const GIFT_BYTES: [u64; 3] = [900, 12_000, 270_000];
const DEEP_LEVELS: u32 = 8;
const BROWSE_GAP: Duration = Duration::from_millis(700);

#[derive(Clone, Copy)]
pub enum Habit {
    /// Short jobs of every sort.
    Everyday,
    /// Jobs that are long enough for every fault to interrupt some.
    Patient,
    /// Now and then wants every slot twice over, so that others must preempt it.
    Greedy { slots: u32 },
    /// Uploads a large blob now and then, and has many tasks read short pieces of it.
    Browser,
    /// Jobs whose tasks fail, are retried or refused; deep jobs, submitted twice; uploads that it
    /// keeps; parents that write their children's inputs.
    Unlucky,
    /// Joins and reads what others have joined, mostly the newest.
    Reader,
}

pub struct User {
    pub caller: Caller,
    pub name: String,
    pub rng: StdRng,
    pub largest_result_bytes: u64,
    pub stopping: watch::Receiver<bool>,
    pub joined: Arc<Mutex<Vec<TaskId>>>,
}

impl User {
    pub async fn live(mut self, habit: Habit) {
        for turn in 0.. {
            if *self.stopping.borrow() {
                break;
            }
            self.act(habit, turn).await;
        }
    }

    async fn act(&mut self, habit: Habit, turn: u64) {
        match habit {
            Habit::Everyday => match self.rng.random_range(0..10) {
                0 => self.cancel_swarm().await,
                1 => self.cancel_tree().await,
                2 => self.large_result().await,
                3 => self.upload().await,
                4 => {
                    let plan = Plan { depth: 1, stragglers: 12, witness: true, ..Plan::default() };
                    self.run(&plan, &self.caller.input.clone(), false).await;
                }
                _ => {
                    let (plan, input) = (self.tree(), self.caller.input.clone());
                    self.run(&plan, &input, false).await;
                }
            },
            Habit::Patient => self.long_job().await,
            Habit::Greedy { slots } => {
                let gift = Content { seed: rand::random(), len_bytes: GIFT_BYTES[1] };
                let plan = Plan {
                    gift: (turn % 2 == 1).then_some(gift),
                    depth: 1,
                    width: (2 * slots).min(MAX_FLOOD),
                    leaf_ms: 900,
                    ..Plan::default()
                };
                self.run(&plan, &self.caller.input.clone(), true).await;
                let _ = timeout(FLOOD_GAP, self.stopping.wait_for(|&stopping| stopping)).await;
            }
            Habit::Browser => self.browse().await,
            Habit::Unlucky => self.tempt_fate().await,
            Habit::Reader => self.reread().await,
        }
    }

    fn tree(&mut self) -> Plan {
        let (rng, turn) = (&mut self.rng, (now_s() / CACHE_TURN_S) as u64);
        let work = pick(rng, &[Work::Sleep, Work::Sleep, Work::Timer, Work::Read, Work::Spin]);
        let longest_ms = if work == Work::Spin { 30 } else { 1_200 };
        let depth = pick(rng, &[1, 1, 1, 2]);
        Plan {
            depth,
            width: rng.random_range(1..=4 / depth),
            work,
            leaf_ms: rng.random_range(0..longest_ms),
            parent_ms: rng.random_range(0..longest_ms),
            output_bytes: pick(rng, &OUTPUT_BYTES),
            rivals: rng.random_ratio(1, depth + 1),
            witness: rng.random(),
            cached: vec![turn, turn.saturating_sub(rng.random_range(1..20))],
            quiet_leaves: rng.random(),
            ..Plan::default()
        }
    }

    async fn long_job(&mut self) {
        let plan = Plan {
            depth: 1,
            width: 4,
            work: pick(&mut self.rng, &[Work::Sleep, Work::Timer]),
            leaf_ms: self.rng.random_range(3_000..7_000),
            parent_ms: self.rng.random_range(0..5_000),
            rivals: true,
            ..self.tree()
        };
        self.run(&plan, &self.caller.input.clone(), false).await;
    }

    async fn large_result(&mut self) {
        let plan = Plan {
            output_bytes: self.rng.random_range(200_000..self.largest_result_bytes.max(200_001)),
            quiet_leaves: self.rng.random(),
            ..Plan::default()
        };
        self.run(&plan, &self.caller.input.clone(), false).await;
    }

    /// Once the input is unpinned, only its job keeps it from being collected.
    async fn upload(&mut self) {
        let len_bytes = self.rng.random_range(1..1_000_000);
        let Some(input) = self.caller.put(Content { seed: rand::random(), len_bytes }).await else {
            return sleep(Duration::from_millis(200)).await;
        };
        self.caller.read_by_handle(&input).await;
        let plan = Plan { work: Work::Read, ..self.tree() };
        let job = self.caller.steps(&plan, &input);
        // Some uploads are never used, so that the collector has work.
        let top = match self.rng.random() {
            true => Some(self.submit(job, false).await),
            false => None,
        };
        let _ = self.caller.client.store().unpin(input.blob.handle()).await;
        if let Some(top) = top {
            self.join(top).await;
        }
    }

    async fn browse(&mut self) {
        let len_bytes = LARGE_BYTES + self.rng.random_range(0..1_000_000);
        let Some(input) = self.caller.put(Content { seed: rand::random(), len_bytes }).await else {
            return sleep(BROWSE_GAP).await;
        };
        self.caller.kept.lock().push(input.clone());
        let until_s = now_s() + LARGE_BLOB_TURN_S;
        while now_s() < until_s && !*self.stopping.borrow() {
            self.run(&Plan { depth: 1, width: 3, ..Plan::default() }, &input, false).await;
            let start = self.rng.random_range(0..len_bytes);
            self.caller.read(&input, start..len_bytes.min(start + 20_000)).await;
            sleep(BROWSE_GAP).await;
        }
    }

    /// Each in turn, so that even a short run has them all.
    async fn tempt_fate(&mut self) {
        let top = self.submit(self.caller.job("flaky", &("top",)), false).await;
        self.join(top).await;
        for entrypoint in ["doomed", "survivor"] {
            let turn = (now_s() / CACHE_TURN_S) as u64;
            let top = self.submit(self.caller.job(entrypoint, &("top", turn)), false).await;
            self.join(top).await;
        }
        self.keep_upload().await;
        self.deep_job_twice().await;
        self.give_inputs().await;
    }

    /// Uploads one blob, and reads one from any time before.
    async fn keep_upload(&mut self) {
        let content =
            Content { seed: rand::random(), len_bytes: pick(&mut self.rng, &OUTPUT_BYTES) };
        let upload = self.caller.put(content).await;
        let old = {
            let mut kept = self.caller.kept.lock();
            kept.extend(upload);
            kept.choose(&mut self.rng).cloned()
        };
        if let (Some(old), Ok(caller)) = (old, self.caller.afresh().await) {
            caller.read_by_handle(&old).await;
        }
    }

    /// Parents write their children's inputs. Some cancel a child while that is still being stored.
    async fn give_inputs(&mut self) {
        let gift = Content { seed: rand::random(), len_bytes: pick(&mut self.rng, &GIFT_BYTES) };
        let tree = self.tree();
        let parent_ms = pick(&mut self.rng, &[0, tree.parent_ms]);
        let plan = Plan { gift: Some(gift), rivals: true, parent_ms, ..tree };
        self.run(&plan, &self.caller.input.clone(), false).await;
    }

    /// The second submit must find the first one's job, and so its result.
    async fn deep_job_twice(&mut self) {
        let plan = Plan { depth: DEEP_LEVELS, width: 1, rivals: false, ..self.tree() };
        let job = self.caller.steps(&plan, &self.caller.input);
        let first = self.submit(job.clone(), false).await;
        self.join(first).await;
        let second = self.submit(job, false).await;
        self.join(second).await;
        if first != second {
            let why = format!("one key made two jobs, {first} and {second}");
            self.caller.recorder.note(now_s(), Event::GaveUp { why });
        }
    }

    async fn cancel_tree(&mut self) {
        let plan = self.tree();
        let job = self.caller.steps(&plan, &self.caller.input);
        self.cancel_soon(job).await;
    }

    async fn cancel_swarm(&mut self) {
        let job = self.caller.swarm(&Swarm {
            parents: 2,
            burst: 4,
            pause_ms: 40,
            leaf_ms: 50,
            endless: vec![Work::Sleep, Work::Timer, Work::Read],
            cancel_after_ms: Some(self.rng.random_range(300..1_500)),
        });
        self.cancel_soon(job).await;
    }

    async fn cancel_soon(&mut self, job: JobRequest) {
        let top = self.submit(job, false).await;
        sleep(Duration::from_millis(self.rng.random_range(0..2_000))).await;
        self.caller.cancel(top).await;
        self.join(top).await;
    }

    async fn run(&mut self, plan: &Plan, input: &Known<Blob>, floods: bool) {
        let top = self.submit(self.caller.steps(plan, input), floods).await;
        self.join(top).await;
    }

    async fn submit(&mut self, job: JobRequest, floods: bool) -> TaskId {
        let job = JobRequest { user: Some(self.name.clone()), ..job };
        self.caller.submit(&job, floods).await
    }

    async fn join(&mut self, top: TaskId) {
        let report = self.caller.join(top).await;
        self.joined.lock().push(top);
        if let Some(report) = report {
            let made = &report.outputs[0].made;
            self.caller.read(made, 0..made.content.len_bytes).await;
        }
    }

    async fn reread(&mut self) {
        sleep(Duration::from_millis(60)).await;
        if self.rng.random_ratio(1, 10)
            && let Ok(caller) = self.caller.afresh().await
        {
            self.caller = caller;
        }
        let reach = pick(&mut self.rng, &[1, RECENT_JOBS, RECENT_JOBS, super::RETAINED_JOBS]);
        let top = {
            let joined = self.joined.lock();
            joined[joined.len().saturating_sub(reach)..].choose(&mut self.rng).copied()
        };
        let Some(top) = top else { return };
        let Some(report) = self.caller.join(top).await else { return };
        let index = self.rng.random_range(0..report.outputs.len());
        let made = &report.outputs[index].made;
        let start = self.rng.random_range(0..=made.content.len_bytes);
        self.caller.read(made, start..self.rng.random_range(start..=made.content.len_bytes)).await;
        self.caller.read_bundled(&report, index).await;
        self.caller.read_by_handle(&report.outputs[0].made).await;
    }
}

fn pick<T: Copy>(rng: &mut StdRng, choices: &[T]) -> T {
    choices[rng.random_range(0..choices.len())]
}
