//! A client that is turned away says so, and does not blame the cluster.

use crate::{
    browser::Browser,
    harness::{Cluster, PROBES, Running, wait_until},
};

#[test]
fn a_revoked_users_page_reports_no_outage() {
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    let folder = cluster.path("ada");
    cluster.kiln(&["cluster", "add-user", "ada", "-o", &folder]).ok();
    let mut submit =
        Running::start(&mut cluster.command(&["submit", &PROBES, "nothing", "--cluster", &folder]));
    assert!(submit.finish().0, "{}", submit.stderr());
    let stderr = submit.stderr();
    let link = stderr.lines().find_map(|line| line.strip_prefix("watch it at ")).unwrap();
    browser.open(link);
    browser.wait_for(".title .pill", "succeeded");

    let ask = "import('./common.js').then((it) => it.ask('jobs')).then(() => true, () => false)";
    assert_eq!(browser.evaluate(ask), true);
    cluster.kiln(&["cluster", "revoke", "ada"]).ok();
    wait_until("the page has no more answers", || browser.evaluate(ask) == false);
    for _ in 0..5 {
        assert_eq!(
            browser.evaluate("import('./common.js').then((it) => it.ask('outage'))"),
            serde_json::json!([])
        );
    }
}
