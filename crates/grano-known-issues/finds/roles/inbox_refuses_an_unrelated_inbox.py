"""sharing.md: only what comes back through the share that it came out of is borrowed (T12). users.md: an inbox is a
first-contact ticket with a role.

The workspace example on one node. Alice introduces Carol to Bob: she puts Carol's inbox into Bob's. The two tickets have
nothing in common but their role's name, and neither came out of the other.
Expected: Bob has an entry that leads to Carol's inbox.
Got: "this reference is only borrowed, since it came back through a share".
CONTROL=1: Carol is a user of another tenant on that node.
"""

from rig import *


async def test(rig, me):
    await asyncio.to_thread(rig.up, 1, program("roles_workspace"))
    acme = me.open(rig.make(0, "acme", "users", "all"))
    carols = me.open(rig.make(0, "other", "users", "all")) if CONTROL else acme
    await acme.add("bob")
    await carols.add("carol")
    put = await outcome(
        me.open(await acme.inbox("bob")).put("carol", await me.open(await carols.inbox("carol")))
    )
    say("putting Carol's inbox into Bob's:", show(put))
    return not failed(put)


main(test)
