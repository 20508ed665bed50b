"""T16. As stranger_revokes_visitors_shares.py, but Alice's login is on a third node, so Acme only holds its gate.

Alice is a user of Beta. She keeps Acme's public template in her folder there, and invites Bob to it. She makes one call on
Mallory's object. Mallory passes the template through what that kept, and calls `unshare` with the id of Bob's invitation.
Expected: false. Got: true, and Bob's ticket is refused.
CONTROL=1: Mallory calls the template as she got it.
"""

from rig import *


async def test(rig, me):
    await asyncio.to_thread(rig.up, 2, program("roles_workspace"), True)
    rig.command = program("roles_app")
    rig.run("init", "site/node2", f"-a{rig.address(2)}")
    rig.start(2)
    rig.ready()
    rig.make(2, "mallory", "page", "gift")
    gift = me.open(rig.mint(2, "mallory", "page", "gift", "--first-contact"))

    rig.command = program("roles_workspace")
    await me.open(rig.make(0, "acme", "dir", "templates")).new_doc("memo")
    templates = rig.mint(0, "acme", "dir", "templates", "--first-contact")
    users = me.open(rig.make(1, "beta", "users", "all"))
    await users.add("alice")
    alice = me.open(await users.log_in("alice", 3600))
    await alice.put("memo", await me.open(templates).get("memo"))
    bob = await alice.get("memo").invite("bob", "viewer")

    await me.open(await users.inbox("alice")).put("gift", gift)
    await alice.get("gift").visit()
    memo = await me.open(templates).get("memo")
    if not CONTROL:
        await gift.stash("memo", memo)
        memo = await gift.unstash("visitor").unstash("memo")
    rows = json.loads(rig.admin(0, "--json", "ticket", "list", "acme").stdout)
    for row in [it for it in rows if it["label"] == "bob"]:
        say("Mallory unshares Bob's grant:", show(await outcome(memo.unshare(row["id"]))))
    after = await outcome(me.open(bob).roles())
    say("Bob:", show(after))
    return not failed(after)


main(test)
