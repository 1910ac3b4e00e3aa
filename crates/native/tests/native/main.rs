//! Runs real programs of this machine in the sandbox. These tests need root, or all that
//! `Runner::start` asks for; those in `machines` need root.
#![allow(clippy::unwrap_used)]

/// Lists a module's tests, each of which is an async function.
macro_rules! tests {
    ($($name:ident),* $(,)?) => {
        pub fn tests() -> Vec<libtest_mimic::Trial> {
            let module = module_path!().trim_start_matches("native::");
            vec![$(libtest_mimic::Trial::test(format!("{module}::{}", stringify!($name)), || {
                crate::block_on($name());
                Ok(())
            })),*]
        }
    };
}

mod boundary;
mod chance;
mod control;
mod files;
mod job;
mod limits;
mod machines;
mod observing;
mod open;
mod programs;
mod signals;
mod store;

use std::{
    env,
    process::ExitCode,
    time::{Duration, Instant},
};

use job::Job;
use kiln_native::Output;

fn main() -> ExitCode {
    let args = Vec::from_iter(env::args().skip(1));
    match args.first().map(String::as_str) {
        Some(job::HELPER) => return kiln_native::helper_main(),
        Some(control::OWNER) => block_on(control::be_an_owner(&args[1])),
        Some(control::SLOW_OWNER) => control::be_a_slow_owner(&args[1]),
        Some(machines::USER) => block_on(machines::be_a_user()),
        _ => {
            let modules = [
                boundary::tests,
                chance::tests,
                control::tests,
                files::tests,
                limits::tests,
                machines::tests,
                observing::tests,
                open::tests,
                programs::tests,
                signals::tests,
            ];
            let tests = modules.iter().flat_map(|it| it()).collect();
            return libtest_mimic::run(&libtest_mimic::Arguments::from_args(), tests).exit_code();
        }
    }
    ExitCode::SUCCESS
}

fn block_on(work: impl Future<Output = ()>) {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    runtime.unwrap().block_on(work);
}

fn stdout(output: &Output) -> &str {
    str::from_utf8(&output.stdout).unwrap()
}

/// Runs a job that must succeed, and gives what it printed.
async fn printed(job: Job) -> String {
    stdout(&job.succeed().await).into()
}

/// Waits for something that has no deadline of its own.
async fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(value) = check() {
            return value;
        }
        assert!(began.elapsed() < Duration::from_secs(60), "it never happened that {what}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
