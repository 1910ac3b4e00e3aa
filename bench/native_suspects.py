"""Gives plain Ninja one property of the sandbox at a time, and profiles both. Its argument picks the trial."""
import os, re, subprocess, sys, tempfile, collections
from pathlib import Path
import native as n
n.BUILDS["compiles"] = (102, *n.BUILDS["compiles"][1:])
trial, top, K = int(sys.argv[1]), Path(tempfile.mkdtemp()), os.path.abspath("target/release/kiln")
def sh(c): return subprocess.run(c, shell=True, capture_output=True, text=True).stdout
def show(name, t): print(name, "%.2f %.1f" % t, end="; ", flush=True)
def table(f, key):
    t = collections.Counter()
    for l in sh(f"perf report -i {f} -n --stdio --no-children -g none --sort {key} -t'|' 2>/dev/null").splitlines():
        p = [x.strip() for x in l.split("|")]
        if len(p) > 2 and p[1].isdigit():
            t[re.sub(r"\[.\] |/.*|\.kallsyms", "", " ".join(p[2:2 + key.count(",") + 1]))[:26]] += int(p[1]) / 199
    return t
def profile(b, image):
    kn = [K, "ninja", "--no-cache", "--image", image]
    P = lambda f: ["perf", "record", "-a", "-F199", "-e", "cpu-clock", "-o", f, "--"]
    show("k0", b.make(*kn)); show("k", b.make(*kn)); show("n", b.make("ninja"))
    b.make(*P("/tmp/a"), "ninja"); b.make(*P("/tmp/b"), *kn)
    for key, count in ("comm,dso", 22), ("sym", 32):
        x, y = table("/tmp/a", key), table("/tmp/b", key)
        print("\n" + ";".join(f"{k} {x[k]:.1f}>{y[k]:.1f}" for k, _ in (y - x).most_common(count)))
if trial == 0:
    b = n.Build(top, "compiles")
    plain = (b.folder / "build.ninja").read_text()
    for c, extra in ("cpu", "echo 100000 >$d/cpu.cfs_quota_us"), ("memory", ":"):
        Path(f"/tmp/{c}.sh").write_text(f'd=/sys/fs/cgroup/{c}$(grep :{c}: /proc/self/cgroup | cut -d: -f3)/trial$$; mkdir $d; {extra}; (echo 0 >$d/tasks; exec "$@"); grep -s throttled_time $d/cpu.stat >>/tmp/thr; rmdir $d')
        (b.folder / f"{c}.ninja").write_text(plain.replace("g++", f"sh /tmp/{c}.sh g++"))
    for _ in range(2):
        for name, t in [("plain", "ninja"), ("noaslr", "setarch -R ninja"), ("batch", "chrt -b 0 ninja"), ("quota", "ninja -f cpu.ninja"), ("memcg", "ninja -f memory.ninja")]:
            show(name, b.make(*t.split()))
    print(sh("tail -4 /tmp/thr; grep -m3 -E 'family|model' /proc/cpuinfo"))
else:
    with n.cluster(K, top / "c", 3) as image:
        profile(n.Build(top, ["compiles", "short", "tiny"][trial - 1]), image)
        if trial == 3: n.time_empty(K, image)
    sh(f"rm -rf {top}")
