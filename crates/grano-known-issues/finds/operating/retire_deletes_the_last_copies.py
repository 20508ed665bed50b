"""C8, K2: `retire` "has others take the node's place as a keeper", and only then says to delete the node's folder.

node0's two first keepers have been retired, so two others keep its ledger. Its machine is lost, and is rebuilt from the
folder that `grano init` wrote, as a container is whose volume is lost. So it says `starting, waiting for` the retired two,
while a keeper serves its tenant, who goes on writing. The operator, who is shrinking the fleet, retires those two keepers.

Expected: `retire` refuses, as it does if node0 is down. One of them is even serving node0's tenant.
Got: both exit with 0: "has no tenants, keeps no ledger and has left the fleet. Stop it, delete its folder". Those folders
were the only copies of the ledger, so its confirmed writes are lost.
CONTROL=1 leaves node0 down, and rebuilds it from its latest folder once the retirements have been refused.
"""

from rig import *


def keepers_of(node, nodes):
    listed = re.search(r"(?ms)^keepers = \[.*?\]", node.text("grano.toml"))[0]
    return [other for other in nodes if other.key in listed]


def test():
    home, *others = nodes = fleet(8, start=False, threads=1)
    shutil.copytree(home.folder, work("safe"))
    start_all(nodes)
    for node in keepers_of(home, others):
        node.ok("fleet", "retire", node.key)
        node.stop(signal.SIGTERM)
        others.remove(node)
    ticket, keepers = home.document("carol"), keepers_of(home, others)
    home.lose_machine()
    if not CONTROL:
        shutil.rmtree(home.folder)
        shutil.copytree(work("safe"), home.folder)
        home.start().wait_up()
    soon(lambda: call(ticket, "append", "confirmed").returncode == 0, what="the takeover")
    time.sleep(4)
    said = []
    for node in keepers:
        served, done = node.tenants(), node.run("fleet", "retire", node.key)
        say(node.name, "serves", served, "and retire says:", brief(done.said))
        said += [f"{node.name} served {served}, and retire said: {done.said}"] * (done.returncode == 0)
    if not said:
        home.process or home.start().wait_ready()
        return [] if "confirmed" in call(ticket, "read").stdout else ["the text is lost"]
    if len(said) < 2:
        return said
    for node in keepers:
        node.stop(signal.SIGTERM)
        shutil.rmtree(node.folder)
        others.remove(node)
    copies = [
        node.name
        for node in others
        if any(it["home"] == home.key and it["applied"] for it in node.json("status")["ledgers"])
    ]
    read = call(ticket, "read")
    return said + [f"the nodes that have a copy of the ledger: {copies}", f"the ticket says: {read.said}"]


main(test)
