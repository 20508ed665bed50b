"""Promise (F12, M5, J8; stopping.md, files.md): a move waits 4 s for running methods, and then cuts them short. A break or a
move ends a transfer with an error, and `retry` goes on after each break.

Steps: a saved type that does not follow has three `This` methods: one saves each job of its caller's stream, one asks an
object of its caller's, and one sleeps. A Python client calls each, the first inside `retry`, and they wait. Then
`grano drain` hands the tenant to a keeper. CONTROL=1 uses `grano tenant move` in its place. SPLIT=1 cuts the home off
from its keepers instead, so that one takes over.

Expected: each call fails as the reference breaks, and `retry` goes on at the keeper. Got: `broken` completes, but no call
is answered and `retry` stands still, even after `undrain`. Only waking a method ends its call, with an error.
"""

from rig import *

PY = r"""
import asyncio, json, os, grano
async def quiet():
    yield "first"
    await asyncio.Event().wait()
class Person:
    async def decide(self): await grano.caller_gone()
async def main():
    async with grano.connect() as me:
        kept, ended, tries = me.keep_open(open("desk.ticket").read()), {}, []
        desk = await kept.get()
        def attempt(desk):
            tries.append(1)
            return desk.consume(me.stream(quiet()))
        async def note(name, reply):
            try: await reply
            except grano.Error as error: ended[name] = type(error).__name__
        work = dict(retry=kept.retry(attempt), approve=desk.approve(me.host(Person())), nap=desk.nap())
        tasks = [asyncio.create_task(note(*it)) for it in work.items()]
        await asyncio.sleep(1)
        print("waiting", flush=True)
        why = await grano.broken(desk)
        await asyncio.sleep(30)
        print(json.dumps(dict(broke=str(why), ended=ended, tries=len(tries), served=await kept.get().jobs())), flush=True)
        os._exit(0)
asyncio.run(main())
"""
RULES = """table inet split {\n chain output {\n type filter hook output priority 0;
    meta skgid 60000 th dport 7100 drop\n meta skgid { 60001, 60002 } ip daddr 10.0.0.1 th dport 7100 drop\n }\n}\n"""


def test(rig):
    rig.up(3, app())
    rig.make(0, "carol", "desk", "desk")
    client = rig.spawn(rig.program("py", PY), stdout=subprocess.PIPE, text=True)
    assert client.stdout.readline() == "waiting\n"
    if CONTROL:
        rig.admin(0, "tenant", "move", "carol", rig.addresses[1])
    elif os.environ.get("SPLIT") == "1":
        subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
    else:
        rig.admin(0, "drain")
        time.sleep(10)
        rig.admin(0, "undrain")
    seen = json.loads(client.communicate(timeout=80)[0])
    print("30 s after the break:", seen)
    return seen["tries"] > 1 and len(seen["ended"]) == 2


main(test)
