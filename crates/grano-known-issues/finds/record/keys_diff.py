"""Differential: a key on each route is used once, and repeated after each change, on the same reference and anew."""
import asyncio, os, random, signal, itertools, collections, re
from asyncio import to_thread
import rig
rig.with_client()
import grano
dice = random.Random(int(os.environ.get("SEED", 1)))
async def steps():
    nodes = rig.ring(4, rig.program("bank_app"))
    where = dict(a=0, b=0, c=1, d=2)
    T = {}
    async with grano.connect() as me, grano.connect() as admin:
        for t, n in where.items():
            N = nodes[n]
            T[t, "plain"] = N.make(t, "bank", t); N.ok("object", "create", t, "bank", t + "2")
            T[t, "first"] = N.mint(t, "bank", t, "--first-contact")
            T[t, "role"] = N.mint(t, "bank", t, "--role", "editor")
            T[t, "expiring"] = N.mint(t, "bank", t, "--expires-in", "1h")
            acc = N.json("ticket", "mint", t, "bank", t, "--label", "u" + t)["grant"]
            T[t, "login"] = N.json("ticket", "login", t, acc)["ticket"]
            T[t, "child"] = await admin.open(T[t, "plain"]).share()
            T[t, "loginchild"] = await admin.open(T[t, "login"]).share()
            T[t, "teller"] = N.mint(t, "teller", t)
        links = collections.defaultdict(list)
        for t in where:
            for u in where:
                for kind in ("plain", "first", "role", "child", "login"):
                    try:
                        await admin.open(T[t, "first"]).link(f"{u}-{kind}", await admin.open(T[u, kind])); links[t].append(f"{u}-{kind}")
                    except grano.Error as e: print("link", t, u, kind, e)
        for t, u, v in [dice.choices("abcd", k=3) for _ in range(16)]:
            kind, name = dice.choice(["plain", "login", "child"]), dice.choice(links[u])
            try:
                r = await admin.open(T[u, kind]).fetch(name)
                T[name[0], f"via-{u}-{kind}-{name}"] = await r.share()
                await admin.open(T[t, "first"]).link(n := f"{name[0]}-via-{u}-{kind}-{name}", r); links[t].append(n)
            except grano.Error as e: print("link2", e)
        def route():
            root = dice.choice(list(T)); at, path = root[0], []
            for _ in range(dice.randrange(5) * (root[1] != "teller")):
                s = dice.choice(["narrow", "expire", "me", "fetch", "fetch", "fetch", "sibling", "teller"])
                if s in ("fetch", "teller"): name = dice.choice(links[at]); at = name[0]; path.append((s, name))
                elif s == "sibling": path.append((s, at))
                else: path.append((s,))
                if s == "teller": break
            return root, tuple(path)
        async def get(r):
            ref = await me.open(T[r[0]])
            for s, *a in r[1]:
                ref = grano.narrow(ref, "editor") if s == "narrow" else grano.expires_in(ref, 3000) if s == "expire" else await getattr(ref, s)(*a)
            return ref
        routes = sorted({route() for _ in range(1500)}); dice.shuffle(routes)
        first, held, bad = {}, {}, 0
        async def begin(i, r):
            try: held[i] = await get(r); first[i] = await held[i].keyed(f"k{i}", i)
            except grano.Error as e: print("begin", r, repr(e))
        await asyncio.gather(*[begin(i, r) for i, r in enumerate(routes)])
        async def again(label):
            c = collections.Counter()
            async def one(i):
                nonlocal bad
                for how in ("held", "anew"):
                    try:
                        ref = held[i] if how == "held" else await get(routes[i])
                        got = await ref.keyed(f"k{i}", i)
                        if how == "anew" and c[i, "broke"]: held[i] = ref
                    except grano.Error as e:
                        c[how, type(e).__name__, re.sub("[0-9a-f]{8,}", "", str(e))[:70]] += 1; c[i, "broke"] = 1; continue
                    c[how, got == first[i]] += 1
                    if got != first[i]:
                        bad += 1
                        if c[how, False] < 6: print("  DIFF", how, routes[i], re.sub("([0-9a-f]{4})[0-9a-f]{28}", r"\1", f"{first[i]} {got}"))
                        first[i] = got
            await asyncio.gather(*map(one, first))
            print(label, where, {k: v for k, v in c.items() if isinstance(k[0], str)}, flush=True)
        async def collide(key):
            groups = collections.defaultdict(list)
            async def one(i):
                try: groups[tuple(await (await get(routes[i])).keyed(key, 0)), ([p[1][0] for p in routes[i][1] if p[0] in ("fetch", "teller")] or [routes[i][0][0]])[-1]].append(routes[i])
                except grano.Error as e: print("collide", routes[i], e)
            await asyncio.gather(*map(one, first)); k = 0
            for g, rs in groups.items():
                owned = {r[0] for r in rs if r[0][1] != "first" or not r[1]}
                if len(owned) > 1 and (k := k + 1) < 6: print("  COLLIDE", re.sub("([0-9a-f]{4})[0-9a-f]{28}", r"\1", str(g)), list({r[0]: r for r in rs}.values())[:4])
            print("groups", len(groups), "collisions", k)
        await collide("same")
        await again("calm")
        for _ in range(9):
            what = dice.choice(["move", "move", "move", "drain", "kill"])
            if what == "move":
                t = dice.choice("abcd"); to = dice.choice([n for n in range(4) if n != where[t]])
                await to_thread(nodes[where[t]].ok, "tenant", "move", t, nodes[to].address); where[t] = to
                await again(f"move {t}"); await collide(f"s{_}")
            else:
                N = nodes[n := dice.choice(list(where.values()))]
                if what == "drain": await to_thread(N.ok, "drain")
                else: N.down(signal.SIGKILL); await asyncio.sleep(12)
                await again(f"{what} {n}")
                if what == "drain": await to_thread(N.ok, "undrain")
                else: N.up()
                await to_thread(N.await_ready); await again("back")
        return not bad
rig.main(steps)
