//! A project of several crates, each of which is a module of its own.

use std::{fs, io::Write, process::Command};

use serde_json::Value;

use crate::{
    as_a_user,
    harness::{Cluster, text},
    succeed,
};

/// Goes between the template's two crates. It has an entrypoint of the same name as one of theirs.
const MIDDLE: &str = r#"
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Tally { pub words: usize }

#[kiln::task(caps(spawn), grants(read), cache)]
pub async fn count_words(file: kiln::Blob) -> kiln::Result<Tally> {
    let words = counting::count_words(file).await?;
    assert!(words > 0, "only the module of middle has this text");
    Ok(Tally { words: if cfg!(feature = "double") { 2 * words } else { words } })
}
"#;

const MIDDLE_MANIFEST: &str = r#"
[package]
name = "middle"
edition = "2024"

[features]
double = []

[dependencies]
counting = { path = "../counting" }
kiln-sdk = { path = "../vendor/kiln/crates/sdk" }
serde = { version = "1", features = ["derive"] }
"#;

const PIPELINE: &str = r#"
#[kiln::task(caps(spawn, read))]
async fn both(file: Blob) -> Result<usize> {
    Ok(100 * middle::count_words(file).await?.words + counting::count_words(file).await?)
}

#[kiln::test]
async fn each_call_reaches_its_own_crate() -> Result<()> {
    assert_eq!(both(Blob::from_bytes(b"one two")?).await?, 202);
    assert_eq!(kiln::testing::attempts("counting::count_words"), 1);
    assert_eq!(kiln::testing::attempts("count_words"), 2);
    Ok(())
}
"#;

const NAMESAKE: &str = r#"
#[kiln::task(name = "count_words")]
async fn namesake(_file: Blob) -> usize { 7 }

#[kiln::task(caps(spawn), grants(read))]
async fn through(module: Blob, file: Blob) -> Result<usize> {
    let own = namesake(file).module(&module).await?;
    Ok(100 * own + counting::count_words(file).module(&module).await?)
}
"#;

struct Project {
    cluster: Cluster,
    folder: String,
}

impl Project {
    fn new() -> Self {
        let cluster = Cluster::start();
        let project = Self { folder: cluster.path("first"), cluster };
        project.cluster.kiln(&["new", &project.folder]).ok();
        project.cluster.write("first/middle/src/lib.rs", MIDDLE);
        project.cluster.write("first/middle/Cargo.toml", MIDDLE_MANIFEST);
        project.append("Cargo.toml", "[dependencies.middle]\npath = 'middle'\n");
        project.append("Cargo.toml", "[features]\ndouble = ['middle/double']\n");
        project.append("src/lib.rs", PIPELINE);
        project
    }

    fn append(&self, path: &str, text: &str) {
        let file = fs::File::options().append(true).open(format!("{}/{path}", self.folder));
        file.unwrap().write_all(text.as_bytes()).unwrap();
    }

    fn command(&self, line: &str) -> Command {
        let mut command = self.cluster.command(&["--json"]);
        command.args(line.split(' ')).current_dir(&self.folder);
        command
    }

    fn kiln(&self, line: &str) -> Value {
        serde_json::from_str(&succeed(&mut self.command(line))).unwrap()
    }

    /// The job's result, and how many of its tasks ran.
    fn run(&self, call: &str) -> (u64, u64) {
        let report = self.kiln(&format!("run {call}"));
        (report["result"].as_u64().unwrap(), report["attempts"].as_u64().unwrap())
    }
}

/// These share a project, since most of their time would go on building the SDK.
#[test]
fn a_project_of_several_modules() {
    let mut project = Project::new();
    std::thread::scope(|scope| {
        scope.spawn(|| succeed(as_a_user("cargo").arg("test").current_dir(&project.folder)));
        one_file_has_each_module_once(&project);
    });
    editing_the_pipeline_reruns_no_other_task(&project);
    any_modules_task_can_be_run_explained_and_rerun(&project);
    a_change_reruns_its_own_module_and_those_that_use_it(&project);
    a_call_into_a_module_that_came_as_a_blob_runs_no_namesake(&project);
    another_folder_gives_the_same_bytes(&mut project);
}

