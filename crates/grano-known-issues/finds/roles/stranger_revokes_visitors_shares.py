"""T16: `revoke_under` ends only what was minted under the caller's access. "Nothing counts as minted under the access of a
call that came through no grant." security.md: any other node "has only the references that were given to its tenants".

Acme runs the workspace example, and has a first-contact ticket for a folder of templates. A template comes out of it
through no grant. Alice has invited Bob to her own document. Mallory has only that ticket, Alice's inbox, and a node of her
own. She puts an object of hers into the inbox, and Alice makes one call on it, with no arguments. That method keeps
`grano::this()`. Mallory fetches the template through what it kept, and calls the template's `unshare` with the ids of Bob's
invitation and of Alice's login. (An id "is no secret".)
Expected: false, twice. Alice has given Mallory nothing.
Got: true, twice. Bob's ticket is refused for good, and Alice is logged out.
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
    await alice.new_doc("plan")
    bob = await alice.get("plan").invite("bob", "viewer")

    await me.open(await users.inbox("alice")).put("gift", gift)
    await alice.get("gift").visit()
    memo = await me.open(templates).get("memo")
    if not CONTROL:
        await gift.stash("memo", memo)
        memo = await gift.unstash("visitor").unstash("memo")
    rows = json.loads(rig.admin(0, "--json", "ticket", "list", "acme").stdout)
    for row in [it for it in rows if it["label"] == "bob"] + [it for it in rows if it["login"]]:
        say(f"Mallory unshares {row['label']}'s grant:", show(await outcome(memo.unshare(row["id"]))))
    after = [await outcome(me.open(bob).roles()), await outcome(alice.remove("nothing"))]
    say("Bob:", show(after[0]))
    say("Alice:", show(after[1]))
    return not any(map(failed, after))


main(test)
