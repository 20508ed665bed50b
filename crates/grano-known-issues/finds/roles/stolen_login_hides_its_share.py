"""users.md: "A stolen login can make shares that outlast it. Revoke it first, and then look through `grano ticket tree`."
C4 and T17: that tree, and `holders`, show every ticket, or say that they do not. security.md: another node "cannot prolong
access to anybody else's" objects.

Acme runs the workspace example. Mallory has Alice's login for a moment, and a node of her own, outside Acme's fleet. She
passes Alice's document through a share of her own, and asks it for an editor's invitation. That ticket has two parents:
Alice's account, and Mallory's share. Mallory backs her tenant up, and revokes her share. Acme revokes the login, and then
revokes all that `ticket tree`, `ticket list` and the document's `who` show. Mallory restores her own tenant.
Expected: the invitation is listed and so revoked, or else it never opens again.
Got: no listing has it, none warns, and Mallory then reads and writes Alice's document.
CONTROL=1: Mallory does not revoke her share. The invitation is listed and revoked.
"""

from rig import *


async def test(rig, me):
    await asyncio.to_thread(rig.up, 1, program("roles_workspace"))
    rig.command = program("roles_app")
    rig.run("init", "site/node1", f"-a{rig.address(1)}")
    rig.start(1)
    rig.ready()
    hers = rig.make(1, "mallory", "page", "mine")

    rig.command = program("roles_workspace")
    users = me.open(rig.make(0, "acme", "users", "all"))
    await users.add("alice")
    stolen = await users.log_in("alice", 3600)
    await me.open(stolen).new_doc("plan")

    def rows(*words):
        return json.loads(rig.admin(0, "--json", "ticket", *words).stdout)

    before = rows("list", "acme")
    account = next(it["id"] for it in before if it["label"] == "alice" and not it["login"])

    share = rig.mint(1, "mallory", "page", "mine")
    await me.open(hers).stash("plan", await me.open(stolen).get("plan"))
    invitation = await me.open(share).unstash("plan").invite("mallory", "editor")
    rig.admin(1, "tenant", "backup", "mallory", "backup")
    if not CONTROL:
        rig.admin(1, "ticket", "revoke", "mallory", share)

    rig.admin(0, "ticket", "revoke", "acme", stolen)
    doc = me.open(await users.log_in("alice", 3600)).get("plan")
    holders = await doc.who()
    listed = rows("tree", "acme", account) + rows("list", "acme") + [it["share"] for it in holders]
    say("the tree, the list and `who` show these labels:", sorted({it["label"] for it in listed}))
    for id in {it["id"] for it in listed if it["label"] == "mallory"}:
        say("revoking", id, await doc.unshare(id))

    for words in (
        "tenant remove mallory --force --for-restore",
        "tenant restore backup",
        "ticket reopen mallory --all",
    ):
        rig.admin(1, *words.split())
    wrote = await outcome(me.open(invitation).append("k", "Mallory was here."))
    say("Mallory's write:", show(wrote))
    if not failed(wrote):
        say("Alice's document has", await anext(aiter(grano.items(doc.follow(0)))))
    return failed(wrote) or any(it["may_hide_others"] for it in holders)


main(test)
