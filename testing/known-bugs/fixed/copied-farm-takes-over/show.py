#!/usr/bin/env python3
"""A copy of a whole farm takes over the original's shards.

    show.py KILN [--control]

In the control, the copy is not started.
Exits 1 if the bug shows, 0 if the promise held, and 2 if nothing was proved.
"""
import json, os, random, re, shutil, signal, subprocess, sys, tempfile, time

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

    def user(self, name, *flags):
        self.must("cluster", "add-user", name, "-o", f"{self.tmp}/{name}", *flags)
        return f"{self.tmp}/{name}"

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
    farm.up(machines("abcdef"), "--shards", 1)
    farm.must("cluster", "wait")
    farm.stop(*"abcdef")
    copies = [f"copy-{it}" for it in "abcdef"]
    for machine, (name, copy) in enumerate(zip("abcdef", copies), 11):
        shutil.copytree(f"{farm.tmp}/{name}", f"{farm.tmp}/{copy}")
        farm.place(copy, machine)
        farm.configs[copy] = f"{farm.tmp}/{copy}/node.toml"
        with open(farm.configs[copy]) as file: text = file.read()
        text = re.sub(r"^(advertise|listen) = .*$", rf'\1 = "{farm.address[copy]}"', text, flags=re.M)
        with open(farm.configs[copy], "w") as file: file.write(text)
    farm.start(*"abcdef")
    farm.must("cluster", "wait")
    def put(number):
        with open(f"{farm.tmp}/{number}", "wb") as file: file.write(os.urandom(1_000_000))
        return farm.must("put", f"{farm.tmp}/{number}")["handle"]
    handles = [put(it) for it in range(8)]
    if not control: farm.start(*copies)
    time.sleep(30)
    status = farm.kiln("status", timeout=20)[1]
    if status.get("health") == "unavailable" and not control: return 1, f"BUG: the original is unavailable: {status['problems']}"
    addresses = [it["address"] for it in status["nodes"]]
    taken = sum(farm.address[copy] in addresses for copy in copies)
    answers = [farm.kiln("get", it, "-o", f"{farm.tmp}/{it}", timeout=8) for it in handles]
    lost = [code_of(out) for code, out, _ in answers if code != 0]
    if taken: return 1, f"BUG: {taken} copies took the places of the original's nodes, and {len(lost)} of 8 confirmed puts cannot be read: {lost}"
    if lost: raise Inconclusive(lost)
    return 0, "HELD: the original has all its nodes, and every put can be read"

main(run)
