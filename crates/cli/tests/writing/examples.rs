//! The projects in `examples/`.

use std::{fs, process::Command};

use serde_json::{Value, json};

use crate::{
    as_a_user,
    harness::{Cluster, Running, noise, text},
    in_repository, succeed,
};

fn example(name: &str) -> String {
    in_repository("examples").join(name).to_str().unwrap().into()
}

fn run(cluster: &Cluster, args: &[&str]) -> Value {
    serde_json::from_str(&succeed(cluster.command(&["run", "--json"]).args(args))).unwrap()
}

#[test]
fn the_pack_equals_the_native_one_and_only_a_changed_image_is_cooked_again() {
    let cluster = Cluster::start();
    let (project, images, out) = (example("textures"), cluster.path("images"), cluster.path("out"));
    succeed(Command::new("cp").args(["-r", &example("textures/images"), &images]));
    cluster.write("images/notes.txt", "not an image");
    // Gives the pack, how many images were cooked, and how many were reused.
    let build = || {
        let native = cluster.path("native.tar");
        let report = std::thread::scope(|scope| {
            let mut cargo = as_a_user("cargo");
            cargo.current_dir(&project).args(["run", "--bin=native", &images, &native]);
            scope.spawn(move || succeed(&mut cargo));
            run(&cluster, &[&project, "build", &images, "-o", &out])
        });
        assert_eq!(report["result"], 5);
        let pack = fs::read(format!("{out}/textures.tar")).unwrap();
        assert!(pack == fs::read(native).unwrap(), "the packs differ");
        (pack, report["attempts"].as_u64().unwrap() - 1, report["tasks_reused"].as_u64().unwrap())
    };
    let (first, cooked, reused) = build();
    assert_eq!((cooked, reused), (5, 0));
    let listing = succeed(Command::new("tar").args(["tf", &format!("{out}/textures.tar")]));
    assert_eq!(listing, "brick.dds\nleaf.dds\nprops/crate.dds\nprops/shadow.dds\nsky.dds\n");

    fs::copy(example("textures/repainted.png"), format!("{images}/brick.png")).unwrap();
    let (second, cooked, reused) = build();
    assert_eq!((cooked, reused), (1, 4));
    assert!(first != second);
}

#[test]
fn rust_spawns_a_task_written_in_c() {
    let cluster = Cluster::start();
    let module = cluster.path("crc32.wasm");
    let listed = succeed(&mut cluster.command(&["build", &example("crc32"), "-o", &module]));
    assert_eq!(listed, "crc32(file: Blob)\n");
    let large = noise(3_000_001);
    cluster.write("files/check", "123456789");
    cluster.write("files/inner/empty", "");
    cluster.write("files/large", &large);
    let report =
        run(&cluster, &[&example("checksums"), "checksums", &module, &cluster.path("files")]);
    let large = format!("{:08x}", crc32fast::hash(&large));
    let expected = json!({ "check": "cbf43926", "inner/empty": "00000000", "large": large });
    assert_eq!(report["result"], expected);
    assert_eq!(report["tasks"], 4);
}

#[test]
fn crates_with_c_and_cpp_inside_build_and_run_with_no_set_up() {
    let cluster = Cluster::start();
    let (project, out) = (example("crates"), cluster.path("out"));
    let report = run(&cluster, &[&project, "all", "-o", &out]);
    let logs = Running::start(&mut cluster.command(&["logs", &text(&report["job"])])).finish().1;
    assert!(logs.contains("made them in"), "{logs}");
    let made = |name| fs::read(format!("{out}/result/{name}")).unwrap();
    assert!(
        made("texture.png").starts_with(b"\x89PNG") && made("texture.basis").starts_with(b"sB")
    );
    assert!(made("mesh.indices").len() < 64 * 64 * 12 && made("id.txt").len() == 37);
    let unpacked =
        run(&cluster, &[&project, "unzstd", &format!("{out}/result/pixels.zst"), "--no-fetch"]);
    assert_eq!(cluster.get(&unpacked["result"]).len(), 64 * 64 * 4);
}
