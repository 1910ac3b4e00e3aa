//! A small part of `examples/game`, with the real clang. `bench/game.py` builds all of it.

use std::{fs, process::Command};

use serde_json::Value;

use crate::{harness::Cluster, in_repository, succeed};

#[test]
fn clang_builds_a_tool_that_runs_and_an_edit_compiles_only_what_read_it() {
    let cluster = Cluster::start();
    let (checkout, module) = (cluster.path("checkout"), cluster.path("game.wasm"));
    let project = in_repository("examples/game");
    succeed(Command::new(project.join("fetch.py")).args(["--small", &checkout]));
    succeed(cluster.command(&["build", "-o", &module]).arg(&project));
    let inside = |path: &str| format!("{checkout}/{path}");
    // Gives the path of the result, and how many tasks ran besides the root.
    let run = |out: &str, call: &[&str]| {
        let mut command = cluster.command(&["run", "--json", "-o", &cluster.path(out), &module]);
        let report: Value = serde_json::from_str(&succeed(command.args(call))).unwrap();
        let ran = report["tasks"].as_u64().unwrap() - report["tasks_reused"].as_u64().unwrap();
        (cluster.path(&format!("{out}/result")), ran - 1)
    };
    let build = || run("program", &["program", &inside("clang"), &inside("programs/gltfpack")]);

    let (gltfpack, ran) = build();
    assert_eq!(ran, 31, "30 compiles and a link");
    let (meshes, _) = run("meshes", &["meshes", &gltfpack, &inside("assets/meshes")]);
    assert!(fs::read(format!("{meshes}/OBJ/spider.obj.glb")).unwrap().starts_with(b"glTF"));
    let (textures, _) = run("textures", &["textures", &inside("assets/textures/BoxTextured-glTF")]);
    assert!(fs::read(format!("{textures}/CesiumLogoFlat.png.dds")).unwrap().starts_with(b"DDS "));

    // Only two files include this header, and the program will print what it now says.
    let header = inside("programs/gltfpack/extern/fast_obj.h");
    let greeting = "#include <stdio.h>\nstatic int greeted = puts(\"edited\");\n";
    fs::write(&header, [greeting.as_bytes(), &fs::read(&header).unwrap()].concat()).unwrap();
    let (gltfpack, ran) = build();
    assert_eq!(ran, 3, "2 compiles and a link");
    let said = succeed(&mut cluster.command(&["exec", &gltfpack, "-v"]));
    assert_eq!(said, "edited\nedited\ngltfpack 0.18\n");
}
