#!/usr/bin/env python3
"""A replica that was made after a node moved knows no claims, leads with the old twin, and joined jobs are lost

    show.py KILN [--control]

In the control, b keeps its disk when it restarts. It needs root, `ip`, `nft`, `unshare` and `nsenter`.
Exits 1 if the bug shows, 0 if the promise held, and 2 if nothing was proved.
"""
import hashlib, json, os, random, re, shutil, signal, subprocess, sys, tempfile, threading, time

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
        self.nft(m, "add table ip f\nadd chain ip f i { type filter hook input priority 0; }\n")

    def enter(self, m): return ["nsenter", f"--net=/run/netns/m{m}"]
    def nft(self, m, text): sh(*self.enter(m), "nft", "-f", "-", input=text)
    def drop(self, sender, receiver, rule="drop"):
        self.nft(self.machine[receiver], f"add rule ip f i ip saddr 192.0.2.{self.machine[sender]} {rule}\n")
    def reject(self, a, b):
        """A firewall on b answers a's packets with a reset."""
        self.drop(a, b, "tcp flags & rst == 0 reject with tcp reset")
    def cut(self, a, b): self.drop(a, b); self.drop(b, a)
    def heal(self):
        for m in self.made: self.nft(m, "flush chain ip f i\n")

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

    def invite(self, name, m, *flags):
        token = self.must("cluster", "invite", self.place(name, m), *flags)["token"]
        self.must("cluster", "join", token, "-o", f"{self.tmp}/{name}")

    def add(self, name, m, *flags):
        self.invite(name, m, *flags)
        self.start(name)
        self.must("cluster", "wait", name)

    def user(self, name, *flags):
        dir = tempfile.mkdtemp(dir=self.tmp)
        self.must("cluster", "add-user", name, "-o", dir, *flags)
        return dir

    def start(self, *names):
        for name in names:
            with open(f"{self.tmp}/{name}.log", "a") as log:
                command = [*self.enter(self.machine[name]), self.bin, "node", "--config", f"{self.tmp}/{name}/node.toml"]
                self.procs[name] = subprocess.Popen(command, stdout=log, stderr=log, env=self.env)

    def stop(self, *names, how=signal.SIGTERM):
        for name in names: self.procs[name].send_signal(how)
        for name in names: self.procs.pop(name).wait()

    def kill(self, *names): self.stop(*names, how=signal.SIGKILL)
    def wipe(self, name): shutil.rmtree(f"{self.tmp}/{name}/data", ignore_errors=True)
    def edit(self, name, pattern, to):
        with open(f"{self.tmp}/{name}/node.toml") as f: text = f.read()
        with open(f"{self.tmp}/{name}/node.toml", "w") as f: f.write(re.sub(pattern, to, text, flags=re.M))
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
    farm.up(machines("abc"), "--shards", 1)
    tool = farm.must("put", farm.file(WASM))["handle"]
    def submit(): return farm.must("submit", tool, "_start", "[]", "[]", "null", "[]", timeout=20)["job"]
    submit()
    # c's machine stands still, as a suspended VM does, and its disk is copied to a new one.
    farm.place("new", 9)
    old = farm.procs["c"]
    old.send_signal(signal.SIGSTOP)
    for it in "a", "b", "new", "client": farm.cut("c", it)
    shutil.copytree(f"{farm.tmp}/c", f"{farm.tmp}/new")
    for key in "advertise", "listen": farm.edit("new", rf"^{key} = .*$", f'{key} = "{farm.address["new"]}"')
    sh(*farm.enter(farm.machine["new"]), farm.bin, "node", "--config", f"{farm.tmp}/new/node.toml", "--moved")
    farm.start("new")
    farm.must("cluster", "wait")
    farm.stop("b")
    if not control: farm.wipe("b")
    farm.start("b")
    farm.must("cluster", "wait")
    if (leader := farm.leaders()[0]) == "b": raise Inconclusive("b leads")
    say(f"c has moved, b is back, {leader} leads, and status says {farm.status()['health']}")
    time.sleep(2)
    farm.heal()
    for it in "b", "c":
        for other in "a", "new", "client": farm.cut(it, other)
    old.send_signal(signal.SIGCONT)
    say("the old machine wakes, on b's side of a partition")
    time.sleep(20)
    confirmed = {submit() for _ in range(5)}
    for job in confirmed: farm.must("join", job, timeout=30)
    say("five jobs were accepted and joined on a's side")
    farm.kill("c")
    farm.heal()
    time.sleep(15)
    lost = confirmed - {it["job"] for it in farm.must("jobs", timeout=30)["jobs"]}
    if not lost: return 0, "HELD: every accepted job is there"
    code, out, _ = farm.kiln("join", min(lost), timeout=10)
    if code_of(out) != "unknown_task": raise Inconclusive(out)
    return 1, f"BUG: {len(lost)} jobs that were joined are gone, and `join` gives unknown_task"

main(run)
