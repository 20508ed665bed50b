"""7.903. It worked in 0.5.0, and only the changelog and the API docs of `Forward` say that it no longer does.

A facet forwards to two pads. The first asks Alice for an approval, in an `async fn(&mut self)`. She has just sent it a
line one way through the facet, and her approval writes to the second pad through the facet.

Expected: all calls end.
Got: none does, with no error. The first pad serves nobody any more, not even its owner, for as long as Alice stays.
CONTROL=1 leaves her one-way line out.
"""

from rig import *

with_client()
import grano

WAIT = float(os.environ.get("WAIT", 30))


async def test():
    node = alone(0)
    tickets = [node.make("carol", "pad", name, "--first-contact") for name in ("carol", "first", "second")]
    me, owner = await grano.connect(), await grano.connect()  # A close would wait for the stuck line.
    carol, first, second = [await me.open(it) for it in tickets]
    facet = await carol.router([first, second])

    class Author:
        async def write(self, _):
            if not CONTROL:
                grano.oneway(facet).write(0, "one way")
            await facet.write(1, "approved")

    consulted = await outcome(first.consult(me.host(Author())), WAIT)
    read = await outcome(owner.open(tickets[1]).lines(), 5)
    print("consult:", show(consulted), "; the owner's read:", show(read), "; started:", started())
    return not failed(consulted)


main(test)
