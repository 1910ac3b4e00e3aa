#!/usr/bin/env python3
"""A copy of a node starts 5 s before its network, while another replica is down. It makes way, but joins all the same, and the serving process exits once the copy is stopped.

    show.py KILN [--control]

In the control, the copy's network is up from the start. It needs root, `ip`, `nft`, `unshare` and `nsenter`.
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
        self.port, self.clients, self.mounts = 7400, set(), []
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

    def up(self, machines, *flags, disk="500MiB", volume=None):
        """`machines` gives each node's machine, as a number."""
        nodes = [self.place(name, m) for name, m in machines.items()]
        self.must("cluster", "plan", *nodes, "--slots", 2, "--memory", "1GiB", "--disk", disk, *flags)
        for name in machines if volume else []:
            os.mkdir(f"{self.tmp}/{name}")
            sh("mount", "-t", "tmpfs", "-o", f"size={volume}", "none", f"{self.tmp}/{name}")
            self.mounts.append(f"{self.tmp}/{name}")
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

    def build(self):
        """Builds guest.rs, unless GUEST_WASM names it already built."""
        if built := os.environ.get("GUEST_WASM"): return built
        sh(self.bin, "new", f"{self.tmp}/guest")
        shutil.copy(os.path.join(os.path.dirname(os.path.abspath(sys.argv[0])), "guest.rs"), f"{self.tmp}/guest/src/lib.rs")
        sh(self.bin, "build", f"{self.tmp}/guest", "-o", f"{self.tmp}/guest.wasm")
        return f"{self.tmp}/guest.wasm"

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
        for it in self.mounts: subprocess.run(["umount", "-l", it])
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

def replicas(farm):
    return sorted(it["node"] for it in farm.status()["shards"][0]["replicas"])

def move(farm, name, m):
    """Gives a stopped node a new address."""
    old = farm.address[name]
    farm.place(name, m)
    new = farm.address[name]
    farm.edit(name, r"^(listen|advertise) = .*$", rf'\1 = "{new}"')

def restart(farm, name):
    farm.stop(name); farm.start(name)
    return farm.kiln("cluster", "wait", name, timeout=20, limit=25)

def run(farm, control):
    farm.up({"a": 1, "b": 2, "c": 3}, "--shards", 1)
    tool = farm.must("put", farm.file(WASM))["handle"]
    def submit(): return code_of(farm.kiln("submit", tool, "_start", "[]", "[]", "null", "[]", timeout=15)[1]) or "a job"
    farm.procs["c"].send_signal(signal.SIGSTOP)
    shutil.copytree(f"{farm.tmp}/c", f"{farm.tmp}/copy")
    farm.procs["c"].send_signal(signal.SIGCONT)
    farm.address["copy"] = None; move(farm, "copy", 7)
    farm.kill("b")
    for name in [] if control else "abc": farm.cut(name, "copy")
    farm.start("copy"); time.sleep(5); farm.heal(); time.sleep(8)
    if "may be a copy" not in open(f"{farm.tmp}/copy.log").read(): return 1, "BUG: the copy started"
    say("the copy has refused to start; submit gives", submit(), farm.status().get("problems"))
    farm.stop("copy"); say("the copy has been stopped, as status advises"); time.sleep(15)
    if (code := farm.procs["c"].poll()) is not None: say(f"c exited with {code}, and is started again as its unit would"); farm.start("c"); time.sleep(3)
    if (answer := submit()) == "a job": return 0, "HELD: the shard carried on"
    return 1, f"BUG: the shard stopped, and submit gives {answer}"

main(run)
