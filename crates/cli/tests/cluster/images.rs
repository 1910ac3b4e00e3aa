//! `kiln image`, on systems and archives of a few files.

use std::{
    fs::{self, File},
    time::{Duration, UNIX_EPOCH},
};

use kiln_format::times::PathKey;

use crate::{
    harness::{Cluster, Running, noise, text, wait_until},
    local_disk::{here, wrapped},
};

fn read(cluster: &Cluster, name: &str) -> Option<String> {
    fs::read_to_string(cluster.path(name)).ok()
}

/// The row for `usr/tool.py` in the table of the image that is in the folder `image`.
fn time_of_tool(cluster: &Cluster, image: &str) -> String {
    let row = PathKey::root().child("usr").child("tool.py").name();
    let target = fs::read_link(cluster.path(&format!("{image}/.kiln-image/times/{row}")));
    target.unwrap().to_str().unwrap().into()
}

#[test]
fn a_capture_has_its_settings_and_no_secrets_and_reads_only_what_has_changed() {
    let cluster = Cluster::start_with("--nodes 1");
    let secrets =
        ["etc/shadow", "home/me/notes", "usr/local/server.key", "usr/a.lic", "usr/site/b"];
    for name in secrets.iter().chain(&["etc/passwd", "usr/tool.py"]) {
        cluster.write(&format!("system/{name}"), "first");
    }
    cluster.write(".kilnignore", "*.lic");
    cluster.write("system/usr/.kilnignore", "site/");
    cluster.write("system/usr/large", noise(2 << 20));
    let set_time = |secs| {
        let tool = File::open(cluster.path("system/usr/tool.py")).unwrap();
        tool.set_modified(UNIX_EPOCH + Duration::from_secs(secs)).unwrap();
    };
    let capture = || {
        Running::start(&mut here(&cluster, &["image", "capture", "--root", "system", "--json"]))
            .ok()
    };
    set_time(7);
    let first = text(&capture()["handle"]);
    wait_until("nothing is read", || capture()["read_bytes"] == 0);
    assert_eq!(text(&capture()["handle"]), first);
    cluster.kiln(&["get", &first, "-o", &cluster.path("got")]).ok();
    assert_eq!(secrets.map(|it| read(&cluster, &format!("got/{it}"))), [const { None }; 5]);
    assert!(read(&cluster, "got/etc/passwd").unwrap().starts_with("kiln:"));
    assert!(read(&cluster, "got/.kiln-image/env").unwrap().starts_with("PATH="));
    assert_eq!(time_of_tool(&cluster, "got"), "7000000000");

    for (name, secs) in [("edited", 7), ("touched", 8)] {
        cluster.write("system/usr/tool.py", "other");
        set_time(secs);
        let again = capture();
        assert_eq!(again["read_bytes"], 5);
        cluster.kiln(&["get", &text(&again["handle"]), "-o", &cluster.path(name)]).ok();
        assert_eq!(read(&cluster, &format!("{name}/usr/tool.py")).unwrap(), "other");
        assert_eq!(time_of_tool(&cluster, name), format!("{secs}000000000"));
    }
}

#[test]
fn an_archive_is_the_same_image_from_a_file_and_from_a_pipe_and_leaves_nothing_behind() {
    const MAKE_AND_IMPORT: &str = r#"
        tar -C layer -cf layer.tar --mtime=@7 usr
        digest=sha256:$(sha256sum layer.tar | cut -c-64)
        echo '{"config": {"Env": ["A=1"]}, "rootfs": {"diff_ids": ["'$digest'"]}, "os": "linux",
            "architecture": "'$(uname -m | sed 's/x86_64/amd64/; s/aarch64/arm64/')'"}' > config
        echo '[{"Config": "config", "Layers": ["layer.tar"]}]' > manifest.json
        tar -cf image.tar layer.tar config manifest.json
        mkdir scratch; export TMPDIR=scratch
        "$@" image.tar; gzip < image.tar | "$@" -
        if "$@" layer.tar; then exit 1; fi
        rmdir scratch"#;
    let cluster = Cluster::start_with("--nodes 1");
    cluster.write("layer/usr/tool.py", "text");
    cluster.write("layer/usr/.kilnignore", "*.py");
    let import = here(&cluster, &["image", "import"]);
    let ran = wrapped(&["sh", "-ec", MAKE_AND_IMPORT, "sh"], &import).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
    assert!(String::from_utf8_lossy(&ran.stderr).contains("not a usable container image"));
    let handles = String::from_utf8(ran.stdout).unwrap();
    let (first, second) = handles.trim().split_once('\n').unwrap();
    assert_eq!(first, second);
    cluster.kiln(&["get", first, "-o", &cluster.path("got")]).ok();
    assert_eq!(read(&cluster, "got/usr/tool.py").unwrap(), "text");
    assert_eq!(read(&cluster, "got/.kiln-image/env").unwrap(), "A=1\0");
    assert_eq!(time_of_tool(&cluster, "got"), "7000000000");
}
