#!/usr/bin/env python3
"""A busy shard's leader is cut off just as it undoes a drain. Its link returns for a moment, and the new leader takes it for a witness
although the undo is still in its log. One old disk then loses joined jobs. In the control the link stays until it has caught up.

    show.py KILN [--control]

It needs root, `ip`, `tc`, `nft`, `unshare` and `nsenter`. Exits 1 if the bug shows, 0 if the promise held, and 2 if nothing was proved.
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

def run(farm, control):
    farm.up(machines("abcd"), "--shards", 1, "--replicas", 3)
    tool = farm.must("put", farm.file(WASM))["handle"]
    def call(tag): return "submit", tool, "_start", json.dumps([tag]), "[]", "null", "[]"
    def submit(tag):
        job = farm.must(*call(tag))["job"]
        farm.must("join", job)
        return job
    def members(): return sorted(it["node"] for it in farm.status(5).get("shards", [{}])[0].get("replicas", []))
    def log(name): return open(f"{farm.tmp}/{name}.log").read()
    def send(name, how): farm.procs[name].send_signal(how)
    def aside(f, *args): threading.Thread(target=f, args=args, daemon=True).start()
    for i in range(20): submit(os.urandom(1000).hex())
    leader, old = farm.leaders()[0], members()
    (stays, drained), (new,) = [it for it in old if it != leader], set("abcd") - set(old)
    say(f"{leader} leads, {stays} stays, {drained} is drained, {new} is the spare")
    time.sleep(4)
    send(stays, signal.SIGSTOP)
    sh("cp", "-a", f"{farm.tmp}/{stays}/data", f"{farm.tmp}/backup")
    send(stays, signal.SIGCONT)
    time.sleep(2)

    # The spare's link is slow at first, which leaves time to pause `stays` while it catches up.
    link = ["dev", f"v{farm.machine[new]}", "root"]
    sh("tc", "qdisc", "add", *link, "tbf", "rate", "1mbit", "burst", "4kb", "limit", "1mb")
    aside(farm.kiln, "cluster", "drain", drained)
    deadline = now() + 30
    while "replacing a replica" not in log(leader):
        if now() > deadline: raise Inconclusive("the drain did not begin")
        time.sleep(0.003)
    time.sleep(0.07)
    send(stays, signal.SIGSTOP)
    sh("tc", "qdisc", "change", *link, "tbf", "rate", "1gbit", "burst", "1mb", "limit", "1mb")
    # The joint membership is committed, and the leader waits 5 s for `stays`. Users submit jobs meanwhile.
    joint, accepted = now(), []
    def work():
        if farm.kiln(*call(os.urandom(30_000).hex()))[0] == 0: accepted.append(1)
    time.sleep(0.3)
    for _ in range(110): aside(work); time.sleep(0.028)
    time.sleep(max(0, joint + 4.3 - now()))
    # It is cut off just before it goes back to the old voters, so only its own log has that undo.
    def plug(state): sh("ip", "link", "set", f"v{farm.machine[leader]}", *(["master", "br0"] if state else ["nomaster"]))
    plug(False)
    say(f"{leader} is cut off, after {len(accepted)} submits in the joint membership")
    if len(accepted) < 50: raise Inconclusive("this machine submitted too few jobs in time")
    time.sleep(1.5)
    for p in list(farm.clients): p.kill()
    send(stays, signal.SIGCONT)
    until("a new leader", 40, lambda: farm.leaders() not in ([], [None], [leader]))
    time.sleep(1.5)
    def has_ended(): return "erasing a replica" in log(drained)
    say(farm.leaders(), "leads; replicas:", members())

    # The old leader returns for a moment. Its link is slow meanwhile, which leaves time to cut it while it catches up.
    link = ["dev", f"v{farm.machine[leader]}", "root"]
    sh("tc", "qdisc", "add", *link, "tbf", "rate", "1mbit", "burst", "4kb", "limit", "1mb")
    plug(True)
    deadline = now() + 30
    while not has_ended() and now() < deadline: time.sleep(0.01)
    say("the change has", "ended" if has_ended() else "not ended")
    if control: time.sleep(15)
    plug(False)
    sh("tc", "qdisc", "del", *link)
    say(f"{leader} is cut off again; replicas:", members())
    jobs = [submit(f"job {i}") for i in range(3)]
    say("accepted and joined:", jobs)

    # The one bad disk.
    farm.kill(stays)
    send(new, signal.SIGSTOP)
    farm.wipe(stays)
    os.rename(f"{farm.tmp}/backup", f"{farm.tmp}/{stays}/data")
    # What was on its way to the old leader must not arrive after all, so its machine restarts, with its own disk.
    farm.kill(leader)
    plug(True)
    farm.start(stays, leader)
    code, answer, _ = farm.kiln("join", jobs[0], timeout=15)
    say(f"with {new} paused, join says:", code, str(answer)[:300])
    if code_of(answer) == "unknown_task": say("a new job:", submit("later"))
    send(new, signal.SIGCONT)
    time.sleep(10)
    if not farm.status(5).get("nodes"):
        # Nodes and clients can refuse the stale leader for good, since they have seen a later one.
        say("all four are up, and no command works; restarting all")
        farm.stop(*"abcd"); farm.start(*"abcd")
    answers = [farm.kiln("join", job, timeout=20) for job in jobs]
    say("with all up:", [code_of(it[1]) for it in answers], members(), farm.status().get("health"))
    if os.environ.get("SHOW_LOGS"):
        for it in "abcd": print(*(f"{it} {line[:220]}" for line in log(it).splitlines() if re.search("leading|replica", line)), sep="\n")
    if all(it[0] == 0 for it in answers) and code_of(answer) != "unknown_task": return 0, "HELD: no job was lost"
    if any(code_of(it[1]) == "unknown_task" for it in answers):
        return 1, "BUG: jobs that were accepted and joined are unknown_task for good, after one old disk"
    raise Inconclusive(str(answers)[:500])

main(run)
