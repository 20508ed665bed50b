"""Over 64 MB waits at busy objects, in rounds, with cancelled calls among it. All must start, and no credit may leak."""
import asyncio, os, time, collections
import rig
rig.with_client()
import grano
async def steps():
    home, *_ = rig.ring(3, rig.program("following_node")); home.ok("tenant", "add", "carol")
    T = [home.mint("carol", "desk", f"d{i}") for i in range(41)]; ok = True
    async with grano.connect() as me:
        idle, *D = [await me.open(t) for t in T]
        for rnd, size in enumerate([100_000, 20_000, 400_000, 100_000]):
            jobs = [d.work(7000) for d in D]; await asyncio.sleep(.1); sent = 0; calls = []; t = time.time(); refused = collections.Counter()
            while time.time() < t + 4 and sent * size < 150e6:
                for d in D:
                    try:
                        if rnd % 2 and sent % 3 == 0: calls.append(grano.with_options(d, timeout=1.5).jot("/dev/null", "x" * size, 0))
                        grano.oneway(d).jot(f"out{rnd}", "x" * size, 0); sent += 1
                    except grano.Error as e: refused[str(e)[:60]] += 1
                await asyncio.sleep(.01)
            t = time.time(); r = await asyncio.gather(idle.work(0), return_exceptions=True); lat = time.time() - t
            await asyncio.gather(*jobs); await asyncio.gather(*calls, return_exceptions=True)
            fl = await asyncio.wait_for(asyncio.gather(*[d.work(0) for d in D], return_exceptions=True), 30); await asyncio.sleep(.5)
            got = sum(1 for _ in open(f"out{rnd}")); os.remove(f"out{rnd}")
            print(rnd, f"{sent * size / 1e6:.0f} MB sent {sent} got {got} idle {r} {lat:.2f}", dict(refused), set(map(repr, fl)), flush=True); ok &= got == sent
    return ok
rig.main(steps)
