"""Putting back, by where the document is, how it was linked, how Alice holds the share, and what moves."""
import asyncio, os, time, itertools, sys, collections
from asyncio import to_thread
import rig
rig.with_client()
import grano
async def out(c):
    async def w(): return await c
    try: return await asyncio.wait_for(w(), 20)
    except Exception as e: return type(e).__name__ + ":" + str(e)[:40]
async def steps():
    how = sys.argv[1]; home, other, third = rig.ring(3)
    S = home.make("dave", "share", "files", "--first-contact")
    docs = dict(own=home.make("dave", "document", "p", "--first-contact"), ownshare=home.mint("dave", "document", "p"), near=home.make("carol", "document", "p"), far=third.make("erin", "document", "p"))
    A = home.mint("dave", "share", "files"); open("a", "w").write(A); B = home.mint("dave", "share", "files", "--first-contact")
    async with grano.connect() as dave, grano.connect() as alice:
        cases = []; t0 = time.monotonic(); left = lambda s: t0 + s - time.monotonic()
        for where, link, hold in itertools.product(docs, ["plain", "long", "short"], ["ticket", "exp", "exp2", "fcexp", "longexp", "exp+doc"]):
            n = f"{where}-{link}-{hold}"; d = await dave.open(docs[where])
            if link != "plain": d = grano.expires_in(d, dict(long=3000, short=left(24))[link])
            await dave.open(S).link("x" + n, d)
            s = await alice.open(B if hold == "fcexp" else A)
            if hold == "exp2": s = await grano.expires_in(s, 500)
            if hold != "ticket": s = await grano.expires_in(s, 1000 if hold == "longexp" else left(18))
            d = await s.follow("x" + n)
            if hold == "exp+doc": d = await grano.expires_in(d, 2000)
            await d.read(); cases.append((n, s, d))
        if how == "restart": await to_thread(home.down); home.up(); await to_thread(home.await_ready)
        if how.startswith("move"): await to_thread(home.ok, "tenant", "move", "dave", other.address); await asyncio.sleep(1)
        if how == "move2": await to_thread(other.ok, "tenant", "move", "dave", home.address)
        if how == "docmove": await to_thread(home.ok, "tenant", "move", "carol", other.address); await to_thread(third.ok, "tenant", "move", "erin", home.address)
        if how == "drain": await to_thread(home.ok, "drain")
        put = await asyncio.gather(*[out(s.link("y" + n, d)) for n, s, d in cases]); print("put with", left(18), "left")
        read = lambda: asyncio.gather(*[out(dave.open(S).follow("y" + n).read()) for n, *_ in cases])
        await asyncio.sleep(left(19))
        if how == "drain": await to_thread(home.ok, "undrain")
        await to_thread((other if how == "move" else home).ok, "ticket", "revoke", "dave", "a")
        mid = await read(); print("mid with", left(24)); await asyncio.sleep(left(25)); end = await read()
        G = collections.defaultdict(list)
        for (n, *_), p, m, e in zip(cases, put, mid, end): G[p if p else ("put", m[:7], e[:7])].append(n)
        for k, v in G.items(): print(k, " ".join(v))
    return True
rig.main(steps)
