"""`Access::user`: the label of the account whose login the call came through. "It is None unless that is exactly one login,
and the serving peer's own."

The workspace example. Alice is a user at Acme. Her home has a partner's folder, which has a document of Acme's. She logs
in, fetches the document from there, and comments. Her call came through one login, which is the serving tenant's own.
Expected: "alice: Hello".
Got: "A guest: Hello", if the partner is on another node. So the author changes when the operator moves the partner.
CONTROL=1: the partner stays on Acme's node.
"""

from rig import *


async def test(rig, me):
    await asyncio.to_thread(rig.up, 3, program("roles_workspace"))
    users, doc = me.open(rig.make(0, "acme", "users", "all")), rig.make(0, "acme", "doc", "plan")
    folder = rig.make(0, "partner", "dir", "project")
    await users.add("alice")
    login = await users.log_in("alice", 3600)
    await me.open(folder).put("plan", me.open(doc))
    await me.open(login).put("project", me.open(folder))
    await me.open(login).get("project").get("plan").comment("1", "Hello")
    if not CONTROL:
        await asyncio.to_thread(rig.admin, 0, "tenant", "move", "partner", rig.address(1))
        await asyncio.sleep(2)
    await me.open(login).get("project").get("plan").comment("2", "Hello again")
    lines = aiter(grano.items(me.open(doc).follow(0)))
    lines = [(await anext(lines))[1] for _ in range(2)]
    say(lines)
    return all(line.startswith("alice:") for line in lines)


main(test)
