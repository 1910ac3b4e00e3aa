//! Mounts that reach the same local files.

use super::Farm;
use crate::harness::Running;

fn is_refused(mut running: Running) -> bool {
    let (succeeded, stdout) = running.finish();
    let stderr = running.stderr();
    assert!(succeeded || stdout.is_empty() && stderr.contains("two mounts"), "{stderr}");
    !succeeded
}

#[test]
fn a_result_is_refused_only_if_it_changed_by_one_mount_what_it_used_by_another() {
    let farm = Farm::start("--nodes 1");
    ["src/gen/a", "src/gen/b"].into_iter().for_each(|it| _ = farm.cluster.write(it, "old"));
    let [src, inner] = [("src", "/src"), ("src/gen", "/gen")]
        .map(|(name, place)| format!("--dir={}::{place}", farm.cluster.path(name)));
    let cases = [
        ("echo >/gen/a; cat gen/a", ["write /gen/a new", "cat /src/gen/a"], true),
        ("echo >gen/c; ls /gen", ["write /src/gen/c new", "ls /gen"], true),
        ("mkdir /gen/d; [ -e gen/d ]", ["mkdir /gen/d", "stat /src/gen/d"], true),
        ("rm /gen/a; cat gen/a", ["rm /gen/a", "cat /src/gen/a"], true),
        ("echo >/gen/a; cat gen/b", ["write /gen/a new", "cat /src/gen/b"], false),
        ("cat /gen/a gen/a >gen/c", ["cat /gen/a", "cat /src/gen/a"], false),
    ];
    for (script, [first, second], expected) in cases {
        assert_eq!(is_refused(farm.sh(&[&inner], script)), expected, "{script}");
        let words = ["exec", &src, &inner, kiln_test_modules::FILES_TOOL, first, second];
        assert_eq!(
            is_refused(Running::start(&mut farm.cluster.command(&words))),
            expected,
            "{first}, {second}"
        );
    }
}
