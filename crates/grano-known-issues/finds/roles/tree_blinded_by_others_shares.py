"""users.md: after a stolen login, "look through `grano ticket tree TENANT ACCOUNT`". Q12: a grant can have 100,000 descendants.

The workspace example on a fleet of three nodes. Alice and Bob are users at Acme, and each has a document of Dave's, who is
on another node. Bob makes 20,001 invitations to his. A thief with Alice's login makes one to hers.
Expected: the tree of Alice's account shows the thief's invitation. It has three grants in all.
Got: it fails, now and at each later try, and shows nothing of that node. So it does for every account at Acme.
CONTROL=1: Bob makes 19,000.
"""

from rig import *


async def test(rig, me):
    await asyncio.to_thread(rig.up, 3, program("roles_workspace"))
    users, logins = me.open(rig.make(0, "acme", "users", "all")), {}
    for name in "alice", "bob":
        await users.add(name)
        logins[name] = me.open(await users.log_in(name, 3600))
        await logins[name].put("doc", me.open(rig.make(1, "dave", "doc", name)))
    await logins["alice"].get("doc").invite("thief", "editor")
    doc, count = await logins["bob"].get("doc"), 19_000 if CONTROL else 20_001
    for start in range(0, count, 500):
        await asyncio.gather(*[doc.invite("guest", "viewer") for _ in range(min(500, count - start))])
    rows = json.loads(rig.admin(0, "--json", "ticket", "list", "acme").stdout)
    account = next(it["id"] for it in rows if it["label"] == "alice" and not it["login"])
    for _ in range(2):
        tree = await asyncio.to_thread(rig.admin, 0, "ticket", "tree", "acme", account, check=False)
        say(f"exit code {tree.returncode}\n{tree.said}")
    return tree.returncode == 0 and "thief" in tree.stdout


main(test)
