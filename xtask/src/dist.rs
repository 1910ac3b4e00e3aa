//! `cargo xtask dist`: an archive of all that a node or a client needs, and a wheel of the same for Python.

use std::{
    env::consts,
    fs,
    io::{self, Write},
    path::Path,
    process::Command,
};

use crate::{Result, build, root, step::run, tools};

/// The wheel's name. Another project has `kiln` on PyPI.
const DISTRIBUTION: &str = "kiln-farm";

/// Where each shell looks for completions, below a prefix such as `/usr/local`.
const COMPLETIONS: [(&str, &str); 3] = [
    ("bash", "share/bash-completion/completions/kiln"),
    ("fish", "share/fish/vendor_completions.d/kiln.fish"),
    ("zsh", "share/zsh/site-functions/_kiln"),
];

/// What is copied from the checkout, by the folder that it goes to.
const COPIED: [(&str, &[&str]); 3] = [
    ("bin", &["target/release/kiln"]),
    ("lib/systemd/system", &["docs/kiln.service"]),
    ("share/doc/kiln", &["README.md", "CHANGELOG.md", "docs", "tools/carry.py"]),
];

pub fn dist() -> Result {
    build()?;
    let name = format!("kiln-{}-{}-{}", env!("CARGO_PKG_VERSION"), consts::ARCH, consts::OS);
    let (staging, archive) =
        (root().join("target/staging"), root().join(format!("target/dist/{name}.tar.gz")));
    let prefix = staging.join(&name);
    run(Command::new("rm").arg("-rf").arg(&prefix))?;
    for (folder, sources) in COPIED {
        let folder = prefix.join(folder);
        fs::create_dir_all(&folder).map_err(about(&folder))?;
        run(Command::new("cp").current_dir(root()).arg("-r").args(sources).arg(folder))?;
    }
    for (shell, path) in COMPLETIONS {
        let file = create(&prefix.join(path))?;
        run(Command::new(prefix.join("bin/kiln")).args(["completions", shell]).stdout(file))?;
    }
    run(Command::new(prefix.join("bin/kiln")).args(["python-client", "install"]).arg(&prefix))?;
    let flags = ["--create", "--gzip", "--owner=0", "--group=0", "--mode=a+rX,go-w", &name];
    run(Command::new("tar").current_dir(&staging).args(flags).stdout(create(&archive)?))?;
    println!("{}", archive.display());
    wheel(&prefix, &staging.join("wheel"))
}

/// pip puts the wheel's program and interpreter where the archive has them in `prefix`.
fn wheel(prefix: &Path, folder: &Path) -> Result {
    let version = env!("CARGO_PKG_VERSION");
    let inside = |ending: &str| {
        folder.join(format!("{}-{version}.{ending}", DISTRIBUTION.replace('-', "_")))
    };
    run(Command::new("rm").arg("-rf").arg(folder))?;
    let copy = |source: &Path, to: &Path| {
        fs::create_dir_all(to).map_err(about(to))?;
        run(Command::new("cp").arg("-r").arg(source).arg(to))
    };
    copy(&root().join("sdk/python/kiln"), folder)?;
    run(Command::new("rm").arg("-rf").arg(folder.join("kiln/__pycache__")))?;
    copy(&prefix.join("bin/kiln"), &inside("data/scripts"))?;
    copy(&prefix.join("share/kiln"), &inside("data/data/share"))?;

    let versions =
        Command::new("readelf").arg("--version-info").arg(prefix.join("bin/kiln")).output();
    let versions = versions.map_err(about("readelf".as_ref()))?.stdout;
    let libc =
        newest_glibc(&String::from_utf8_lossy(&versions)).ok_or("`kiln` does not use glibc")?;
    let guide = root().join("docs/python-guide.md");
    let guide = fs::read_to_string(&guide).map_err(about(&guide))?;
    let metadata = format!(
        "Metadata-Version: 2.1\nName: {DISTRIBUTION}\nVersion: {version}\n\
         Summary: Runs Python pipelines across a build farm\nRequires-Python: >=3.11\n\
         Classifier: Typing :: Typed\nDescription-Content-Type: text/markdown\n\n{guide}"
    );
    let tag = format!("py3-none-manylinux_2_{libc}_{}", consts::ARCH);
    let wheel =
        format!("Wheel-Version: 1.0\nGenerator: xtask\nRoot-Is-Purelib: false\nTag: {tag}\n");
    for (name, text) in [("dist-info/METADATA", metadata), ("dist-info/WHEEL", wheel)] {
        create(&inside(name))?.write_all(text.as_bytes()).map_err(about(&inside(name)))?;
    }
    run(tools::wheel()?.args(["pack", "--dest-dir", "target/dist"]).arg(folder))
}

/// The minor version of the newest glibc that a program needs, which may be older than the builder's.
fn newest_glibc(version_info: &str) -> Option<u32> {
    let minors = version_info.split("GLIBC_2.").skip(1);
    minors.filter_map(|it| it.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok()).max()
}

fn create(path: &Path) -> std::result::Result<fs::File, String> {
    fs::create_dir_all(path.with_file_name(""))
        .and_then(|()| fs::File::create(path))
        .map_err(about(path))
}

fn about(path: &Path) -> impl Fn(io::Error) -> String {
    move |error| format!("{}: {error}", path.display())
}

#[test]
fn a_wheel_asks_for_the_newest_glibc_that_its_program_needs() {
    let listed = "Name: GLIBC_2.9  Name: GLIBC_2.34  Name: GCC_4.2.0  3 (GLIBC_2.2.5)";
    assert_eq!(newest_glibc(listed), Some(34));
}
