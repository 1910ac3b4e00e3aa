"""Changes the scheduling of the views' threads from outside. Its argument picks the trial."""
import ctypes, glob, json, os, struct, subprocess, sys, tempfile
from pathlib import Path
import native as n
n.BUILDS["compiles"] = (99, *n.BUILDS["compiles"][1:])
n.BUILDS["short"] = (600, *n.BUILDS["short"][1:])
trial, top = int(sys.argv[1]), Path(tempfile.mkdtemp())
K, OLD = (os.path.abspath(it + "/target/release/kiln") for it in (".", "../start"))
def schedule(policy, nice, slice_ns):
    for node in json.loads((top / "c/cluster.json").read_text())["nodes"]:
        for t in glob.glob(f"/proc/{node['pid']}/task/*"):
            try:
                if Path(t, "comm").read_text() == "kiln-views\n":
                    attr = struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, slice_ns, 0, 0)
                    assert ctypes.CDLL(None).syscall(314, int(Path(t).name), attr, 0) == 0
            except OSError: pass
def show(name, t): print(name, "%.2f %.1f" % t, end="; ", flush=True)
if trial == 0:
    with n.cluster(K, top / "c", 3) as image:
        kn = [K, "ninja", "--no-cache", "--image", image]
        for name, rounds in ("short", 2), ("tiny", 1), ("compiles", 1):
            b = n.Build(top, name); print("\n", name)
            if name != "compiles": b.make(*kn)
            for _ in range(rounds):
                show("ninja", b.make("ninja"))
                for what, *how in ("batch", 3, 3, 0), ("other", 0, 3, 0), ("slice", 0, 3, 100000), ("nice", 0, -15, 100000):
                    schedule(*how); show(what, b.make(*kn))
else:
    for rate, ms in [[("1gbit", "4")], [("200mbit", "")]][trial - 1]:
        for kiln in OLD, K:
            print(rate, ms, kiln[-30:], flush=True)
            env = dict(os.environ, LAN_KILN=kiln, LAN_SET="native=true", LAN_RATE=rate, LAN_ROUND_TRIP_MS=ms)
            subprocess.run("timeout 40 bench/slow-lan.sh bench/native_cold.py 2>&1 | tail -2", shell=True, env=env)
