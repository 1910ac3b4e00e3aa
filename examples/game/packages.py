"""Downloads pinned packages with apt and npm, from whichever mirrors this machine is set up for."""

import hashlib
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "kiln/game"

# Each has its kind, its name and version, and the SHA-256 of its archive. Debian's are from Debian 12.
PACKAGES = {
    "clang": ("npm", "@yowasp/clang@22.0.0-git20695-13", "1fb5582be2ef27b0d2452ea5972b59bbc64b6cbbf99c33c4ac3510c60f3f56d6"),
    "scummvm": ("source", "scummvm=2.7.0+dfsg-1", "2ff9f2ad46593cebae3f7a426f012e98b5c74645ad40b3994f8c907846e17cff"),
    "glslang": ("source", "glslang=12.0.0-2", "7cb45842ec1d4b6ea775d624c3d2d8ba9450aa416b0482b0cc7e4fdd399c3d75"),
    "meshoptimizer": ("source", "meshoptimizer=0.18+dfsg-2", "881ea2cc687f1fef5ce70484e0ca6504e13856dd856677749f3763bc685956d3"),
    "wesnoth": ("deb", "wesnoth-1.16-data=1:1.16.9-1", "1012b964bd412a6770685e3324ae3b61e176caff7846192d1ee63d55cd621e26"),
    "models": ("deb", "assimp-testmodels=5.2.5~ds0-1", "526f326186000cd6f631ea806128548a7d3d391abd8149fddc5c4c8513e80b8a"),
    "sky": ("deb", "beneath-a-steel-sky=0.0372-8", "e2a25c880220c26a4dfd42904b878cc655afa1c72895f9c932befbd078622934"),
}


def run(*command, cwd=None, env=None):
    """Gives its standard output. If it fails, so does this program."""
    done = subprocess.run(list(map(str, command)), cwd=cwd, env=env, capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{' '.join(map(str, command))} failed:\n{done.stdout[-2000:]}{done.stderr[-2000:]}")
    return done.stdout


def apt_get():
    """The command for an apt of our own. It needs no root, and also lists source packages."""
    apt = CACHE / "apt"
    settings = [f"Etc::SourceList={apt}/sources.list", "Etc::SourceParts=-", f"State::Lists={apt}/lists", f"Cache={apt}"]
    command = ["apt-get", "-qq", *(f"-oDir::{setting}" for setting in settings)]
    if not (apt / "ready").exists():
        known = run("apt-get", "indextargets", "--no-release-info", "--format=$(REPO_URI)")
        mirror = next((uri for uri in known.split() if re.search("/debian/?$", uri)), None)
        if not mirror:
            sys.exit("apt knows of no Debian mirror. Run this on Debian, or in a container of it.")
        (apt / "lists/partial").mkdir(parents=True, exist_ok=True)
        (apt / "sources.list").write_text(f"deb {mirror} bookworm main\ndeb-src {mirror} bookworm main\n")
        run(*command, "update")
        (apt / "ready").touch()
    return command


def download(name):
    """Gives the path of the package's archive, which is kept in CACHE once it has been checked."""
    kind, package, sha256 = PACKAGES[name]
    archive = CACHE / sha256
    if archive.exists():
        return archive
    print(f"downloading {package}", file=sys.stderr)
    CACHE.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=CACHE) as folder:
        if kind == "npm":
            run("npm", "pack", package, cwd=folder)
        else:
            verb = ["download"] if kind == "deb" else ["source", "--download-only"]
            run(*apt_get(), *verb, package, cwd=folder)
        for path in Path(folder).iterdir():
            if hashlib.sha256(path.read_bytes()).hexdigest() == sha256:
                return path.rename(archive)
    sys.exit(f"{package} does not have the checksum that it is pinned to")


def unpack(name, folder):
    folder.mkdir(parents=True)
    if PACKAGES[name][0] == "deb":
        run("dpkg-deb", "--extract", download(name), folder)
    else:
        run("tar", "--extract", "--strip-components=1", "--no-same-owner", "--file", download(name), cwd=folder)
