//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use kiln_sim::{PLANS_SHARE_AN_ENTRYPOINT, Scenario, run_seeds};

#[test]
#[should_panic = "lookalikes changed a job"]
fn a_cancel_spares_other_calls_of_the_same_entrypoint() {
    PLANS_SHARE_AN_ENTRYPOINT.get_or_init(|| ());
    let (_, failures) = run_seeds(Scenario::Faults, &[9, 35], None);
    for failure in failures.iter().map(ToString::to_string) {
        let is_known = ["repeated a child", "did not want"].iter().any(|it| failure.contains(it));
        assert!(!is_known, "lookalikes changed a job: {failure}");
    }
    assert!(failures.is_empty());
}
