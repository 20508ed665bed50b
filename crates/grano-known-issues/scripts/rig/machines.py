"""Further machines, as network namespaces. The script's own is their router."""

import asyncio
import fcntl
import os
import struct
import subprocess
import threading

from . import Node, must, run, shell, soon


class Machine:
    """It has the address 10.0.N.2."""

    def __init__(self, number: int) -> None:
        pid = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        assert soon(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"))
        self.enter, net = ["nsenter", "--target", str(pid), "--net"], f"10.0.{number}"
        shell(f"""echo 1 >/proc/sys/net/ipv4/ip_forward
            ip link add name to{number} type veth peer name eth0 netns {pid}
            ip address add {net}.1/24 dev to{number}; ip link set to{number} up""")
        self.shell(f"""ip link set lo up
            ip address add {net}.2/24 dev eth0; ip link set eth0 up; ip route add default via {net}.1""")

    def shell(self, command: str) -> str:
        return must(run(*self.enter, "sh", "-ec", command))

    def node(self, name: str, host: str) -> Node:
        """Starts a node here."""
        node = Node.init(name, host=host)
        node.prefix = self.enter
        node.start()
        assert soon(lambda: node.run("tenant", "add", "carol").returncode == 0)
        return node


def ring_of_machines() -> tuple[list[Node], list[Machine]]:
    """A ring with each node on a machine of its own. Returns the nodes and the machines."""
    machines = [Machine(number) for number in (1, 2, 3)]
    nodes = [Node.init(f"node{number}", host=f"10.0.{number}.2") for number in (1, 2, 3)]
    for node, machine in zip(nodes, machines, strict=True):
        others = [other for other in nodes if other is not node]
        node.set(keepers=others, keeps_for=others)
        node.prefix = machine.enter
        node.start()
    assert soon(lambda: nodes[0].run("tenant", "add", "carol").returncode == 0)
    return nodes, machines


def delay_routing(seconds: float) -> None:
    """Delays what passes between a ring's machines. Not every kernel has netem, so it goes through this script."""
    tunsetiff, tun_without_header = 0x400454CA, 0x1001
    tun, loop = os.open("/dev/net/tun", os.O_RDWR), asyncio.new_event_loop()
    fcntl.ioctl(tun, tunsetiff, struct.pack("16sH", b"slow", tun_without_header))
    shell("""ip link set slow up; ip route add default dev slow table 1
        echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter
        for number in 1 2 3; do ip rule add iif to$number table 1; done""")
    loop.add_reader(tun, lambda: loop.call_later(seconds, os.write, tun, os.read(tun, 1 << 16)))
    threading.Thread(target=loop.run_forever, daemon=True).start()
