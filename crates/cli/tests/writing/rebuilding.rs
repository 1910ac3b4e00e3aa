//! A build has the code that the project has now, whatever was built before it or beside it.

use std::{
    fs::{self, File},
    path::Path,
    process::{Command, Stdio},
    time::SystemTime,
};

use crate::{
    harness::{Cluster, Running, is_alive, wait_until},
    succeed,
};

const VERSION: &str = r#"
#[kiln::task]
async fn version() -> String { concat!("version ", env!("CARGO_PKG_VERSION")).into() }
"#;

fn build(place: &Cluster, project: &str, flags: &[&str]) -> Command {
    let (folder, module) = (place.path(project), place.path(&format!("{project}.wasm")));
    let mut command = place.command(&["build", &folder, "-o", &module]);
    command.args(flags);
    command
}

/// Builds the project, and says whether `text` is in what was built.
fn is_built_with(place: &Cluster, project: &str, flags: &[&str], text: &str) -> bool {
    succeed(&mut build(place, project, flags));
    let wasm = fs::read(place.path(&format!("{project}.wasm"))).unwrap();
    wasm.windows(text.len()).any(|it| it == text.as_bytes())
}

/// Writes a program with no dependencies that prints `text`.
fn write_program(place: &Cluster, name: &str, text: &str) -> String {
    place.write(&format!("{name}/Cargo.toml"), MANIFEST);
    place.write(&format!("{name}/src/main.rs"), format!("fn main() {{ println!({text:?}) }}"))
}

const MANIFEST: &str =
    "[package]\nname = 'tool'\nversion = '0.0.0'\nedition = '2024'\n[workspace]\n";
const TOOL: &[&str] = &["--bin", "tool"];

#[test]
fn undoing_a_change_of_version_undoes_it_in_the_module() {
    let place = Cluster::unmade();
    place.kiln(&["new", &place.path("game")]).ok();
    place.write("game/src/lib.rs", VERSION);
    let manifest = place.path("game/Cargo.toml");
    let first = fs::read_to_string(&manifest).unwrap();
    let first =
        first.lines().filter(|it| !it.starts_with("version")).collect::<Vec<_>>().join("\n");
    for version in ["1.1.1", "2.2.2", "1.1.1"] {
        let versioned = format!("[package]\nversion = '{version}'");
        fs::write(&manifest, first.replacen("[package]", &versioned, 1)).unwrap();
        assert!(is_built_with(&place, "game", &[], &format!("version {version}")));
    }
}

#[test]
fn a_source_that_an_older_file_replaces_is_built_again() {
    let place = Cluster::unmade();
    write_program(&place, "tool", "the edited text");
    assert!(is_built_with(&place, "tool", TOOL, "the edited text"));
    backdate(write_program(&place, "tool", "the restored text"));
    assert!(is_built_with(&place, "tool", TOOL, "the restored text"));
}

