//! A build whose machine stands still for a while.

use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::{PROGRAMS, Site};
use crate::harness::{Cluster, noise, wait_until};

#[test]
fn an_upload_that_the_cluster_has_given_up_on_is_made_again() {
    let cluster = Cluster::start_with(
        "--native --nodes 1 --set memory_bytes=17179869184 --set store.hold_ms=1500",
    );
    let image = cluster.path("image");
    kiln_test_modules::write_image(image.as_ref(), &PROGRAMS).unwrap();
    let site = Site { image: cluster.put(&image), project: cluster.path("home/project"), cluster };
    site.cluster.write(&site.path("src/a"), noise(400 << 20));
    site.describe("build out: do ../src/a\n  line = test -s ../src/a && touch out");
    let stored_mib = || {
        let said = site.run("sh", &["-c", r#"du -sm "$KILN_CLUSTER""#]).1;
        said.split_whitespace().next().unwrap().parse::<u64>().unwrap()
    };
    let (limit_mib, running) = (stored_mib() + 40, site.start_kiln(&[]));
    wait_until("a part is stored", || stored_mib() > limit_mib);
    running.signal(Signal::STOP);
    // Nothing is dropped if the pause came too late.
    let latest = Instant::now() + Duration::from_secs(20);
    wait_until("that is dropped", || stored_mib() < limit_mib - 20 || Instant::now() > latest);
    running.signal(Signal::CONT);
    running.ok();
}
