#!/usr/bin/env python3
"""show.py KILN [--control]: one of three nodes is on a machine with 300 MiB left, as its cgroup has it.
Commands use 320 MiB, of a limit of 2 GiB. In the control that machine has 2 GiB."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
import time

KILN, CONTROL = os.path.abspath(sys.argv[1]), "--control" in sys.argv[2:]
TOP = tempfile.mkdtemp(prefix="kiln-show-")
ENV = {"PATH": "/usr/local/bin:/usr/bin:/bin", "HOME": TOP, "KILN_CLUSTER": f"{TOP}/cluster"}


def run(*words, check=True, **more):
    done = subprocess.run(words, env=ENV, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=90, **more)
    if check and done.returncode:
        raise RuntimeError(f"{words[:3]}: {done.stderr.strip()}")
    return done


def make_image(*tools):
    """A root with these programs of this machine, laid out as Debian's is."""
    for name in "bin", "lib", "lib64":
        os.makedirs(f"image/usr/{name}")
        os.symlink(f"usr/{name}", f"image/{name}")
    for tool in tools:
        path = shutil.which(tool, path=ENV["PATH"])
        shutil.copy(path, f"image/bin/{tool}")
        for library in re.findall(r"(/\S+) \(0x", run("ldd", path).stdout):
            os.makedirs("image" + os.path.dirname(library), exist_ok=True)
            shutil.copy(library, "image" + library)


def node_pid(name):
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            if f"{TOP}/cluster/config/{name}/" in open(f"/proc/{pid}/cmdline").read():
                return int(pid)
        except OSError:
            pass


def new_cgroup(controller):
    """A child of this process's cgroup. This script knows only cgroup v1."""
    own = re.search(rf":{controller}:(.*)", open("/proc/self/cgroup").read())[1]
    path = f"/sys/fs/cgroup/{controller}{own}/{os.path.basename(TOP)}"
    os.mkdir(path)
    return path


def restart_in(cgroup, name):
    os.kill(node_pid(name), 15)
    while node_pid(name):
        time.sleep(0.1)
    run("sh", "-c", f'echo $$ > {cgroup}/cgroup.procs && exec "$0" cluster up', KILN)


def remove(cgroup):
    run(KILN, "cluster", "down", check=False)
    time.sleep(2)
    for folder, _, _ in os.walk(cgroup, topdown=False):
        os.rmdir(folder)


def run_on_all_nodes(script):
    """Runs a script six times at once, which fills every slot, and gives the errors."""
    from concurrent.futures import ThreadPoolExecutor

    one = lambda n: run(KILN, "exec", "--image", "image", "sh", "-c", script, str(n), check=False)
    return [it.stderr.strip().splitlines()[-1] for it in ThreadPoolExecutor(6).map(one, range(6)) if it.returncode]


def show():
    make_image("sh", "dd", "sleep")
    cgroup = new_cgroup("memory")
    try:
        restart_in(cgroup, "n2")
        open(f"{cgroup}/memory.limit_in_bytes", "w").write("2G" if CONTROL else "300M")
        errors = run_on_all_nodes("sleep 1; /bin/dd if=/dev/zero of=/dev/null bs=320M count=1")
    finally:
        remove(cgroup)
    return bool(errors), f"{len(errors)} of 6 commands that use 320 MiB failed: {errors[:1]}"


try:
    os.chdir(TOP)
    os.umask(0o022)
    run(KILN, "cluster", "up", "--native", "--slots", "2", "--disk-budget", "1GiB")
    is_broken, saw = show()
    code = int(is_broken)
except Exception as error:
    code, saw = 2, f"could not try: {error!r}"
finally:
    run(KILN, "cluster", "down", check=False)
    shutil.rmtree(TOP, ignore_errors=True)
print(saw)
sys.exit(code)
