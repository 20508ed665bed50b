#!/usr/bin/env python3
"""C8 ("If either command fails, repeat it"), K1, C5: a node that is killed starts again.

Five nodes. node1 retires, so node0 replaces it as a keeper. The disks take 0.3 s for a sync, and node0 is killed in the
middle of the change and started again. The operator repeats `retire` at once, and again when node0 is ready.
Later node0 is restarted.

Expected: it starts.
Got: its `grano.toml` names three keepers, and each start exits with 78, which systemd does not retry.
CONTROL=1 kills nothing.
"""
import threading
from rig import *


def keepers(node: Node) -> list[str]:
    return re.findall(r'"([0-9a-f]{64})@', re.search(r"(?ms)^keepers = \[.*?\]", node.text("grano.toml"))[0])


def slow_down(node: Node) -> None:
    subprocess.Popen(["strace", "-fqqo", os.devnull, "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=300ms",
                      "-p", str(node.process.pid)], stderr=subprocess.DEVNULL)


def test() -> list[str]:
    home, leaving, *_ = nodes = fleet(5)
    ticket = home.document("carol")
    for node in nodes:
        slow_down(node)
    time.sleep(1)
    retire = lambda: leaving.run("fleet", "retire", leaving.key).returncode == 0
    first = threading.Thread(target=retire)
    first.start()
    soon(lambda: len(home.json("status")["ledgers"][0]["members"]) == 3, what="the change", every=0)
    if not CONTROL:
        home.kill()
        slow_down(home.start())
        home.wait_up()
        retire()
        say(len(keepers(home)), "keepers are saved")
        home.wait_ready()
    first.join()
    soon(retire, 60, what="the retirement")
    leaving.stop(signal.SIGTERM)
    home.wait_ready()
    must(call(ticket, "append", "confirmed"))
    home.stop(signal.SIGTERM)
    home.start()
    if soon(lambda: home.process.poll() is not None or home.serves(), what="the start") and home.process.poll() is None:
        return []
    return [f"with {len(keepers(home))} `keepers` it exits with {home.process.returncode}: {home.log().splitlines()[-1]}"]


main(test)
