"""T13: revoking a first-contact ticket ends only the references opened from it, and not what was returned or minted.

The workspace example. Dave has a first-contact ticket for a folder of templates, which Alice keeps in her home. She logs
in, and hands that to Bob, who keeps it too. Bob takes a template out of it, and has the folder mint a ticket. Dave
revokes the first-contact ticket. Before that, a stranger who has only that ticket tries to unshare Bob's other invitation.
Expected: Bob's template and ticket go on working, and the stranger revokes nothing (T16).
Got: both are revoked, and so is the invitation.
CONTROL=1: Alice uses an ordinary ticket for her home in place of a login.
"""

from rig import *


async def test(rig, me):
    await asyncio.to_thread(rig.up, 1, program("roles_workspace"))
    await me.open(rig.make(0, "dave", "dir", "templates")).new_doc("memo")
    contact = rig.mint(0, "dave", "dir", "templates", "--first-contact")
    account, bob = rig.make(0, "acme", "dir", "alice"), me.open(rig.make(0, "acme", "dir", "bob"))
    alice = me.open(account if CONTROL else rig.admin(0, "ticket", "login", "acme", account).stdout.strip())
    await alice.put("templates", me.open(contact))
    await bob.put("templates", await alice.get("templates"))
    memo, ticket = await bob.get("templates").get("memo"), await bob.get("templates").invite("carl", "viewer")
    await bob.get("templates").invite("erin", "viewer")
    rows = json.loads(rig.admin(0, "--json", "ticket", "list", "dave").stdout)
    unshared = await me.open(contact).unshare(next(it["id"] for it in rows if it["label"] == "erin"))
    say("the stranger's unshare:", unshared)
    rig.admin(0, "ticket", "revoke", "dave", contact)
    after = [await outcome(memo.roles()), await outcome(me.open(ticket).get("memo").roles())]
    say([show(it) for it in after])
    return not unshared and not any(map(failed, after))


main(test)
