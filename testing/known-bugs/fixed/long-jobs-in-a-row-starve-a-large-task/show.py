#!/usr/bin/env python3
"""A large task of 4 s never runs while another user runs jobs of 8 s, one after another.

    show.py KILN [--control]

In the control, the other user's tasks belong to one job.
Exits 1 if the bug shows, 0 if the promise held, and 2 if nothing was proved.
"""
import json, os, random, re, shutil, signal, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor

now = time.monotonic
def say(*words): print(f"[{now() - BEGAN:6.1f}]", *words, flush=True)
BEGAN = now()

class Inconclusive(Exception): pass

class Farm:
    """A farm made as docs/operating.md says. Each machine is an address on loopback."""

    def __init__(self, kiln):
        self.bin, self.tmp = os.path.abspath(kiln), tempfile.mkdtemp(prefix="kiln-show-")
        self.dir, self.procs, self.configs, self.address = f"{self.tmp}/farm", {}, {}, {}
        self.net, self.port = f"127.{random.randint(20, 250)}.{random.randint(1, 250)}", random.randint(12000, 29000)
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("KILN_")}
        self.env.update(KILN_WEB="off", XDG_CACHE_HOME=f"{self.tmp}/cache")

    def place(self, name, machine):
        self.port += 1
        self.address[name] = f"{self.net}.{machine}:{self.port}"
        return f"{name}={self.address[name]}"

    def kiln(self, *args, timeout=60, dir=None, limit=None):
        """Runs one command. Returns its exit code (None if it did not end), its JSON and its standard error."""
        command = [self.bin, "--cluster", dir or self.dir, "--json", "--timeout", f"{timeout}s", *map(str, args)]
        try: done = subprocess.run(command, capture_output=True, text=True, env=self.env, timeout=limit or timeout + 30)
        except subprocess.TimeoutExpired as late: return None, {}, (late.stderr or b"").decode()
        try: return done.returncode, json.loads(done.stdout), done.stderr
        except ValueError: return done.returncode, {"text": done.stdout}, done.stderr

    def must(self, *args, **more):
        code, out, err = self.kiln(*args, **more)
        if code != 0: raise Inconclusive(f"`kiln {' '.join(map(str, args))}` failed: {out} {err[-300:]}")
        return out

    def plan(self, machines, *flags):
        """`machines` gives each node's machine, as a number."""
        nodes = [self.place(name, machine) for name, machine in machines.items()]
        listen = [f'--set={name}:listen="{self.address[name]}"' for name in machines]
        self.must("cluster", "plan", *nodes, "--slots", 2, "--memory", "1GiB", "--disk", "500MiB", *listen, *flags)
        for name in machines:
            shutil.copytree(f"{self.dir}/config/{name}", f"{self.tmp}/{name}")
            self.configs[name] = f"{self.tmp}/{name}/node.toml"

    def up(self, machines, *flags):
        self.plan(machines, *flags)
        self.start(*machines)
        self.must("cluster", "bootstrap")

    def start(self, *names, env={}):
        for name in names:
            with open(f"{self.tmp}/{name}.log", "a") as log:
                self.procs[name] = subprocess.Popen([self.bin, "node", "--config", self.configs[name]], stdout=log,
                                                    stderr=log, env={**self.env, **env})

    def stop(self, *names, how=signal.SIGTERM):
        for name in names: self.procs[name].send_signal(how)
        for name in names: self.procs.pop(name).wait()

    def status(self, timeout=20): return self.kiln("status", timeout=timeout)[1]
    def replicas(self): return [sorted(str(it["node"]) for it in shard["replicas"]) for shard in self.status().get("shards", [])]

    def build(self):
        """Builds guest.rs, which is beside this script, unless SHOW_MODULE names a build of it."""
        if built := os.environ.get("SHOW_MODULE"): return built
        own, self.env = self.env, {**self.env, "XDG_CACHE_HOME": os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")}
        self.must("new", f"{self.tmp}/guest")
        shutil.copy(os.path.join(os.path.dirname(os.path.abspath(__file__)), "guest.rs"), f"{self.tmp}/guest/src/lib.rs")
        self.must("build", f"{self.tmp}/guest", "-o", f"{self.tmp}/guest.wasm", limit=900)   # with the usual toolchain
        self.env = own
        return f"{self.tmp}/guest.wasm"

    def user(self, name, *flags):
        self.must("cluster", "add-user", name, "-o", f"{self.tmp}/{name}", *flags)
        return f"{self.tmp}/{name}"

    def job(self, *args, dir=None):
        """Runs a job that must succeed, and returns its id."""
        job = self.must("submit", *args, dir=dir)["job"]
        self.must("join", job, dir=dir)
        return job

    def signal(self, how, *names):
        for name in names: self.procs[name].send_signal(how)

    def close(self):
        self.stop(*list(self.procs), how=signal.SIGKILL)
        shutil.rmtree(self.tmp, ignore_errors=True)

def until(what, seconds, test):
    deadline = now() + seconds
    while not (value := test()):
        if now() > deadline: raise Inconclusive(f"gave up waiting for {what}")
        time.sleep(0.3)
    return value

def code_of(answer): return answer.get("error", {}).get("code")
def machines(names): return {name: i + 1 for i, name in enumerate(names)}

def main(run):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    farm = Farm(sys.argv[1])
    try: code, verdict = run(farm, "--control" in sys.argv)
    except (Inconclusive, OSError, KeyError) as why: code, verdict = 2, f"INCONCLUSIVE: {why!r}"
    finally: farm.close()
    print(verdict)
    sys.exit(code)

def run(farm, control):
    module = farm.build()
    farm.up(machines("abc"), "--shards", 1, f"--set=memory_bytes={256 << 20}", "--set=a:slots=0", "--set=b:slots=0", "--set=c:slots=4")
    farm.must("cluster", "wait")
    module = farm.must("put", module)["handle"]
    submit = lambda user, mib, script: farm.must("submit", module, "act", script, 0, "--user", user, "--memory", f"{mib}MiB")["job"]
    task, done, ended = "hold 110 work 8000", [], []
    def stream():
        if control: submit("bob", 16, f"spawn 1 - 120 [ {task} ] all 0 " * 40)
        while not done and not control: ended.append(farm.must("join", submit("bob", 120, task)))
    with ThreadPoolExecutor(1) as pool:
        try:
            pool.submit(stream)
            time.sleep(3)
            job, began = submit("ada", 240, "hold 230 work 4000"), now()
            code, out, _ = farm.kiln("join", job, limit=170)
        finally: done.append(True)
    if code == 0: return 0, f"HELD: the large task ended within {now() - began:.0f} s"
    if code is not None: raise Inconclusive(out)
    farm.must("join", job, limit=40)    # it runs once the others stop
    return 1, f"BUG: a task of 4 s had not ended after 170 s, in which {len(ended)} jobs of 8 s did; it ran when they stopped"

main(run)
