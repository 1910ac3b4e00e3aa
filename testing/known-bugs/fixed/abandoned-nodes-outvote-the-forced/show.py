#!/usr/bin/env python3
"""Two of four replicas are forced. The other two return as one of the first gets an old disk and one is paused, and jobs are lost.

    show.py KILN [--control]

In the control, the two return one at a time while the shard has a leader. It needs root, `ip`, `unshare` and `nsenter`.
Exits 1 if the bug shows, 0 if the promise held, and 2 if nothing was proved.
"""
import json, os, re, shutil, signal, subprocess, sys, tempfile, time

now = time.monotonic
BEGAN = now()
def say(*words): print(f"[{now() - BEGAN:6.1f}]", *words, flush=True)
def sh(*args, input=None): subprocess.run(list(map(str, args)), check=True, stdout=subprocess.DEVNULL, input=input, text=True)
class Inconclusive(Exception): pass

class Farm:
    """A farm made as docs/operating.md says. Each machine is a network namespace on a private bridge. It needs root."""

    def __init__(self, kiln):
        self.bin, self.tmp = os.path.abspath(kiln), tempfile.mkdtemp(prefix="kiln-show-")
        self.dir, self.procs, self.machine, self.address, self.made = f"{self.tmp}/farm", {}, {"client": 250}, {}, set()
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("KILN_")}
        self.env.update(KILN_WEB="off", XDG_CACHE_HOME=f"{self.tmp}/cache", TOKIO_WORKER_THREADS="2")
        self.port, self.clients = 7400, set()
        os.makedirs("/run/netns", exist_ok=True)
        sh("mount", "-t", "tmpfs", "none", "/run/netns")
        sh("ip", "link", "add", "br0", "up", "type", "bridge")
        self.host(250)

    def host(self, m):
        if m in self.made: return
        self.made.add(m)
        sh("ip", "netns", "add", f"m{m}")
        sh("ip", "link", "add", f"v{m}", "type", "veth", "peer", "name", "eth", "netns", f"m{m}")
        sh("ip", "link", "set", f"v{m}", "master", "br0", "up")
        sh("ip", "-n", f"m{m}", "-batch", "-", input=f"addr add 192.0.2.{m}/24 dev eth\nlink set lo up\nlink set eth up\n")

    def enter(self, m): return ["nsenter", f"--net=/run/netns/m{m}"]

    def place(self, name, m):
        self.host(m)
        self.port += 1
        self.machine[name], self.address[name] = m, f"192.0.2.{m}:{self.port}"
        return f"{name}={self.address[name]}"

    def kiln(self, *args, timeout=60, dir=None, limit=None, bin=None):
        """Runs one command. Returns its exit code (None if it did not end), its JSON and its standard error."""
        command = [*self.enter(250), bin or self.bin, "--cluster", dir or self.dir, "--json", "--timeout", f"{timeout}s", *map(str, args)]
        p = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=self.env)
        self.clients.add(p)
        try: (out, err), code = p.communicate(timeout=limit or timeout + 30), p.returncode
        except subprocess.TimeoutExpired: p.kill(); (out, err), code = p.communicate(), None
        self.clients.discard(p)
        try: return code, json.loads(out), err
        except ValueError: return code, {"text": out}, err

    def must(self, *args, **more):
        code, out, err = self.kiln(*args, **more)
        if code != 0: raise Inconclusive(f"`kiln {' '.join(map(str, args))[:200]}` failed: {out} {err[-300:]}")
        return out

    def up(self, machines, *flags, disk="500MiB"):
        """`machines` gives each node's machine, as a number."""
        nodes = [self.place(name, m) for name, m in machines.items()]
        self.must("cluster", "plan", *nodes, "--slots", 2, "--memory", "1GiB", "--disk", disk, *flags)
        for name in machines: shutil.copytree(f"{self.dir}/config/{name}", f"{self.tmp}/{name}", dirs_exist_ok=True)
        self.start(*machines)
        self.must("cluster", "bootstrap")

    def start(self, *names):
        for name in names:
            with open(f"{self.tmp}/{name}.log", "a") as log:
                command = [*self.enter(self.machine[name]), self.bin, "node", "--config", f"{self.tmp}/{name}/node.toml"]
                self.procs[name] = subprocess.Popen(command, stdout=log, stderr=log, env=self.env)

    def stop(self, *names, how=signal.SIGTERM):
        for name in names: self.procs[name].send_signal(how)
        for name in names: self.procs.pop(name).wait()

    def kill(self, *names): self.stop(*names, how=signal.SIGKILL)
    def status(self, timeout=20): return self.kiln("status", timeout=timeout)[1]
    def leaders(self): return [it.get("leader") for it in self.status().get("shards", [])]
    def file(self, data):
        fd, path = tempfile.mkstemp(dir=self.tmp)
        with open(fd, "wb") as out: out.write(data)
        return path
    def close(self):
        for p in list(self.clients): p.kill()
        self.kill(*list(self.procs))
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
    if not os.environ.get("SHOW_UNSHARED"):
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], {**os.environ, "SHOW_UNSHARED": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    farm = Farm(sys.argv[1])
    try: code, verdict = run(farm, "--control" in sys.argv)
    except (Inconclusive, OSError, KeyError, subprocess.CalledProcessError) as why: code, verdict = 2, f"INCONCLUSIVE: {why!r}"
    finally: farm.close()
    print(verdict, flush=True)
    os._exit(code)

# A WASI program that does nothing.
WASM = bytes.fromhex("0061736d01000000010401600000030201000503010001071302066d656d6f72790200065f737461727400000a040102000b")

def run(farm, control):
    farm.up(machines("abcd"), "--shards", 1)
    tool = farm.must("put", farm.file(WASM))["handle"]
    def submit(seconds=10): return farm.kiln("submit", tool, "_start", "[]", "[]", "null", "[]", timeout=seconds)[1].get("job")
    def listed(): return {it["job"] for it in farm.must("jobs", "--limit", 1000, timeout=30)["jobs"]}
    farm.must("join", until("a first job", 30, submit))
    farm.procs["a"].send_signal(signal.SIGSTOP)
    shutil.copytree(f"{farm.tmp}/a/data/ledger", f"{farm.tmp}/old")
    farm.procs["a"].send_signal(signal.SIGCONT)
    farm.kill("c", "d")
    time.sleep(4)
    code, forced, said = farm.kiln("cluster", "force-recover", "a", "b", timeout=10)
    if code != 0: raise Inconclusive(forced)
    if forced.get("fence") != ["c", "d"] or "Stop those nodes" not in said: return 1, "BUG: the operator was not asked to fence c and d"
    accepted = {until("a job", 20, submit) for _ in range(3)}
    for job in accepted: farm.must("join", job, timeout=20)
    say(f"a and b were forced, and {len(accepted)} jobs were accepted and joined")
    # The control fences them as it was asked to. Otherwise they may accept doomed jobs, but must erase nothing.
    for name in "cd" if control else "": shutil.rmtree(f"{farm.tmp}/{name}/data")

    say("now b is paused, a gets its old disk, and c and d are up")
    farm.procs["b"].send_signal(signal.SIGSTOP)
    farm.kill("a")
    shutil.rmtree(f"{farm.tmp}/a/data/ledger")
    os.rename(f"{farm.tmp}/old", f"{farm.tmp}/a/data/ledger")
    farm.start(*"acd")
    job = submit(20)
    say("with b paused, a job was", "accepted" if job else "not accepted")
    if job and control: return 1, "BUG: a job was accepted without b, although c and d had been fenced"
    farm.procs["b"].send_signal(signal.SIGCONT)
    time.sleep(6)
    say("problems:", farm.status(10).get("problems"))
    # a's old disk has cost the new generation one of its two replicas, so it is forced again.
    code, forced, _ = farm.kiln("cluster", "force-recover", "b", timeout=10)
    if named := re.search(r"--accept-loss ([^`]*)`", str(forced)):
        if control: return 1, "BUG: something is at risk, although c and d had been fenced"
        farm.must("cluster", "force-recover", "b", "--accept-loss", named[1])
    if not (lost := accepted - listed()): return 0, "HELD: every accepted job is there"
    return 1, f"BUG: {len(lost)} of {len(accepted)} accepted jobs are gone, and `join` gives {code_of(farm.kiln('join', min(lost), timeout=5)[1])}"

main(run)
