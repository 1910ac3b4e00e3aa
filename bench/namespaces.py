"""Network namespaces that stand in for machines, so that one can be cut off. They need `ip` and `nft`."""

from __future__ import annotations

import os
import subprocess
import sys
import time
from pathlib import Path

INSIDE_VARIABLE = "KILN_BENCH_NAMESPACE"
# The script's own namespace has all these addresses, and routes between the machines.
OWN_ADDRESSES = "10.128.0.0/9"
DROP_ALL = """table ip cut {
    chain input { type filter hook input priority 0; iifname != lo drop; }
    chain output { type filter hook output priority 0; oifname != lo drop; }
}"""


def isolate_this_script() -> None:
    """Runs the script again in a network namespace of its own, unless it is there already."""
    if not os.environ.get(INSIDE_VARIABLE):
        command = ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv]
        os.execvpe("unshare", command, {**os.environ, INSIDE_VARIABLE: "1"})
    subprocess.check_call("ip link set lo up".split())
    subprocess.check_call(f"ip route add local {OWN_ADDRESSES} dev lo".split())
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    # All connections from here to one machine have the same source address.
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("8192 65535")


class Machine:
    """It lasts as long as the script."""

    def __init__(self, number: int, cores: list[int]) -> None:
        self.address, router, link = f"10.0.{number}.2", f"10.0.{number}.1", f"machine{number}"
        self.holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        while os.readlink(f"/proc/{self.holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.prefix = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net", "taskset", "-c", ",".join(map(str, cores))]
        here = [f"link add {link} type veth peer name eth0 netns {self.holder.pid}"]
        here += [f"address add {router}/30 dev {link}", f"link set {link} up"]
        there = ["link set lo up", f"address add {self.address}/30 dev eth0", "link set eth0 up"]
        there += [f"route add default via {router}"]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(here), text=True, check=True)
        subprocess.run([*self.prefix, "ip", "-batch", "-"], input="\n".join(there), text=True, check=True)

    def cut_off(self) -> None:
        """Its packets are lost in both directions, and no sender is told."""
        subprocess.run([*self.prefix, "nft", "-f", "-"], input=DROP_ALL, text=True, check=True)

    def reconnect(self) -> None:
        subprocess.check_call([*self.prefix, "nft", "flush", "ruleset"])
