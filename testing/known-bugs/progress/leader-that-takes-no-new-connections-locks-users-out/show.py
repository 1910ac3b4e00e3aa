#!/usr/bin/env python3
"""show.py KILN [--control]. Needs root, `unshare`, `ip` and `iptables`.

A leader's port stops taking new connections, and its old ones go on. In the control it is also paused, so that it is silent on the old ones too."""
import json, os, shutil, subprocess, sys, tempfile, time
if not os.environ.get("INSIDE"): os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})
binary, control, folder, nodes = os.path.abspath(sys.argv[1]), "--control" in sys.argv, tempfile.mkdtemp(), {}
env = {**os.environ, "KILN_CLUSTER": f"{folder}/c", "KILN_WEB": "off", "XDG_CACHE_HOME": f"{folder}/cache"}
def sh(*args): subprocess.run(args, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=env)
def kiln(*args, timeout=20):
    began = time.time()
    try: p = subprocess.run([binary, "--json", "--timeout", f"{timeout}s", *args], capture_output=True, text=True, env=env, timeout=timeout + 15)
    except subprocess.TimeoutExpired: return False, {"error": {"message": "still waiting"}}, time.time() - began
    return p.returncode == 0, json.loads(p.stdout or "{}"), time.time() - began
def put():
    with open(f"{folder}/f", "wb") as f: f.write(os.urandom(20_000))
    return kiln("put", f"{folder}/f")

def main():
    sh("ip", "link", "set", "lo", "up")
    hosts = {name: f"127.0.0.{i + 2}" for i, name in enumerate("abcde")}
    sh(binary, "cluster", "plan", "--disk", "1GiB", "--memory", "1GiB", "--slots", "2", *[f"{n}={h}:{7400 + ord(n)}" for n, h in hosts.items()], *[f'--set={n}:machine="{n}"' for n in hosts])
    for n in hosts: nodes[n] = subprocess.Popen([binary, "node", "--config", f"{folder}/c/config/{n}/node.toml"], stderr=open(f"{folder}/{n}.log", "w"))
    if not (kiln("cluster", "bootstrap", timeout=60)[0] and kiln("cluster", "wait", timeout=60)[0] and put()[0]): return 2, "INCONCLUSIVE: no cluster"
    leader = kiln("status")[1]["shards"][0]["leader"]; port = str(7400 + ord(leader))
    sh("iptables", "-A", "INPUT", "-p", "tcp", "--dport", port, "--syn", "-j", "DROP")
    if control: nodes[leader].send_signal(19)
    began = time.time()
    while time.time() - began < 80:
        ok, out, took = put(); print(f"{time.time() - began:.0f} s: put", "succeeded" if ok else out.get("error"), flush=True)
        if ok: return 0, f"HELD: a put succeeded {time.time() - began:.0f} s after the fault"
    print("status:", json.dumps(kiln("status", timeout=8)[1])[:900])
    nodes[leader].kill(); ok, _, took = put()
    if not ok: return 2, "INCONCLUSIVE: killing the leader did not help"
    return 1, f"BROKEN: no put succeeded for 80 s while {leader} led and four nodes were in reach; one took {took:.1f} s once {leader} was killed"

try: code, verdict = main()
except Exception as error: code, verdict = 2, f"INCONCLUSIVE: {error!r}"
finally:
    for p in nodes.values(): p.kill(); p.wait()
    shutil.rmtree(folder)
print(verdict); sys.exit(code)