#[test]
fn an_older_file_that_replaces_a_source_during_a_build_is_noticed_by_the_next() {
    let place = Cluster::unmade();
    let words = "words = { path = 'words' }\n";
    let manifest = format!("{MANIFEST}[dependencies]\n{words}[build-dependencies]\n{words}");
    place.write("tool/Cargo.toml", manifest);
    place.write("tool/words/Cargo.toml", "[package]\nname = 'words'\nedition = '2024'\n");
    place.write("tool/words/src/lib.rs", r#"pub static TEXT: &str = "the edited text";"#);
    backdate(place.write("older.rs", r#"pub static TEXT: &str = "the restored text";"#));
    // The script runs once its own copy of `words` has been compiled.
    let script = r#"fn main() {
        _ = std::fs::rename("../older.rs", "words/src/lib.rs");
        println!("cargo::rustc-env=TEXT={}", words::TEXT);
    }"#;
    place.write("tool/build.rs", script);
    place.write("tool/src/main.rs", r#"fn main() { println!(env!("TEXT")) }"#);
    assert!(is_built_with(&place, "tool", TOOL, "the edited text"));
    assert!(is_built_with(&place, "tool", TOOL, "the restored text"));
}

#[test]
fn an_edit_that_a_build_with_other_flags_has_seen_is_noticed_once_it_is_made_older() {
    let (place, release) = (Cluster::unmade(), [TOOL, &["--features", "other"]].concat());
    write_program(&place, "tool", "the first text");
    place.write("tool/Cargo.toml", format!("{MANIFEST}[features]\nother = []\n"));
    assert!(is_built_with(&place, "tool", &release, "the first text"));
    let edited = place.write("tool/src/main.rs", r#"fn main() { println!("the edited text") }"#);
    assert!(is_built_with(&place, "tool", TOOL, "the edited text"));
    backdate(edited);
    assert!(is_built_with(&place, "tool", &release, "the edited text"));
}

#[test]
fn a_source_that_is_restored_with_the_same_bytes_and_time_is_not_built_again() {
    let place = Cluster::unmade();
    backdate(write_program(&place, "tool", "text"));
    succeed(&mut build(&place, "tool", TOOL));
    backdate(place.write("tool/src/main.rs", r#"fn main() { println!("text") }"#));
    let again = build(&place, "tool", TOOL).output().unwrap();
    assert!(!String::from_utf8_lossy(&again.stderr).contains("Compiling"), "{again:?}");
}

#[test]
fn cargo_is_given_its_home_without_symlinks() {
    let place = Cluster::unmade();
    place.write("home/config.toml", "");
    std::os::unix::fs::symlink(place.path("home"), place.path("link")).unwrap();
    write_program(&place, "tool", "");
    place.write("tool/src/main.rs", r#"fn main() { println!(env!("CARGO_HOME")) }"#);
    succeed(build(&place, "tool", TOOL).env("CARGO_HOME", place.path("link")));
    let (wasm, link) = (fs::read(place.path("tool.wasm")).unwrap(), place.path("link"));
    assert!(!wasm.windows(link.len()).any(|it| it == link.as_bytes()));
}

#[test]
fn an_older_folder_is_noticed_in_the_place_of_one_that_was_away_for_a_build() {
    let place = Cluster::unmade();
    place.write("older/text", "the restored text");
    write_program(&place, "tool", "");
    place.write("tool/src/main.rs", r#"fn main() { print!(include_str!("../data/text")) }"#);
    place.write("tool/src/bin/other.rs", "fn main() {}");
    place.write("tool/data/text", "the edited text");
    assert!(is_built_with(&place, "tool", TOOL, "the edited text"));
    fs::rename(place.path("tool/data"), place.path("aside")).unwrap();
    succeed(&mut build(&place, "tool", &["--bin", "other"]));
    fs::rename(place.path("older"), place.path("tool/data")).unwrap();
    assert!(is_built_with(&place, "tool", TOOL, "the restored text"));
}

#[test]
fn checkouts_that_share_a_target_folder_each_get_their_own_code() {
    let place = Cluster::unmade();
    place.write(".cargo/config.toml", "[build]\ntarget-dir = 'shared'\n");
    let checkouts = ["stable", "nightly"].map(|name| (name, format!("this is {name}")));
    for (minor, (name, text)) in checkouts.iter().enumerate() {
        write_program(&place, name, text);
        let manifest = MANIFEST.replace("0.0.0", &format!("0.{minor}.0"));
        place.write(&format!("{name}/Cargo.toml"), manifest);
    }
    // One build could take the other's file only in the moment after its own Cargo had ended.
    std::thread::scope(|scope| {
        for (name, text) in &checkouts {
            let is_own = || is_built_with(&place, name, TOOL, text);
            scope.spawn(move || assert!((0..60).all(|_| is_own()), "{name}"));
        }
    });
    assert!(Path::new(&place.path("shared")).exists());
}

#[test]
fn a_build_needs_neither_the_lock_on_its_folder_nor_an_open_standard_error() {
    let place = Cluster::unmade();
    write_program(&place, "tool", "text");
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let unheard = build(&place, "tool", TOOL).stdout(Stdio::null()).stderr(writer).status();
    assert!(unheard.unwrap().success());

    let folder = File::open(place.path("tool")).unwrap();
    folder.lock().unwrap();
    assert!(Running::start(&mut build(&place, "tool", TOOL)).finish().0);
}

#[test]
fn a_feature_that_cannot_reach_a_library_of_an_outside_module_is_refused() {
    let place = Cluster::unmade();
    place.kiln(&["new", &place.path("game")]).ok();
    let package = |name| format!("[package]\nname = '{name}'\nedition = '2024'\n");
    let codec = "[dependencies.codec]\npath = '../codec'\n";
    let sdk = "[dependencies.kiln-sdk]\npath = '../game/vendor/kiln/crates/sdk'\n";
    place.write("codec/Cargo.toml", package("codec") + "[features]\nlossless = []\n");
    place.write("codec/src/lib.rs", "");
    place.write("texture/Cargo.toml", package("texture") + codec + sdk);
    place.write("texture/src/lib.rs", "#[kiln::task] pub async fn cook() {}");
    let manifest = fs::read_to_string(place.path("game/Cargo.toml")).unwrap();
    let more =
        "[dependencies.texture]\npath = '../texture'\n[features]\nexact = ['codec/lossless']\n";
    place.write("game/Cargo.toml", manifest + codec + more);

    succeed(&mut build(&place, "game", &[]));
    let refused = build(&place, "game", &["--features", "exact"]).output().unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && said.contains("codec/lossless"), "{said}");
}

#[test]
fn the_rustflags_of_cargos_configuration_apply() {
    let place = Cluster::unmade();
    write_program(&place, "tool", "");
    let text = r#"if cfg!(studio) { "the studio's text" } else { "" }"#;
    place.write("tool/src/main.rs", format!("fn main() {{ println!(\"{{}}\", {text}) }}"));
    place.write("tool/.cargo/config.toml", "[build]\nrustflags = ['--cfg', 'studio']\n");
    assert!(is_built_with(&place, "tool", TOOL, "the studio's text"));
}

#[test]
fn a_module_has_only_the_features_that_were_asked_of_it_under_the_first_resolver() {
    let place = Cluster::unmade();
    place.write("all/Cargo.toml", "[workspace]\nresolver = '1'\nmembers = ['game', 'texture']\n");
    place.kiln(&["new", "--sdk-only", &place.path("all")]).ok();
    let sdk = "[dependencies]\nkiln-sdk = { path = '../vendor/kiln/crates/sdk' }\n";
    let package = |name| format!("[package]\nname = '{name}'\nedition = '2024'\n{sdk}");
    let texture = "texture = { path = '../texture', default-features = false }\n";
    place.write("all/game/Cargo.toml", package("game") + texture);
    place.write("all/game/src/lib.rs", "#[kiln::task] async fn run() { _ = texture::cook() }");
    let features = "[features]\ndefault = ['marked']\nmarked = []\n";
    place.write("all/texture/Cargo.toml", package("texture") + features);
    let body = r#"if cfg!(feature = "marked") { "with a watermark" } else { "" }.into()"#;
    let task = format!("#[kiln::task] pub async fn cook() -> String {{ {body} }}");
    place.write("all/texture/src/lib.rs", task);
    assert!(!is_built_with(&place, "all/game", &[], "with a watermark"));
}

fn backdate(path: String) {
    File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
}

#[test]
fn an_older_file_is_noticed_in_a_crate_that_only_a_failed_build_compiled() {
    let place = Cluster::unmade();
    place.write("tool/Cargo.toml", format!("{MANIFEST}[dependencies.words]\npath = 'words'\n"));
    place.write("tool/words/Cargo.toml", "[package]\nname = 'words'\nedition = '2024'\n");
    let say =
        |text| place.write("tool/words/src/lib.rs", format!("pub static TEXT: &str = {text:?};"));
    say("the edited text");
    place.write("tool/src/main.rs", "not Rust");
    assert!(!build(&place, "tool", TOOL).output().unwrap().status.success());
    backdate(say("the restored text"));
    place.write("tool/src/main.rs", r#"fn main() { println!("{}", words::TEXT) }"#);
    assert!(is_built_with(&place, "tool", TOOL, "the restored text"));
}

/// Writes a program whose code its build script copies from the folder `data`.
fn write_generated(place: &Cluster, name: &str, code: &str) -> String {
    let script = r#"fn main() {
        println!("cargo::rerun-if-changed=data");
        std::fs::copy("data/main.rs", std::env::var("OUT_DIR").unwrap() + "/main.rs").unwrap();
    }"#;
    if !Path::new(&place.path(name)).exists() {
        write_program(place, name, "");
        place.write(&format!("{name}/build.rs"), script);
        place.write(
            &format!("{name}/src/main.rs"),
            r#"include!(concat!(env!("OUT_DIR"), "/main.rs"));"#,
        );
    }
    place.write(&format!("{name}/data/main.rs"), code)
}

#[test]
fn an_older_file_is_noticed_in_a_folder_that_a_build_script_watches() {
    let place = Cluster::unmade();
    write_generated(&place, "tool", r#"fn main() { panic!("the edited text") }"#);
    assert!(is_built_with(&place, "tool", TOOL, "the edited text"));
    backdate(write_generated(&place, "tool", r#"fn main() { panic!("the restored text") }"#));
    assert!(is_built_with(&place, "tool", TOOL, "the restored text"));
}

#[test]
fn an_older_file_is_noticed_by_a_build_script_that_only_a_failed_build_ran() {
    let place = Cluster::unmade();
    write_generated(&place, "tool", "not Rust");
    assert!(!build(&place, "tool", TOOL).output().unwrap().status.success());
    backdate(write_generated(&place, "tool", r#"fn main() { panic!("the restored text") }"#));
    assert!(is_built_with(&place, "tool", TOOL, "the restored text"));
}

#[test]
fn a_build_script_that_names_no_files_runs_again_only_if_one_is_older_or_gone() {
    let script = r#"fn main() {
        let text = std::fs::read_to_string("data/text").unwrap_or("the missing text".into());
        println!("cargo::rustc-env=TEXT={text} {}", std::process::id());
    }"#;
    for is_in_git in [false, true] {
        let place = Cluster::unmade();
        write_program(&place, "tool", "");
        place.write("tool/src/main.rs", r#"fn main() { println!(env!("TEXT")) }"#);
        place.write("tool/build.rs", script);
        place.write("tool/data/other", "");
        place.write("tool/.gitignore", "/target\n/notes\n");
        place.write("tool/notes/first", "");
        if is_in_git {
            for args in [["init", "-q"], ["add", "."]] {
                succeed(Command::new("git").current_dir(place.path("tool")).args(args));
            }
        }
        place.write("tool/data/text", "the edited text");
        // Cargo by itself would notice if the newest file were another.
        place.write("tool/newest", "");
        assert!(is_built_with(&place, "tool", TOOL, "the edited text"));
        backdate(place.write("tool/data/text", "the restored text"));
        assert!(is_built_with(&place, "tool", TOOL, "the restored text"));
        fs::remove_file(place.path("tool/data/text")).unwrap();
        assert!(is_built_with(&place, "tool", TOOL, "the missing text"));

        let built = fs::read(place.path("tool.wasm")).unwrap();
        if is_in_git {
            place.write("tool/notes/second", "");
        }
        succeed(&mut build(&place, "tool", TOOL));
        assert!(fs::read(place.path("tool.wasm")).unwrap() == built, "it ran for no reason");
    }
}

#[test]
fn a_crate_with_c_inside_gives_the_same_bytes_in_any_folder() {
    let place = Cluster::unmade();
    let [here, there] = ["here", "over there"].map(|name| {
        let more = "[build-dependencies]\ncc = '1'\n[profile.release]\ndebug = 'limited'\n";
        place.write(&format!("{name}/Cargo.toml"), format!("{MANIFEST}{more}"));
        let script = r#"fn main() {
            cc::Build::new().file(concat!(env!("CARGO_MANIFEST_DIR"), "/it.c")).compile("it")
        }"#;
        place.write(&format!("{name}/build.rs"), script);
        let c = "#include <stdio.h>\nvoid it(void) { fputs(__FILE__, stdout); }\n";
        place.write(&format!("{name}/it.c"), c);
        let main = r#"unsafe extern "C" { safe fn it(); } fn main() { it() }"#;
        place.write(&format!("{name}/src/main.rs"), main);
        assert!(!is_built_with(&place, name, TOOL, "kiln/wasi-sysroot"));
        fs::read(place.path(&format!("{name}.wasm"))).unwrap()
    });
    assert!(here == there);
}

#[test]
fn an_older_folder_is_noticed_above_one_that_a_build_script_watches() {
    let place = Cluster::unmade();
    write_generated(&place, "tool", "");
    let script = fs::read_to_string(place.path("tool/build.rs")).unwrap();
    place.write("tool/build.rs", script.replace("data", "assets/data"));
    place.write("older/data/main.rs", r#"fn main() { panic!("the restored text") }"#);
    place.write("tool/assets/data/main.rs", r#"fn main() { panic!("the edited text") }"#);
    assert!(is_built_with(&place, "tool", TOOL, "the edited text"));
    for (from, to) in [("tool/assets", "aside"), ("older", "tool/assets")] {
        fs::rename(place.path(from), place.path(to)).unwrap();
    }
    assert!(is_built_with(&place, "tool", TOOL, "the restored text"));
}

#[test]
fn generated_code_gives_the_same_bytes_in_each_checkout_that_shares_a_target_folder() {
    let place = Cluster::unmade();
    place.write(".cargo/config.toml", "[build]\ntarget-dir = 'shared'\n");
    let [here, there] = ["here", "there"].map(|name| {
        write_generated(&place, name, "fn main() { panic!() }");
        succeed(&mut build(&place, name, TOOL));
        fs::read(place.path(&format!("{name}.wasm"))).unwrap()
    });
    assert!(here == there);
}

/// Builds a program whose script ends `kiln`, its grandparent, as soon as `words` has been compiled
/// and `data`'s own script has run. Cargo is left to end by itself.
fn interrupt_a_build(place: &Cluster) {
    let both = "words = { path = 'words' }\ndata = { path = 'data' }\n";
    place.write("tool/Cargo.toml", format!("{MANIFEST}[build-dependencies]\n{both}"));
    for name in ["words", "data"] {
        let manifest = format!("[package]\nname = '{name}'\nedition = '2024'\n");
        place.write(&format!("tool/{name}/Cargo.toml"), manifest);
    }
    place.write("tool/words/src/lib.rs", r#"pub static TEXT: &str = "the edited source";"#);
    place.write("tool/data/src/lib.rs", r#"pub static TEXT: &str = env!("TEXT");"#);
    place.write("tool/data/assets/texts/text", "the edited asset");
    let reads = r#"fn main() {
        println!("cargo::rerun-if-changed=assets/texts");
        println!("cargo::rustc-env=TEXT={}", std::fs::read_to_string("assets/texts/text").unwrap());
    }"#;
    place.write("tool/data/build.rs", reads);
    let kills = r#"fn main() {
        if std::fs::remove_file("../interrupt").is_ok() {
            let cargo = std::os::unix::process::parent_id();
            let status = std::fs::read_to_string(format!("/proc/{cargo}/status")).unwrap();
            let kiln = status.lines().find_map(|it| it.strip_prefix("PPid:")).unwrap().trim();
            let kill = format!("echo {cargo} > ../cargo; grep -qx kiln /proc/{kiln}/comm && kill -9 {kiln}");
            std::process::Command::new("sh").args(["-c", &kill]).status().unwrap();
        }
        println!("cargo::rustc-env=TEXT={} {}", words::TEXT, data::TEXT);
    }"#;
    place.write("tool/build.rs", kills);
    place.write("tool/src/main.rs", r#"fn main() { println!(env!("TEXT")) }"#);
    place.write("interrupt", "");
    assert!(!build(place, "tool", TOOL).output().unwrap().status.success());
    let cargo = fs::read_to_string(place.path("cargo")).unwrap().trim().parse().unwrap();
    wait_until("Cargo has ended", || !is_alive(cargo));
}

#[test]
fn an_older_folder_is_noticed_after_a_build_that_was_interrupted() {
    for (folder, file, older, text) in [
        ("words/src", "lib.rs", r#"pub static TEXT: &str = "restored source";"#, "restored source"),
        ("data/assets", "texts/text", "restored asset", "restored asset"),
    ] {
        let (place, folder) = (Cluster::unmade(), format!("tool/{folder}"));
        place.write(&format!("older/{file}"), older);
        interrupt_a_build(&place);
        for (from, to) in [(&*folder, "aside"), ("older", &folder)] {
            fs::rename(place.path(from), place.path(to)).unwrap();
        }
        assert!(is_built_with(&place, "tool", TOOL, text), "{folder}");
    }
}
