"""users.md: "`user()` says who did something"; only those "she hands a reference to" call in her name. `grano::grant`: "an
object that another node has handed out through a share of this peer's does not take on that share's grant".

Mallory is an editor of Acme's board, and has a node of her own. She puts an object of hers into Alice's inbox, and Alice
makes one call on it, with no arguments. That method keeps `grano::this()`. Mallory fetches the board through what it kept,
and subscribes there. The board saves her listener, and later tells it of a document. Mallory writes in that document.
Expected: the line has no user.
Got: "by alice". `access().login()` is Alice's too, so Mallory logs her out.
CONTROL=1: the board keeps the listener in memory, and does not save it.
"""

from rig import *


async def test(rig, me):
    await asyncio.to_thread(rig.up, 2, program("roles_app"), True)
    gift, ear = [
        rig.make(1, "mallory", "page", it) and me.open(rig.mint(1, "mallory", "page", it, "--first-contact"))
        for it in ("gift", "ear")
    ]
    account, board, doc = [
        rig.make(0, "acme", "page", it) and rig.mint(0, "acme", "page", it, "--label", label)
        for it, label in (("home", "alice"), ("board", "owner"), ("doc", "board"))
    ]
    await me.open(board).put("doc", me.open(doc))
    alice = me.open(rig.admin(0, "ticket", "login", "acme", account).stdout.strip())

    await me.open(rig.mint(0, "acme", "page", "home", "--first-contact", "--role", "sender")).put(
        "gift", gift
    )
    await alice.get("gift").visit()
    await gift.stash(
        "board", me.open(rig.mint(0, "acme", "page", "board", "--role", "editor", "--label", "mallory"))
    )
    hers = await gift.unstash("visitor").unstash("board")
    await (hers.pin if CONTROL else hers.lend)("ear", ear)
    await me.open(board).announce("ear", "doc")

    told = await ear.unstash("doc")
    await told.add("I resign.")
    lines = await me.open(doc).read()
    say("the document:", lines)
    say(
        "Mallory logs out:",
        show(await outcome(told.log_out())),
        "and Alice then gets",
        show(await outcome(alice.as_any())),
    )
    return not lines[0].endswith("alice")


main(test)
