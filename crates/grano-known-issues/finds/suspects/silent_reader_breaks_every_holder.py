"""4.906. stopping.md: a reference breaks at a move if *its* "holder is silent for a lease", or its "object cannot work off its
backlog". guarantees.md, 2: an outage of up to 4 s breaks nothing, "nor does a fault of a node that the reference does not depend on".

Bob asks a stock share for a file of 4 MB, 100 times at once, and his process is paused for 7 s, which is under a lease.
The share, which is idle, is moved meanwhile. Alice holds it too, and stores a small file one way each 20 ms.

Expected: her reference follows, and loses nothing.
Got: it breaks, and what it accepted during the move is lost (and counted).
CONTROL=1 has Bob ask for nothing before he is paused.
"""

from rig import *

with_client()
import grano

BOB = """
import asyncio, grano, os, signal, sys
async def main():
    share = await (await grano.connect()).open(sys.argv[1])
    calls = [share.get("big") for _ in range(int(sys.argv[2]))]
    await (calls[0] if calls else share.list())
    print(flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)
    await asyncio.sleep(60)
asyncio.run(main())
"""


async def test():
    nodes = ring(3)
    ticket, me = nodes[0].make("carol", "share", "files"), await grano.connect()
    share, accepted = await me.open(ticket), 0
    await share.put("big", os.urandom(4 << 20))
    bob = spawn(
        [sys.executable, "-c", BOB, nodes[0].mint("carol", "share", "files"), 0 if CONTROL else 100],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    await asyncio.to_thread(bob.stdout.readline)
    await asyncio.sleep(0.5)
    await share.list()
    moving = asyncio.create_task(asyncio.to_thread(nodes[0].ok, "tenant", "move", "carol", nodes[1].address))
    for _ in range(300):
        try:
            grano.oneway(share).put(f"small/{accepted}", b"x")
            accepted += 1
        except grano.Error:
            pass
        await asyncio.sleep(0.02)
    bob.send_signal(signal.SIGCONT)
    await moving
    flushed, stored = await outcome(grano.flush(share)), len(await me.open(ticket).list("small"))
    print(f"Alice's flush: {show(flushed)}; accepted {accepted}, stored {stored}")
    return flushed is None and stored == accepted


main(test)
