"""Promise (J1, J8; clients.md): a Python client opens tickets, and `keep_open` opens one again after every break. It only
has to stay on one event loop.

Steps: a program runs its client in a thread, `Thread(target=lambda: asyncio.run(main())).start()`, and its main thread
then ends, which leaves the process running. The ticket has an IP address. CONTROL=1 joins the thread.

Expected: the call works. Got: it never dials, and fails with "did not answer within a lease". Python shuts every
ThreadPoolExecutor when the main thread ends, and the client looks up even IP addresses in one.
"""

from rig import *

PY = r"""
import asyncio, json, os, threading, grano
async def main():
    await asyncio.sleep(0.2)
    async with grano.connect() as me:
        try: print(json.dumps(await me.open(open("doc.ticket").read()).append("x")))
        except grano.Error as error: print(json.dumps(repr(error)))
thread = threading.Thread(target=lambda: asyncio.run(main()))
thread.start()
if os.environ.get("CONTROL") == "1": thread.join()
"""


def test(rig):
    rig.up(1)
    rig.make(0, "carol", "document", "doc")
    done = rig.py(PY)
    print(told(done), done.stderr.splitlines()[-1:])
    return told(done) == 1


main(test)
