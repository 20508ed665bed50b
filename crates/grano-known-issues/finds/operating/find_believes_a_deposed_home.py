"""C28, K6: `grano tenant find` "shows where a tenant is", and says which keeper has taken over (docs/operating.md).

node0 is cut off from its two keepers, and not from node3. A keeper takes Carol over. She is later moved and removed.
Each time the operator asks node3 where she is.

Expected: one row, which names the keeper; and after the removal, that no node serves her.
Got: two rows, the first or second of which says that node0 serves her, for as long as the cut lasts. After her removal
the command still succeeds with that row. `fleet status` counts her twice too.
CONTROL=1 kills node0 in place of the cut.
"""

from rig import *


def test():
    home, *keepers, asker, _ = fleet(5)
    ticket, port = home.document("carol"), lambda node: node.address.split(":")[1]
    if CONTROL:
        home.kill()
    else:
        ours, theirs = port(home), "{ " + ", ".join(map(port, keepers)) + " }"
        rules = (
            f"tcp dport {ours} drop; tcp dport {theirs} drop; "
            f"udp sport {ours} udp dport {theirs} drop; udp sport {theirs} udp dport {ours} drop;"
        )
        table = f"table inet cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    soon(lambda: any(node.tenants() for node in keepers), what="the takeover")
    keeper = next(node for node in keepers if node.tenants())
    must(call(ticket, "append", "at the keeper"))
    time.sleep(15)
    servers = [row["address"] for row in asker.json("tenant", "find", "carol")["found"]]
    wrong = (
        []
        if servers == [keeper.address]
        else [f"only {keeper.address} serves Carol, and `find` names {servers}"]
    )
    keeper.ok("tenant", "move", "carol", asker.key)
    asker.ok("tenant", "remove", "carol", "--force")
    done = asker.run("tenant", "find", "carol")
    return wrong + [f"after her removal it says: {' '.join(done.said.split())}"] * (done.returncode == 0)


main(test)
