"""6.902. guarantees.md, 5: "Revoking reaches copies, re-shares and all that crossed the share". users.md admits that
"until that login ends, he can save it again", but not that the new share then outlasts the login.

Alice logs in, and hands her diary to Bob's node, which keeps the reference and saves it. His share is listed under her
account, and is revoked. The tree then shows nothing of his. He saves the reference again, and she logs out.

Expected: Bob's write is refused.
Got: it succeeds, after both the revocation and the logout.
CONTROL=1 has her log out before he saves again.
"""

from rig import *

with_client()
import grano


async def test():
    acme, his = alone(0), alone(1)
    account = acme.make("acme", "diary", "alice", "--label", "alice")
    login = acme.json("ticket", "login", "acme", account)["ticket"]
    memory, shelf = (
        his.make("bob", "pad", "memory", "--first-contact"),
        his.make("bob", "front", "shelf", "--first-contact"),
    )

    def tree():
        return {it["id"] for it in acme.json("ticket", "list", "acme")}

    async with grano.connect() as her, grano.connect() as him:
        before = tree()
        await her.open(memory).keep(await her.open(login))
        memory, shelf = await him.open(memory), await him.open(shelf)
        await shelf.link(await memory.find(0))
        await shelf.write("while shared")
        (share,) = tree() - before
        acme.ok("ticket", "revoke", "acme", share)
        assert failed(await outcome(shelf.write("revoked"))) and tree() == before
        if CONTROL:
            acme.ok("ticket", "revoke", "acme", login)
        print("saving again:", show(await outcome(shelf.link(memory.find(0)))))
        if not CONTROL:
            acme.ok("ticket", "revoke", "acme", login)
        wrote = await outcome(shelf.write("after the revocation and the logout"))
        print("his write:", show(wrote), "; the diary:", await her.open(account).lines())
        return failed(wrote)


main(test)
