//! One seed, from start to end.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::FutureExt;
use kiln_machine::process::now;
use rand::seq::IteratorRandom;

use crate::{
    TOTALS,
    check::{self, Findings, check},
    farm::Farm,
    faults::{self, Faults},
    workload::{self, Mix, USERS},
};

/// The collector's period. Every other time is a multiple of it.
pub const PERIOD: Duration = Duration::from_secs(2);
const FAULTS_LAST: Duration = PERIOD.saturating_mul(80);
/// By then after the faults, every late request has arrived and every caller has given up.
const SETTLING: Duration = PERIOD.saturating_mul(15);
/// How long a healthy farm has for anything that it must do.
const WAIT_LIMIT: Duration = PERIOD.saturating_mul(50);
const CHECK_EVERY: Duration = Duration::from_millis(400);

pub fn pick<T>(items: impl IntoIterator<Item = T>) -> Option<T> {
    items.into_iter().choose(&mut rand::rng())
}

pub fn up_to(most: Duration) -> Duration {
    Duration::from_millis(rand::random_range(0..=most.as_millis() as u64))
}

pub fn run(seed: u64) -> Result<()> {
    crate::host::seed(seed);
    let mut farm = Farm::random(seed, Mix::random(FAULTS_LAST))?;
    let outcome = run_farm(&mut farm).with_context(|| format!("at {:?}", now()));
    TOTALS.lock().insert("is a hash of all traffic".into(), farm.network.digest());
    outcome
}

fn run_farm(farm: &mut Farm) -> Result<()> {
    for user in USERS {
        farm.clients.tasks.spawn(workload::run_user(
            user,
            farm.client(user),
            farm.state.clone(),
            farm.mix,
        ));
    }
    let mut faults = Faults::random(farm);
    while now() < FAULTS_LAST {
        faults.inject_due(farm)?;
        advance(farm)?;
    }
    faults::heal(farm);
    while now() < FAULTS_LAST + SETTLING {
        advance(farm)?;
    }
    let findings =
        run_until(farm, |_, found| found.unrepaired.map(|it| format!("pack {it} has one copy")))?;
    (0..findings.destroyed_count).for_each(|_| crate::count("objects that faults destroyed"));

    let reading =
        farm.clients.tasks.spawn(workload::read_all(farm.client("auditor"), findings.readable));
    run_until(farm, |_, _| (!reading.is_finished()).then(|| "a client is reading".into()))?;
    reading.now_or_never().context("it has finished")???;

    run_until(farm, |farm, _| {
        let mut state = farm.state.lock();
        check::release_all(&mut state);
        check::any_pack(&state).map(|it| format!("pack {it} is kept, though nothing needs it"))
    })
    .map(drop)
}

fn advance(farm: &mut Farm) -> Result<Findings> {
    let end = now() + up_to(CHECK_EVERY * 2);
    while now() < end {
        farm.step()?;
    }
    check(&farm.state.lock())
}

/// Runs until `complaint` has none.
fn run_until(
    farm: &mut Farm,
    complaint: impl Fn(&Farm, &Findings) -> Option<String>,
) -> Result<Findings> {
    let deadline = now() + WAIT_LIMIT;
    loop {
        let findings = advance(farm)?;
        match complaint(farm, &findings) {
            None => return Ok(findings),
            Some(complaint) if now() > deadline => {
                bail!("after {WAIT_LIMIT:?} of calm, {complaint}")
            }
            Some(_) => {}
        }
    }
}
