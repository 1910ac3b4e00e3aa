//! Steps whose words do not show that they draw random bytes.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
};

use super::Site;
use crate::observation::await_records;

#[tokio::test]
async fn no_step_gets_an_earlier_builds_key_by_a_symlink_a_pattern_or_a_compilers_name() {
    let site = Site::with_image(|image| {
        let script = image.join("bin/cc");
        fs::write(&script, "#!/bin/sh\ndd if=/dev/urandom count=1").unwrap();
        fs::set_permissions(script, fs::Permissions::from_mode(0o755)).unwrap();
    });
    let lines = ["cc", "dd if=seed count=1", "cat /d?v/ur* | dd count=1"];
    let edges = lines
        .iter()
        .zip(0..)
        .map(|(line, it)| format!("build k{it}: do\n  line = {line} >k{it}\n"));
    site.describe(&String::from_iter(edges));
    symlink("/dev/urandom", site.path("build/seed")).unwrap();
    let take_keys = || {
        site.kiln(&[]);
        ["build/k0", "build/k1", "build/k2"].map(|it| site.path(it)).map(|path| {
            let key = fs::read(&path).unwrap();
            fs::remove_file(path).unwrap();
            key
        })
    };
    let first = take_keys();
    await_records(&site.cluster.client().await).await;
    let repeats = Vec::from_iter(first.iter().zip(take_keys()).map(|it| *it.0 == it.1));
    assert_eq!(repeats, [false; 3]);
}
