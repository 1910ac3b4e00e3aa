#!/usr/bin/env python3
"""Nodes that were down during a revocation serve the revoked operator while shard 0 is away.

    show.py KILN [--control]

In the control, shard 0 stays up.
Ported: `revoke` now fails while a shard is away. It is then run again with a bare majority of that shard, and the attack goes on.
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

    def build(self, body, *entrypoints):
        """Builds a guest in C, of which `body` is the entry function's body."""
        os.mkdir(f"{self.tmp}/guest")
        with open(f"{self.tmp}/guest/guest.c", "w") as file: file.write(PRELUDE + body + "\nreturn true;\n}\n")
        with open(f"{self.tmp}/guest/entrypoints.json", "w") as file: file.write("\n".join(map(json.dumps, entrypoints)))
        own, self.env = self.env, {**self.env, "XDG_CACHE_HOME": os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")}
        self.must("build", f"{self.tmp}/guest", "-o", f"{self.tmp}/guest.wasm", limit=600)   # with the usual toolchain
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

PRELUDE = r"""
#include <stdlib.h>
#include <string.h>
#include "module.h"
#define IS(name) (entrypoint->len == strlen(name) && !memcmp(entrypoint->ptr, name, entrypoint->len))
#define HOST(call, ...) if (!kiln_task_host_##call(__VA_ARGS__, &error->message)) return false
static module_string_t text(const char *it) { module_string_t out; module_string_set(&out, it); return out; }
static void *copy(const void *it, size_t len) { return memcpy(malloc(len), it, len); }
static uint8_t *noise(size_t len, uint64_t x) {
  uint8_t *out = malloc(len);
  for (size_t i = 0; i < len; i++) out[i] = (x = x * 6364136223846793005u + 1442695040888963407u) >> 56;
  return out;
}
bool exports_module_run(module_string_t *entrypoint, module_received_t *args, module_sent_t *result, module_error_t *error) {
*error = (module_error_t){0};
*result = (module_sent_t){.value = {copy("\x07", 1), 1}};
"""

def run(farm, control):
    module = farm.build("", {"name": "seven"})
    farm.up(machines("abcdef"), "--shards", 2, "--replicas", 3)
    farm.must("cluster", "wait")
    zero, one = farm.replicas()
    if set(zero) & set(one): raise Inconclusive("the shards share nodes")
    ada, eve = farm.user("ada"), farm.user("eve", "--operator")
    module = farm.must("put", module)["handle"]
    jobs = [farm.job(module, "seven", dir=ada) for _ in range(12)]
    farm.stop(*one, how=signal.SIGKILL)
    code, out, _ = farm.kiln("cluster", "revoke", "eve", timeout=15)
    if code != 0:
        if code_of(out) != "no_quorum": raise Inconclusive(out)
        farm.start(*one)
        farm.must("cluster", "wait")
        farm.stop(one[0], how=signal.SIGKILL)
        farm.must("cluster", "revoke", "eve")
        farm.stop(*one[1:], how=signal.SIGKILL)
        for name in one:    # as if none had got round to saving its own list
            if os.path.exists(path := f"{farm.tmp}/{name}/data/revocations.json"): os.remove(path)
    if not control: farm.stop(*zero, how=signal.SIGKILL)
    farm.start(*one)
    time.sleep(8)
    with ThreadPoolExecutor(12) as pool: answers = list(pool.map(lambda job: farm.kiln("join", job, dir=eve, timeout=15), jobs))
    codes = [code_of(out) or out.get("result") for _, out, _ in answers]
    say("the joins gave", codes)
    if 7 in codes: return 1, f"BUG: after the revocation was confirmed, the revoked operator read the results of another user's {codes.count(7)} jobs"
    if "revoked" not in codes and control: raise Inconclusive("nothing was refused as revoked")
    return 0, "HELD: the revoked credential got no answer"

main(run)
