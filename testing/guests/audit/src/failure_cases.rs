//! Tasks that fail, are retried, are refused, or end before their children do.

use std::time::Duration;

use kiln::{Call, ErrorKind, Result, time};
use kiln_audit_plan::{Complaint, Content, Signs, failed_nonce, fails, failure};

use crate::{
    FOR_EVER_MS, nonce,
    step::{Report, mark, quiet_mark, write},
    swarm::nap,
};

/// Too large to ride in the log.
const OUTPUT_BYTES: u64 = 6_000;
const FLAKY_CHILDREN: u32 = 3;
const OVERSIZED_BYTES: usize = 70_000;

/// Fails after all below it has succeeded and published.
#[kiln::task(caps(spawn, write, publish, clock), grants(log), memory = "16 MiB")]
async fn doomed(path: String, key: u64) -> Result<()> {
    let nonce = nonce(&path);
    begin(&path, nonce).await?;
    survivor(format!("{path}/survivor"), key).await?;
    kiln::bail!("{}", failure(nonce))
}

/// Succeeds, though much goes wrong below it. It leaves a child running.
#[kiln::task(caps(spawn, write, publish, clock), grants(log), memory = "16 MiB")]
async fn survivor(path: String, key: u64) -> Result<Report> {
    let nonce = nonce(&path);
    drop(kiln::spawn(nap(0, FOR_EVER_MS)));
    let mut report = begin(&path, nonce).await?;
    let paths = (0..FLAKY_CHILDREN).map(|index| format!("{path}/flaky-{index}"));
    let children = Vec::from_iter(paths.map(|path| kiln::spawn(flaky(path))));
    match brittle(format!("brittle/{key}")).await {
        Ok(theirs) => report.outputs.extend(theirs.outputs),
        Err(error) => report.failures.push(failed_nonce(&error.to_string()).ok_or(error)?),
    }
    for (call, wanted) in bad_calls() {
        let kind = call.await.err().map(|error| error.kind());
        if kind != Some(wanted) {
            report.complaints.push(Complaint::WrongError(format!("{kind:?} for {wanted:?}")));
        }
    }
    for child in children {
        report.outputs.extend(child.await?.outputs);
    }
    Ok(report)
}

/// Every attempt logs and publishes, and has a child publish. Then half of them fail.
#[kiln::task(caps(spawn, write, publish, clock, log), retries = 60, memory = "16 MiB")]
async fn flaky(path: String) -> Result<Report> {
    let nonce = nonce(&path);
    kiln::log!("{nonce}");
    let report = begin(&path, nonce).await?;
    finish(nonce, report)
}

/// Half of its attempts fail, and no other job may be given such a failure.
#[kiln::task(caps(spawn, write, clock), cache, memory = "16 MiB")]
async fn brittle(path: String) -> Result<Report> {
    let nonce = nonce(&path);
    quiet_mark(nonce, path.clone()).await?;
    finish(nonce, write(&path, Content { seed: nonce, len_bytes: OUTPUT_BYTES }, Signs::Mark)?)
}

#[kiln::task(caps(read), memory = "16 MiB")]
async fn reader() {}

#[kiln::task(memory = "16 MiB")]
async fn panicker(_ballast: String) {
    panic!("on purpose");
}

/// Each with the error that it must give, whatever befalls the cluster.
fn bad_calls() -> [(Call<()>, ErrorKind); 5] {
    [
        (reader(), ErrorKind::MissingCapability),
        (panicker("x".repeat(OVERSIZED_BYTES)), ErrorKind::OversizedArguments),
        (nap(1, 0).label("nowhere"), ErrorKind::NoEligibleNode),
        (panicker(String::new()), ErrorKind::Panic),
        (nap(2, FOR_EVER_MS).time(Duration::from_millis(50)), ErrorKind::TimeLimit),
    ]
}

async fn begin(path: &str, nonce: u64) -> Result<Report> {
    mark(nonce, path.into()).await?;
    write(path, Content { seed: nonce, len_bytes: OUTPUT_BYTES }, Signs::All)
}

/// Takes long enough for faults to interrupt some.
fn finish(nonce: u64, report: Report) -> Result<Report> {
    time::sleep(Duration::from_millis(nonce % 401));
    if fails(nonce) {
        kiln::bail!("{}", failure(nonce));
    }
    Ok(report)
}
