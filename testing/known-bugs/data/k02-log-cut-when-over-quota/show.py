#!/usr/bin/env python3
"""A task that fails loses all but the last 4 KiB of its log if its user is over their quota.

    show.py KILN [--control]

In the control, the user has room.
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

    def file(self, seed, size):
        with open(f"{self.tmp}/file{seed}", "wb") as file: file.write(random.Random(seed).randbytes(size))
        return f"{self.tmp}/file{seed}"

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
    module = farm.build("""
        for (int i = 0; i < 1000; i++) {
          char line[100] = "line ";
          for (int j = 5; j < 99; j++) line[j] = 'a' + rand() % 26;
          module_string_t it = text(line); kiln_task_host_log(&it);
        }
        error->message = text("it failed");
        return false;""", {"name": "talk", "caps": ["log"]})
    farm.up(machines("abc"), "--set=store.hold_ms=2000")
    ada = farm.user("ada")
    module = farm.must("put", module)["handle"]
    farm.must("put", farm.file(1, 2_000_000), dir=ada)
    farm.must("quota", "ada", "50MB" if control else "1MB")
    time.sleep(6)
    job = farm.must("submit", module, "talk", dir=ada)["job"]
    code, out, _ = farm.kiln("join", job, dir=ada)
    if out.get("state") != "failed": raise Inconclusive(out)
    lines = len(re.findall(r"line [a-z]{94}", json.dumps(farm.must("logs", job, dir=ada))))
    if lines == 1000: return 0, "HELD: the whole log was kept"
    return 1, f"BUG: the job failed, and {lines} of its 1000 lines of log were kept"

main(run)
