//! `cargo xtask dist`: an archive of all that a node or a client needs.

use std::{env::consts, fs, io, path::Path, process::Command};

use crate::{Result, build, root, step::run};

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
    let flags = ["--create", "--gzip", "--owner=0", "--group=0", "--mode=a+rX,go-w", &name];
    run(Command::new("tar").current_dir(staging).args(flags).stdout(create(&archive)?))?;
    println!("{}", archive.display());
    Ok(())
}

fn create(path: &Path) -> std::result::Result<fs::File, String> {
    fs::create_dir_all(path.with_file_name(""))
        .and_then(|()| fs::File::create(path))
        .map_err(about(path))
}

fn about(path: &Path) -> impl Fn(io::Error) -> String {
    move |error| format!("{}: {error}", path.display())
}
