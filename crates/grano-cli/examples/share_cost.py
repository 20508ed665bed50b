"""cost.py with roles and logins in place of facets. The tenants, their nodes and the last call of each share are the same."""
import asyncio, pathlib, time, uuid, grano
async def main():
    async with grano.connect() as me:
        admin, door = (me.open(pathlib.Path(f"{it}.ticket").read_text()) for it in ("directory", "door"))
        run, home, inbox = uuid.uuid4().hex[:4], {}, {}
        for place, n in enumerate("abc", 1):
            await admin.sign_up(n + run, "pw", place)
            home[n], inbox[n] = me.open(await admin.log_in(n + run, 600)), me.open(await door.find(n + run))
        await home["a"].new_doc("d"); await inbox["b"].deliver("d", me.open(await home["a"].get("d").invite("editor", "b", None)))
        bobs = await home["b"].get("shared:d")
        async def plain(): await home["b"].get("shared:d").count()
        async def minted(): await me.open(await bobs.invite("viewer", "c", 60)).count()
        async def minted_kept():
            await inbox["c"].deliver("d", me.open(await bobs.invite("viewer", "c", 60))); await home["c"].get("shared:d").count()
        async def narrowed_kept():  # Through a login, so its host lists it as a share that can be revoked alone.
            await inbox["c"].deliver("d", grano.expires_in(grano.narrow(bobs, "viewer"), 60))
            began = time.perf_counter(); await home["c"].get("shared:d").count(); times[first_use].append(time.perf_counter() - began)
        async def first_use(): pass
        async def call(): await bobs.count()
        async def write(): await bobs.append(str(uuid.uuid4()), "x")
        times = {it: [] for it in (call, plain, write, minted, minted_kept, narrowed_kept, first_use)}
        for _ in range(300):
            for it, ts in list(times.items())[:-1]: began = time.perf_counter(); await it(); ts.append(time.perf_counter() - began)
        for it, ts in times.items(): ts.sort(); print(it.__name__, "ms p50, p99:", round(ts[150] * 1e3, 2), round(ts[296] * 1e3, 2))
asyncio.run(main())
