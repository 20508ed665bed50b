"""P12: a key belongs to one object and ticket. As stranger_revokes_visitors_shares.py, but Mallory then uses a call key.

Alice keeps a public template in her folder. Mallory has it through no grant, passes it through what Alice's one call left,
and appends with the key "rent". Alice then appends with her own key "rent".
Expected: Alice's line is added. Got: her call is refused, since Mallory's key was filed as hers.
CONTROL=1: Mallory calls the template as she got it.
"""

from rig import *


async def test(rig, me):
    await asyncio.to_thread(rig.up, 1, program("roles_workspace"))
    rig.command = program("roles_app")
    rig.run("init", "site/node1", f"-a{rig.address(1)}")
    rig.start(1)
    rig.ready()
    rig.make(1, "mallory", "page", "gift")
    gift = me.open(rig.mint(1, "mallory", "page", "gift", "--first-contact"))

    rig.command = program("roles_workspace")
    users = me.open(rig.make(0, "acme", "users", "all"))
    await me.open(rig.make(0, "acme", "dir", "templates")).new_doc("memo")
    templates = rig.mint(0, "acme", "dir", "templates", "--first-contact")
    await users.add("alice")
    alice = me.open(await users.log_in("alice", 3600))
    await alice.put("memo", await me.open(templates).get("memo"))

    await me.open(await users.inbox("alice")).put("gift", gift)
    await alice.get("gift").visit()
    memo = await me.open(templates).get("memo")
    if not CONTROL:
        await gift.stash("memo", memo)
        memo = await gift.unstash("visitor").unstash("memo")
    say("Mallory:", show(await outcome(memo.append("rent", "Mallory's line"))))
    hers = await outcome(alice.get("memo").append("rent", "Alice's line"))
    say("Alice:", show(hers))
    return not failed(hers)


main(test)
