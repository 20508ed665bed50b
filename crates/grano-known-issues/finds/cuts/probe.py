import asyncio, os, sys, time, signal
from asyncio import to_thread
import rig
rig.with_client()
import grano
case, how = sys.argv[1:3]
T=time.time()
def say(*a): print(f"{case}/{how} [{time.time()-T:.1f}]", *a, flush=True)
async def out(c, s=40):
    async def w(): return await c
    try: return await asyncio.wait_for(w(), s)
    except Exception as e: return repr(e)
def notes(): return open("notes").read().split("\n") if os.path.exists("notes") else []
async def steps():
    home, other, third = rig.ring(3, rig.program("cut_app"))
    d = home.make("carol", "diary", "d"); d2 = home.make("carol", "diary", "d2"); acc = home.mint("carol", "account", "a"); desk = home.mint("carol", "desk", "k")
    far = third.make("dan", "diary", "far")
    async def go():
        say("going")
        if how == "term": r = await to_thread(home.down)
        elif how == "none": r = None
        else: r = await to_thread(home.run, *dict(move=["tenant", "move", "carol", other.address], drain=["drain"])[how]); r = r.returncode, r.stderr[-300:]
        say("gone", r)
    async with grano.connect() as a, grano.connect() as b, grano.connect() as c:
        f = await c.open(d2); n = 0; stop = False
        async def sender():
            nonlocal n
            while not stop:
                try: grano.oneway(f).write(str(n)); n += 1
                except grano.Error as e: return say("sender", repr(e), e.lost)
                await asyncio.sleep(.01)
        s = asyncio.create_task(sender()); r = await a.open(d)
        if case == "till":
            t = await a.open(desk).open_till(); call = (await a.open(t)).transfer(30, 7000); await asyncio.sleep(.3); await go(); say(await out(call)); await asyncio.sleep(4); say(open("till").read())
            if how == "drain": await to_thread(home.ok, "undrain"); await asyncio.sleep(8); say(await out(b.open(t).drawers()))
        elif case == "restore":
            open("restore_ms", "w").write("8000"); call = a.open(acc); await asyncio.sleep(.5); open("restore_ms", "w").write("0"); await go()
            say(await out(b.open(acc).deposit(100))); say(await out(call)); await asyncio.sleep(10); say(open("balance").read(), notes())
        elif case == "slowdrop":
            x = await a.open(acc); open("drop_ms", "w").write("20000"); await go(); open("drop_ms", "w").write("0"); say(notes())
        elif case == "oneway":
            grano.oneway(r).later(7000); await asyncio.sleep(.3); await go(); await asyncio.sleep(4); say(notes())
        elif case == "nested":
            call = r.nested(9000); p = (await r.poller()).wait(); await asyncio.sleep(.3); await go(); say(await out(call, 8), await out(p, 15)); say(notes())
        elif case == "passon":
            x = await a.open(d2 if os.environ.get("NEAR") else far); grano.oneway(r).pass_on(await a.open(d), "x", 7000); await asyncio.sleep(.3); await go(); await asyncio.sleep(4); say(await out(b.open(d).lines()))
        elif case == "block":
            call = r.wait_and_compute(3500, 16000); await asyncio.sleep(.3); await go(); say(await out(call))
        elif case == "busy":
            async def w(r):
                while not stop: await out(r.compute(2500))
            ws = [asyncio.create_task(w(await a.open(home.make("carol", "diary", f"b{i}")))) for i in range(1) for _ in [0]]; ws += [asyncio.create_task(w(r)) for _ in range(20)]; await asyncio.sleep(1); await go()
        await asyncio.sleep(1); stop = True; await s
        say("flush", await out(grano.flush(f))); got = await out(b.open(d2).lines()); say("sent", n, "got", len(got), got == [str(i) for i in range(n)])
    return True
rig.main(steps)
