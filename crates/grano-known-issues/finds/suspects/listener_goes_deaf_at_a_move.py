"""4.461. stopping.md: "a listener would go deaf. A saved type therefore follows by default only if it has no `Unsaved` or
`UntilRestart` field, and no method takes or returns a reference or a stream."

A listener subscribes to a saved object, again after each break. The object's tenant is moved.
KIND=bell (the default) keeps listeners in an `UntilRestart<Vec<Value>>`, and takes them as tickets. KIND=hub takes them as a
`Value`, and holds. KIND=feed has no such field, and keeps them in a task.

Expected: the reference breaks, so it subscribes again and hears the next line.
Got: no break, and it hears nothing more.
CONTROL=1 leaves the move out.
"""

from rig import *

with_client()
import grano

KIND = os.environ.get("KIND", "bell")


async def test():
    nodes = ring(3, app())
    ticket, ears = nodes[0].make("carol", KIND, "news"), nodes[2].make("alice", "pad", "ear")
    async with grano.connect() as me:
        ear, news = await me.open(ears), await me.open(ticket)

        def subscribe():
            return news.subscribe(ear if KIND == "hub" else ears)

        await subscribe(), await news.say("before")
        await asyncio.sleep(1)
        if not CONTROL:
            await asyncio.to_thread(nodes[0].ok, "tenant", "move", "carol", nodes[1].address)
        broke = await outcome(grano.broken(news), 3)
        if not isinstance(broke, TimeoutError):
            news = await me.open(ticket)
            await subscribe()
        await news.say("after")
        await asyncio.sleep(3)
        print("broke:", not isinstance(broke, TimeoutError), "; heard:", started())
        return started() == ["before", "after"]


main(test)
