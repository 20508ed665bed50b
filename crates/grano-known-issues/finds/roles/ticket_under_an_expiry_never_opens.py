"""Q12: a grant can have 1,000 ancestors. B6: a ticket works once minting has returned.

The workspace example. A document's holder gives her reference an expiry of an hour. Each holder then invites the next.
Expected: 900 tickets in a row open.
Got: about the 511th is minted, and never opens: "a reference can be behind 1024 gates at most".
CONTROL=1: no expiry.
"""

from rig import *


async def test(rig, me):
    await asyncio.to_thread(rig.up, 1, program("roles_workspace"))
    doc = me.open(rig.make(0, "acme", "doc", "plan"))
    doc = doc if CONTROL else grano.expires_in(doc, 3600)
    for count in range(1, 901):
        doc = await outcome(me.open(await doc.invite("next", "editor")))
        if failed(doc):
            say(f"ticket {count} was minted, and opening it gives", show(doc))
            return False
    return True


main(test)
