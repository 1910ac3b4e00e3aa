#!/usr/bin/env python3
"""Times `kiln run` after a one-line edit, in a project with real crates. Prints JSON.

    bench/edit_loop.py [--kiln target/release/kiln] [--release]

It also times one costly task, to show what the kind of build does to the code's speed.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
EDITS = 5

COSTLY_CRATES = """
texpresso = "2"
image = { version = "0.25", default-features = false, features = ["png", "jpeg", "gif", "webp", "tiff", "exr"] }
"""
COSTLY = """
#[kiln::task(caps(read, write), cache)]
pub async fn thumbnail(file: Blob, side: u32) -> Result<Blob> {
    let image = image::load_from_memory(&file.bytes().await?)?;
    let image = image.resize_exact(side, side, image::imageops::FilterType::Lanczos3).blur(1.0 /*0*/);
    let mut png = std::io::Cursor::new(Vec::new());
    image.write_to(&mut png, image::ImageFormat::Png)?;
    let (side, format) = (side as usize, texpresso::Format::Bc1);
    let mut blocks = vec![0; format.compressed_size(side, side)];
    format.compress(&image.into_rgba8(), side, side, Default::default(), &mut blocks);
    Blob::from_bytes(&[png.into_inner(), blocks].concat())
}
"""
PIPELINE_CRATES = 'regex = "1"\nserde_json = "1"\ntoml = "0.8"\n'
PIPELINE = """
#[derive(serde::Serialize, serde::Deserialize)]
struct Settings { pattern: String }

#[kiln::task(caps(spawn, read), grants(write))]
async fn thumbnails(folder: Tree, side: u32) -> Result<String> {
    let settings: Settings = toml::from_str("pattern = '[.]png$'")?;
    let (pattern, mut tasks) = (regex::Regex::new(&settings.pattern)?, Vec::new());
    for entry in folder.walk().await? {
        if let (Content::File { blob, .. }, true) = (entry.content, pattern.is_match(&entry.name)) {
            tasks.push(kiln::spawn(thumbnail(blob, side)));
        }
    }
    let count = futures::future::try_join_all(tasks).await?.len() as f64 + 1.0 /*1*/;
    Ok(format!("{count} {}", serde_json::to_string(&settings)?))
}
"""


def replace(path, old, new):
    assert old in path.read_text(), f"{path} has no {old}"
    path.write_text(path.read_text().replace(old, new, 1))


def add(crate, dependencies, code):
    replace(crate / "Cargo.toml", "[dependencies]\n", "[dependencies]\n" + dependencies)
    with open(crate / "src/lib.rs", "a") as source:
        source.write(code)


def measure(kiln, project, flags):
    def run(side, *more):
        began = time.monotonic()
        images = ROOT / "examples/textures/images"
        report = json.loads(kiln("run", "--json", *flags, *more, project, "thumbnails", images, str(side)))
        return {"s": round(time.monotonic() - began, 2), "reused": report["tasks_reused"]}

    def edit(crate, mark):
        # No earlier run has made this module, so none has left it compiled.
        replace(crate / "src/lib.rs", f" /*{mark}*/", f" + 0.00{time.time_ns() % 10**6} /*{mark}*/")
        return run(32)

    # Before projects had several modules, the template was one crate.
    costly = project / "counting" if (project / "counting").exists() else project
    add(costly, COSTLY_CRATES, COSTLY)
    add(project, PIPELINE_CRATES, PIPELINE + ("" if costly == project else "use counting::thumbnail;\n"))
    return {
        "first": run(32),
        "no_edit": [run(32) for _ in range(EDITS)],
        "pipeline_edit": [edit(project, 1) for _ in range(EDITS)],
        "costly_edit": [edit(costly, 0) for _ in range(EDITS)],
        "large_images": [run(1024, "--no-cache") for _ in range(3)],
        "load": os.getloadavg()[0],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kiln", default=ROOT / "target/release/kiln")
    parser.add_argument("--release", action="store_true")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as work:
        environment = {**os.environ, "KILN_CLUSTER": f"{work}/cluster"}

        def kiln(*words):
            done = subprocess.run([args.kiln, *words], env=environment, capture_output=True, text=True)
            assert done.returncode == 0, done.stderr
            return done.stdout

        kiln("new", f"{work}/project")
        kiln("cluster", "up", "--dir", f"{work}/cluster", "--nodes", "3", "--slots", "2", "--disk-budget", "1GiB")
        try:
            print(json.dumps(measure(kiln, Path(work, "project"), ["--release"] * args.release)))
        finally:
            kiln("cluster", "down", "--dir", f"{work}/cluster")


if __name__ == "__main__":
    main()