fn one_file_has_each_module_once(project: &Project) {
    let built = project.kiln("build -o whole.wasm");
    assert!(built["entrypoints"].to_string().contains("counting::count_words(file: Blob)"));
    let wasm = fs::read(format!("{}/whole.wasm", project.folder)).unwrap();
    let count = |text: &str| wasm.windows(text.len()).filter(|it| *it == text.as_bytes()).count();
    assert_eq!(count("only the module of middle"), 1);
    assert_eq!(count("kiln.module.counting"), 1);

    // The cluster is given only the outer module, so it must find the others by itself.
    let handle = project.cluster.put(&format!("{}/whole.wasm", project.folder));
    assert_eq!(project.run(&format!("{handle} both texts/clay.txt")), (1111, 3));
}

fn editing_the_pipeline_reruns_no_other_task(project: &Project) {
    let before = project.kiln("build");
    project.append(
        "src/lib.rs",
        "#[kiln::task] async fn added() -> String { format!(\"{:?}\", futures::future::ready(1)) }",
    );
    // This also turns on features of a crate that the other modules use.
    project.append("Cargo.toml", "[dependencies.more]\npath = 'more'\n");
    let manifest = "[package]\nname = 'more'\nedition = '2024'\n[dependencies]\nserde = { version = '1', features = ['rc'] }";
    project.cluster.write("first/more/Cargo.toml", manifest);
    project.cluster.write("first/more/src/lib.rs", "");
    let after = project.kiln("build");
    assert_ne!(before["entrypoints"], after["entrypoints"]);
    assert_eq!(before["modules"], after["modules"]);
    assert_eq!(project.run(". both texts/clay.txt"), (1111, 1));
}

fn any_modules_task_can_be_run_explained_and_rerun(project: &Project) {
    assert_eq!(project.run(". counting::count_words texts/glaze.txt"), (9, 1));
    let fail = |line| {
        let output = project.command(line).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    let ambiguous = fail("run . count_words texts/glaze.txt");
    assert!(text(&ambiguous["error"]["message"]).contains("middle::"), "{ambiguous}");

    project.cluster.write("first/empty.txt", "");
    let failed = fail("run . both empty.txt");
    for expected in ["`count_words`: panicked at middle/src/lib.rs", "middle::count_words"] {
        assert!(failed.to_string().contains(expected), "{failed}");
    }
    let line = MIDDLE.lines().position(|line| line.contains("assert!")).unwrap() + 1;
    let frame = format!("middle::count_words::{{{{closure}}}} (middle/src/lib.rs:{line}:5)");
    assert_eq!(failed["error"]["backtrace"][0], frame, "{failed}");
    assert!(project.kiln("why").to_string().contains("count_words"));
    let again = fail(&format!("rerun {}/1", text(&failed["job"])));
    assert!(again.to_string().contains("only the module of middle"), "{again}");
}

fn a_change_reruns_its_own_module_and_those_that_use_it(project: &Project) {
    assert_eq!(project.run(". both texts/clay.txt --features double"), (2211, 2));
    let path = format!("{}/counting/src/lib.rs", project.folder);
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("count())", "count() + 1)"))
        .unwrap();
    assert_eq!(project.run(". both texts/clay.txt"), (1212, 3));
}

fn a_call_into_a_module_that_came_as_a_blob_runs_no_namesake(project: &Project) {
    project.append("src/lib.rs", NAMESAKE);
    project.kiln("build -o whole.wasm");
    assert_eq!(project.run("whole.wasm through whole.wasm texts/clay.txt").0, 712);
}

fn another_folder_gives_the_same_bytes(project: &mut Project) {
    project.kiln("build -o before.wasm");
    let moved = project.cluster.path("second place");
    fs::rename(&project.folder, &moved).unwrap();
    fs::remove_dir_all(format!("{moved}/target/{}", kiln_toolchain::TARGET)).unwrap();
    project.folder = moved;
    project.kiln("build -o after.wasm");
    succeed(Command::new("cmp").args(["before.wasm", "after.wasm"]).current_dir(&project.folder));
}
