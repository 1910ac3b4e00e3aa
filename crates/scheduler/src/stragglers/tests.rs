//! Who is suspected, on a clock that the tests move.

use super::*;

const JOB: JobId = JobId([1; 16]);
const HEALTHY: NodeId = NodeId([1; 8]);
const SICK: NodeId = NodeId([2; 8]);
const TYPICAL: Duration = Duration::from_secs(1);

struct Rig {
    stragglers: Stragglers,
    now: Instant,
    attempts: u32,
    expected: Duration,
}

impl Rig {
    /// A job that has finished `count` typical tasks.
    fn after(count: u32) -> Self {
        let mut rig = Self {
            stragglers: Default::default(),
            now: Instant::now(),
            attempts: Default::default(),
            expected: Default::default(),
        };
        rig.run(count, HEALTHY, TYPICAL);
        rig
    }

    fn begin(&mut self, node: NodeId) -> AttemptId {
        self.attempts += 1;
        let attempt = AttemptId { task: JOB.root(), number: self.attempts };
        self.stragglers.began(attempt, node, self.expected, self.now);
        attempt
    }

    fn run(&mut self, count: u32, node: NodeId, took: Duration) {
        for _ in 0..count {
            let attempt = self.begin(node);
            self.now += took;
            self.stragglers.finished(attempt, &"ada".into(), took, self.now);
        }
    }

    fn found_after(&self, wait: Duration) -> Vec<(AttemptId, NodeId)> {
        self.stragglers.find(self.now + wait)
    }
}

#[test]
fn nothing_is_suspected_until_its_job_has_a_typical_task() {
    let mut rig = Rig::after(SAMPLES - 1);
    rig.begin(HEALTHY);
    assert_eq!(rig.found_after(TYPICAL * 1_000), []);
}

#[test]
fn on_a_sound_node_an_attempt_must_far_outlast_the_longest() {
    let mut rig = Rig::after(50);
    rig.run(1, HEALTHY, TYPICAL * 12);
    let attempt = rig.begin(HEALTHY);
    assert!(!rig.stragglers.is_slow(HEALTHY), "one long task says nothing of its node");
    assert_eq!(rig.found_after(TYPICAL * 12 * STUCK), []);
    assert_eq!(rig.found_after(TYPICAL * 13 * STUCK), [(attempt, HEALTHY)]);
}

#[test]
fn on_a_slow_node_an_attempt_need_only_be_late() {
    let mut rig = Rig::after(100);
    rig.run(10, SICK, TYPICAL * 10);
    let [_, late] = [HEALTHY, SICK].map(|node| rig.begin(node));
    assert_eq!(rig.found_after(TYPICAL * 2), [(late, SICK)]);
}

#[test]
fn a_node_that_recovers_is_trusted_again() {
    let mut rig = Rig::after(100);
    rig.run(10, SICK, TYPICAL * 10);
    assert!(rig.stragglers.is_slow(SICK));
    rig.run(10, SICK, TYPICAL);
    assert!(!rig.stragglers.is_slow(SICK));
}

#[test]
fn a_slow_node_that_is_given_no_work_is_tried_again() {
    let mut rig = Rig::after(100);
    rig.run(10, SICK, TYPICAL * 10);
    assert_eq!(rig.stragglers.slow_nodes(8, rig.now), [SICK]);
    assert_eq!(rig.stragglers.slow_nodes(8, rig.now + SLOW_LASTS), []);
}

#[test]
fn one_users_tasks_keep_work_from_few_nodes_however_many_they_make_look_slow() {
    let mut rig = Rig::after(RECENT_SAMPLES);
    (3..6).for_each(|node| rig.run(10, NodeId([node; 8]), TYPICAL * 10));
    rig.run(10, SICK, TYPICAL * 100);
    assert_eq!(rig.stragglers.slow.len(), 4);
    let first_seen = rig.stragglers.slow.values().map(|finding| finding.at).min().unwrap();
    assert_eq!(rig.stragglers.slow_nodes(12, first_seen), [SICK]);
}

#[test]
fn tasks_that_were_long_before_make_neither_a_slow_node_nor_a_speculative_attempt() {
    let mut rig = Rig::after(100);
    rig.expected = TYPICAL * 10;
    rig.begin(HEALTHY);
    assert_eq!(rig.found_after(TYPICAL * 12), []);
    rig.run(10, HEALTHY, TYPICAL * 10);
    assert!(!rig.stragglers.is_slow(HEALTHY));
}

#[test]
fn a_change_that_slows_every_task_makes_no_node_slow() {
    let mut rig = Rig::after(0);
    rig.expected = TYPICAL;
    rig.run(50, HEALTHY, TYPICAL * 10);
    assert!(!rig.stragglers.is_slow(HEALTHY));
}

#[test]
fn a_forgotten_attempt_gets_no_speculative_attempt_and_a_forgotten_job_leaves_nothing() {
    let mut rig = Rig::after(SAMPLES);
    let attempt = rig.begin(HEALTHY);
    rig.stragglers.forget(attempt);
    assert_eq!(rig.found_after(TYPICAL * 1_000), []);
    rig.stragglers.forget_job(JOB);
    assert!(rig.stragglers.running.is_empty() && rig.stragglers.jobs.is_empty());
}
