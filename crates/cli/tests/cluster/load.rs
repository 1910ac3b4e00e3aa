//! Clients that keep a cluster busy while it is changed, and remember all that it told them.

use std::sync::{
    Mutex,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use serde_json::Value;

use crate::harness::{Cluster, cores, noise, text, wait_until};

pub struct Load<'a> {
    cluster: &'a Cluster,
    is_over: AtomicBool,
    rounds_begun: AtomicUsize,
    rounds_done: AtomicUsize,
    /// Each job's id and result.
    jobs: Mutex<Vec<(String, Value)>>,
    /// Each upload's and output's handle, and its bytes.
    blobs: Mutex<Vec<(Value, Vec<u8>)>>,
}

/// Ends the load even if the thread that holds it panics.
struct Ender<'a>(&'a AtomicBool);

impl Drop for Ender<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl<'a> Load<'a> {
    /// Runs `change` under load. Every command of the load must succeed, with the right answer.
    pub fn during(cluster: &'a Cluster, change: impl FnOnce(&Self)) -> Self {
        let (is_over, rounds_begun, rounds_done, jobs, blobs) = Default::default();
        let load = Self { cluster, is_over, rounds_begun, rounds_done, jobs, blobs };
        std::thread::scope(|scope| {
            for _ in 0..(cores() / 8).max(2) {
                scope.spawn(|| {
                    let _ender = Ender(&load.is_over);
                    while !load.is_over.load(Relaxed) {
                        load.round();
                    }
                });
            }
            let _ender = Ender(&load.is_over);
            load.await_progress();
            change(&load);
        });
        load
    }

    pub fn await_progress(&self) {
        let before = self.rounds_done.load(Relaxed);
        wait_until("the load has gone round again", || {
            assert!(!self.is_over.load(Relaxed), "a client of the load failed");
            self.rounds_done.load(Relaxed) > before + 1
        });
    }

    fn round(&self) {
        let len_bytes = 200_000 + self.rounds_begun.fetch_add(1, Relaxed);
        let bytes = noise(len_bytes);
        let upload = self.cluster.put(&self.cluster.write(&format!("load/{len_bytes}"), &bytes));
        let sum: u64 = bytes.iter().map(|&byte| u64::from(byte)).sum();
        assert_eq!(self.job(&format!("sum_parts {upload} 50000")), sum);
        assert_eq!(self.job("tree 2 3 30"), 9);
        assert_eq!(self.job("order 4 100000 false --no-cache")[1], 400_000);
        // Any attempt gives another number, so a result that was lost and made again would show.
        self.job("varying 1");
        let output = self.job(&format!("write_pattern {len_bytes}"));
        let pattern = (0..len_bytes).map(|at| (at % 251) as u8).collect();
        self.blobs.lock().unwrap().extend([(upload.into(), bytes), (output, pattern)]);
        self.rounds_done.fetch_add(1, Relaxed);
    }

    fn job(&self, call: &str) -> Value {
        let report = self.cluster.run(call).ok();
        self.jobs.lock().unwrap().push((text(&report["job"]), report["result"].clone()));
        report["result"].clone()
    }

    /// Joins every job again, and reads every blob.
    pub fn read_everything_back(self) {
        let (cluster, jobs, blobs) =
            (self.cluster, self.jobs.into_inner(), self.blobs.into_inner());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for (job, result) in jobs.unwrap() {
                    assert_eq!(cluster.kiln(&["join", &job]).ok()["result"], result);
                }
            });
            for (handle, bytes) in blobs.unwrap() {
                assert!(cluster.get(&handle) == bytes, "{handle} has other bytes");
            }
        });
    }
}
