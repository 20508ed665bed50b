"""load.py MODE SEED SECONDS: keyed calls, posts, alarms and one-way messages at objects that follow, under faults. Run in `unshare --net`."""
import asyncio, collections, glob, itertools, json, os, random, re, signal, subprocess, sys, threading, time
import rig
rig.with_client()
import grano
HERE = os.path.abspath(__file__)
now = lambda: time.time() * 1000
BANKS = [f"{t}{i}" for t in "abcdef" for i in (0, 1)]
def lines(f): return [json.loads(l) for l in open(f) if l.endswith("\n")]

async def client(c):
    out = open(f"c{c}.rec", "a"); ops = itertools.count(c * 10**8 + 1); dice = random.Random()
    def log(e, **k): out.write(json.dumps(dict(e=e, t=now(), **k)) + "\n")
    def err(e): return dict(err=type(e).__name__, why=str(e)[:160], no=bool(e.did_not_run))
    tickets = lines("tickets"); roots = {t["bank"]: t for t in tickets if t["root"]}
    async with grano.connect() as me:
        async def session():
            t = dice.choice(list(roots.values()) if dice.random() < .6 else tickets[-12:]); h = next(ops)
            how = dice.choice(os.environ.get("HOWS", "open open promise narrow expire me fetch fetch teller").split()); bank = t["bank"]
            if how in ("fetch", "teller"): bank = dice.choice(BANKS)
            async def get():
                r = me.open(t["ticket"])
                if how == "promise": return r
                r = await r
                if how == "narrow": return grano.narrow(r, "editor")
                if how == "expire": return grano.expires_in(r, 3000)
                if how == "me": return await r.me()
                if how in ("fetch", "teller"): return await getattr(r, how)("root-" + bank)
                return r
            try: ref = await get()
            except grano.Error as e: return log("noopen", g=t["g"], root=t["root"], **err(e))
            log("handle", h=h, bank=bank, how=how, g=t["g"], root=t["root"]); pending, n = [], 0
            def told(by, e, upto): log("count", h=h, by=by, upto=upto, ns=e.lost.not_started if e.lost else 0, un=e.lost.unconfirmed if e.lost else 0, **err(e))
            async def watch(): told("broken", await grano.broken(ref), 10**9)
            async def flush(upto, f):
                try: await f; log("flushed", h=h, upto=upto)
                except grano.Error as e: told("flush", e, upto)
            async def wait(op, reply, method, args):
                for attempt in range(60):
                    try: return log("ret", op=op, attempt=attempt, v=await reply)
                    except grano.Error as e:
                        log("ret", op=op, attempt=attempt, **err(e))
                        if method not in ("keyed", "pay", "alarm") or isinstance(e, (grano.Revoked, grano.Refused, grano.Invalid)) or "no such payee" in str(e): return
                        same = isinstance(e, (grano.Interrupted, grano.TimedOut, grano.Cancelled)) and attempt < 3
                    await asyncio.sleep(min(1, .02 * 2**attempt))
                    async def again(): return await getattr(ref if same else await get(), method)(*args)
                    reply = again()
            watcher = asyncio.create_task(watch()); pause = dice.choice([.004, .02, .02, .1]); end = now() + dice.uniform(500, 14000)
            while now() < end and not watcher.done() and not os.path.exists("stop"):
                op, n = next(ops), n + 1
                m = dice.choice(["oneway"] * 6 + ["write", "keyed"] + (["pay", "pay", "alarm", "count"] + ["slow"] * (dice.random() < .1)) * (how != "teller"))
                args = dict(oneway=[op], write=[op], keyed=[f"k{op}", op], count=[], alarm=[f"k{op}", op, dice.randrange(4000)], slow=[op, dice.randrange(1500)],
                    pay=[f"k{op}", op, dice.choice(["root-" + dice.choice(BANKS), f"rev{dice.randrange(3)}"]), dice.choice([0, 0, dice.randrange(3000)]), dice.randrange(3)])[m]
                timed = m in ("keyed", "pay", "alarm") and dice.random() < .1
                log("send", op=op, h=h, n=n, m=m, args=args[2:], timed=timed)
                if m == "oneway":
                    try: grano.oneway(ref).write(op)
                    except grano.Error as e: log("ret", op=op, attempt=0, **err(e)); told("send", e, n)
                else: pending.append(asyncio.create_task(wait(op, getattr(grano.with_options(ref, timeout=dice.choice([.001, .005, .3])) if timed else ref, m)(*args), m, args)))
                if dice.random() < .01: pending.append(asyncio.create_task(flush(n, grano.flush(ref))))
                await asyncio.sleep(dice.expovariate(1 / pause))
            await flush(n, grano.flush(ref)); log("last", h=h); await asyncio.gather(*pending); watcher.cancel()
        async def linker():
            t = dice.choice(tickets[-8:])
            try: await me.open(roots[dice.choice(BANKS)]["ticket"]).link(f"rev{dice.randrange(3)}", await me.open(t["ticket"]))
            except grano.Error as e: log("nolink", **err(e))
        async def follower(bank):
            async for at, item in me.keep_open(roots[bank]["ticket"]).resuming(0, lambda b, after: b.follow(after)): log("item", bank=bank, c=c, item=item)
        async def prober(bank):
            last = None
            while True:
                try:
                    r = await me.open(roots[bank]["ticket"]); i = grano.identity(r); i = str(await i if hasattr(i, "__await__") else i)
                    if i != last: log("identity", bank=bank, i=i); last = i
                    for _ in range(dice.randrange(10)): await r.count(); await asyncio.sleep(.05)
                except grano.Error as e: log("probe", bank=bank, **err(e))
        probers = [asyncio.create_task(prober(b)) for b in BANKS]
        f = asyncio.create_task(follower(BANKS[c])); tasks = set(); sessions = set()
        while not os.path.exists("stop"):
            tickets = lines("tickets")
            for story in (session, session, linker)[:int(os.environ.get("STORIES", 3))]:
                if len(tasks) < 400: tasks.add(t := asyncio.create_task(story())); t.add_done_callback(tasks.discard)
            await asyncio.sleep(1 / float(os.environ.get("RATE", 1.5)))
        if tasks: _, stuck = await asyncio.wait(tasks, timeout=60); log("stuck", n=len(stuck))
        if f.done(): log("follower ended", why=repr(f.exception()))
        [it.cancel() for it in [f, *probers]]; out.flush()

async def steps():
    mode, seed, seconds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]); dice = random.Random(seed)
    subprocess.run("ip link set lo up".split(), check=True)
    nodes = rig.ring(4, rig.program("bank_app")); where = {t: i % 4 for i, t in enumerate("abcdef")}
    out, tk, stop = open("op.rec", "a", 1), open("tickets", "a", 1), threading.Event()
    def log(e, **k): out.write(json.dumps(dict(e=e, t=now(), **k)) + "\n")
    def admin(t, *words):
        for n in [where[t]] + list(range(4)):
            if nodes[n].process.poll() is None and (r := rig.run(nodes[n].command, "--json", "--admin", f"{nodes[n].folder}/admin.cap", *words)).returncode == 0: return json.loads(r.stdout or "null") or True
    roots = {}
    def mint(bank, root):
        if a := admin(bank[0], "ticket", "mint", bank[0], "bank", bank):
            tk.write(json.dumps(dict(bank=bank, ticket=a["ticket"], g=a["grant"], root=root)) + "\n")
        return a
    for b in BANKS:
        nodes[where[b[0]]].run("tenant", "add", b[0]); nodes[where[b[0]]].ok("object", "create", b[0], "bank", b); roots[b] = mint(b, True)["ticket"]
    async with grano.connect() as me:
        first = {b: nodes[where[b[0]]].mint(b[0], "bank", b, "--first-contact") for b in BANKS}
        await asyncio.gather(*[me.open(first[a]).link("root-" + b, me.open(roots[b])) for a in BANKS for b in BANKS])
    def grant():
        b = random.choice(BANKS)
        if (a := mint(b, False)) and not stop.wait(random.uniform(3, 20)):
            log("revoking", g=a["grant"])
            if admin(b[0], "ticket", "revoke", b[0], a["grant"]): log("revoked", g=a["grant"])
    moving = set()
    def move():
        t = random.choice("abcdef"); to = random.choice([n for n in range(4) if n != where[t]])
        if t in moving: return
        moving.add(t); began = now(); ok = admin(t, "tenant", "move", t, nodes[to].address); log("move", tenant=t, to=to, began=began, ok=bool(ok))
        if ok: where[t] = to
        moving.discard(t)
    def every(s, f):
        def loop():
            while not stop.wait(random.uniform(0, 2 * s)): threading.Thread(target=f, daemon=True).start()
        threading.Thread(target=loop, daemon=True).start()
    every(1, grant)
    if m := float(os.environ.get("MOVES", 3)): every(m, move)
    clients = [rig.spawn([sys.executable, HERE, "client", c], stderr=open(f"c{c}.log", "w")) for c in (1, 2)]
    rig.filter_input(f"meta l4proto udp numgen random mod 100 < {os.environ.get('LOSS', 1)} drop"); rig.nft("add chain inet t d { type filter hook input priority 1; }")
    end = time.time() + seconds; time.sleep(4)
    while time.time() < end:
        N, length = dice.choice(nodes), dice.choice([.1, 2, 5.5, 8, 12]) + dice.random()
        kind = dice.choice(dict(calm=["none"], drains=["drain"], planned=["term", "drain"], hard=["kill", "kill", "pause", "cut", "term", "drain", "int", "drainkill", "termkill", "wipe"], race=["drainkill", "termkill", "drainpause", "drainkillself"])[mode]); began = now()
        nxt = [nodes[(nodes.index(N) + i) % 4] for i in (1, 2)]
        if kind == "none": time.sleep(2)
        elif kind == "pause": N.process.send_signal(signal.SIGSTOP); time.sleep(length); N.process.send_signal(signal.SIGCONT)
        elif kind == "cut":
            rig.nft(f"add rule inet t d udp dport {N.port} drop; add rule inet t d udp sport {N.port} drop; add rule inet t d meta l4proto tcp drop"); time.sleep(length); rig.nft("flush chain inet t d")
        elif kind == "drain": N.run("drain"); time.sleep(length / 3 * (mode != "drains")); N.run("undrain")
        elif kind in ("drainkill", "termkill", "drainpause", "drainkillself"):
            p = rig.spawn([N.command, "-c", N.folder, "drain"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) if kind != "termkill" else (N.process.terminate(), N.process)[1]
            try: p.wait(dice.choice([.1, .5, 1, 2, 20, 20]) * dice.random()); time.sleep(dice.random() * .05)
            except subprocess.TimeoutExpired: pass
            V = N if kind == "drainkillself" else dice.choice(nxt); log("hit", node=nodes.index(V))
            if kind == "drainpause": V.process.send_signal(signal.SIGSTOP); time.sleep(length); V.process.send_signal(signal.SIGCONT)
            else: V.down(signal.SIGKILL); time.sleep(length / 3); V.up()
            p.wait(120)
            if kind == "termkill": N.up()
            else: N.run("undrain")
        else:
            N.down(dict(term=signal.SIGTERM, int=signal.SIGINT).get(kind, signal.SIGKILL))
            if kind == "wipe": subprocess.run(["rm", "-r", f"{N.folder}/data"])
            time.sleep(length / 2); N.up()
        for n in nodes:
            try: n.await_ready(90)
            except AssertionError as e: print("NOT READY", kind, e)
        log("fault", kind=kind, node=nodes.index(N), began=began); time.sleep(dice.choice([0, 1, 4]) * (mode != "drains"))
    stop.set(); open("stop", "w").close()
    for c in clients: c.wait(130)
    for _ in range(30):
        time.sleep(3); posts = {t: admin(t, "tenant", "posts", t) for t in "abcdef"}
        if _ and all(r is True or r and all(x["state"] == "failed" for x in r) for r in posts.values()): break
    log("posts", posts=posts)
    async with grano.connect() as me:
        for b in BANKS: log("dump", bank=b, items=await me.open(roots[b]).dump())
    return check()

def check():
    E = collections.defaultdict(list); n = collections.Counter(); bad = collections.defaultdict(list)
    for f in glob.glob("*.rec"):
        for e in lines(f): E[e["e"]].append(e)
    def rule(name, ok, *about):
        n[name] += 1
        if not ok: bad[name].append(about)
    J = {e["bank"]: e["items"] for e in E["dump"]}; at = collections.defaultdict(list); starts = collections.defaultdict(list)
    for b, items in J.items():
        for i, (what, op, d) in enumerate(items): at[op].append((what, b, i + 1, d))
    for l in open("starts") if os.path.exists("starts") else []:
        what, op, b, t, pid = l.split(); starts[int(op)].append((what, b, int(t), pid))
    H, rets, by = {e["h"]: e for e in E["handle"]}, collections.defaultdict(list), collections.defaultdict(list)
    for e in E["ret"]: rets[e["op"]].append(e)
    revoked, revoking = {e["g"]: e["t"] for e in E["revoked"]}, {e["g"] for e in E["revoking"]}
    harsh = [(e["began"], e["t"]) for e in E["fault"] if e["kind"] not in ("none", "term", "drain")]
    near = lambda t: any(a - 3000 < t < b + 15000 for a, b in harsh)
    OWN = ("write", "keyed", "pay", "alarm", "slow"); acked = collections.defaultdict(list); posted = collections.defaultdict(list)
    for s in E["send"]:
        op, h, R = s["op"], H[s["h"]], rets[s["op"]]; by[s["h"]].append(s)
        mine = [x for x in at[op] if x[0] in OWN + ("slowed",)]; st = s["st"] = [x for x in starts[op] if x[0] in OWN]; s["mine"] = mine
        rule("takes effect at most once, at its object", len(mine) <= 1 and all(x[1] == h["bank"] for x in mine), s, R, h)
        if s["m"] in ("write", "oneway", "slow"): rule("starts at most once", len(st) <= 1, s, h)
        if s["m"] != "oneway": rule("is answered", R, s, h)
        if R and "v" in R[-1] and s["m"] != "count":
            v = R[-1]["v"]; v = v[0] if s["m"] == "keyed" else v
            rule("a reply is saved", [x[2] for x in mine] == [v], s, R); acked[h["bank"]].append((R[-1]["t"], v))
        if R and all(r.get("no") for r in R): rule("did not run", not st and not mine, s, R, h)
        if st and h["g"] in revoked: rule("no start after revocation", st[-1][2] <= revoked[h["g"]], s, h, revoked[h["g"]])
        if s["m"] == "oneway" and st and not near(st[0][2]): rule("a started one-way is saved, with no crash", mine, s, h, [c for c in E["count"] if c["h"] == s["h"]][:2] if not mine else 0)
        rest = [x for x in at[op] if x not in mine]; ends = [x for x in rest if x[0] != "pass"]
        if s["m"] in ("pay", "alarm"):
            rule("a post ends exactly once", len(ends) == len(mine), s, at[op], h)
            rule("a hop runs once", len({x[3] for x in rest if x[0] == "pass"}) == sum(x[0] == "pass" for x in rest), s, at[op])
            for x in ends:
                if x[0] in ("ring", "deposit") and mine: rule("never early", x[3] >= mine[0][3] - 2, s, at[op])
                if x[0] == "refund" and op % 997 and (s["m"] == "alarm" or s["args"][0].startswith("root") and x[3] == s["args"][2]):
                    rule("a refund has a cause", h["g"] in revoking and (s["m"] == "alarm" or s["args"][1] > 0), s, at[op], h)
            if s["m"] == "pay" and mine and s["args"][0].startswith("root") and not s["args"][1]:
                first = [x for x in rest if x[0] == "pass" and x[3] == s["args"][2] or x[0] == "deposit" and not s["args"][2]]
                if first: posted[h["bank"], s["args"][0]].append((mine[0][2], first[0][2], op)); rule("a post reaches its payee", first[0][1] == s["args"][0][5:], s, at[op])
    for k, v in posted.items():
        v.sort()
        for a, b in zip(v, v[1:]): rule("posts are in order", a[1] < b[1], k, a, b)
    import bisect
    for b in acked: acked[b].sort(); acked[b] = ([t for t, _ in acked[b]], list(itertools.accumulate((v for _, v in acked[b]), max)))
    for s in E["send"]:
        if s["m"] == "count" and (R := rets[s["op"]]) and "v" in R[0]:
            ts, vs = acked[H[s["h"]]["bank"]]; i = bisect.bisect(ts, s["t"]); rule("a read is fresh and saved", (not i or vs[i - 1] <= R[0]["v"]) and R[0]["v"] <= len(J[H[s["h"]]["bank"]]), s, R)
    counts = collections.defaultdict(list); total = collections.Counter()
    for c in E["count"] + E["flushed"]: counts[c["h"]].append(c)
    for h, S in by.items():
        plain = [s for s in S if s["m"] == "write" or s["m"] == "oneway" and not rets[s["op"]]]
        done = [s for s in plain if s["mine"]]
        for a, b in zip(done, done[1:]): rule("in order", a["mine"][0][2] < b["mine"][0][2], a, b, H[h])
        for a, b in zip(plain, plain[1:]):
            if b["st"] and not (H[h]["how"] == "teller" and rets[a["op"]] and rets[a["op"]][0].get("err") == "Failed") and not (rets[a["op"]] and rets[a["op"]][0].get("err") in ("Overloaded", "Interrupted")): rule("no gap", a["st"], a, rets[a["op"]], b, H[h])
            if b["mine"] and a["st"]: rule("no gap in saves", a["mine"], a, rets[a["op"]], b, H[h])
        ow = [s for s in plain if s["m"] == "oneway"]; total["accepted"] += len(ow); lost = sum(not s["st"] for s in ow); total["lost"] += lost
        if lost and not near(S[-1]["t"]) and H[h]["g"] not in revoking: total["lost with no fault", H[h]["how"]] += lost; H[h]["how"] in ("teller", "fetch") or print("LOST", lost, H[h]["how"], {c.get("why") for c in counts[h]})
        for c in counts[h]:
            if c.get("err") == "Overloaded" or H[h]["how"] == "promise" and not any(s["st"] for s in S) and c.get("err"): continue  # 11.903
            missing = [s for s in ow if s["n"] <= c["upto"] and s["t"] <= c["t"] and (not s["st"] or s["st"][0][2] > c["t"] + 1)]
            rule("one-way: started or counted", len(missing) <= c.get("ns", 0) + c.get("un", 0), c, len(missing), missing[:1], H[h])
            if c.get("ns") and H[h]["how"] in ("me", "fetch", "teller", "expire"): rule("not_started never starts (may be shared)", c["ns"] <= lost, c, lost, H[h])
        rule("a last flush ends", any(e["h"] == h for e in E["last"]), H[h])
    got = collections.defaultdict(list)
    for e in E["item"]: got[e["bank"]].append(e["item"])
    for b, v in got.items(): rule("a follower has a prefix", v == J[b][:len(v)], b)
    other = [e for e in E["ret"] + E["probe"] + E["count"] + E["noopen"] if "another object" in e.get("why", "")]
    rule("a reference that was given a pass follows to its object", not other, len({round(e["t"] / 1000) for e in other}), *other[:1])
    rule("no follower ends", not E["follower ended"], E["follower ended"]); rule("nothing stuck", not any(e["n"] for e in E["stuck"]), E["stuck"])
    rule("no post is listed", all(v is True for v in E["posts"][0]["posts"].values()), str(E["posts"])[:900])
    print(dict(total), collections.Counter(e["kind"] for e in E["fault"]), "moves", collections.Counter(e["ok"] for e in E["move"]))
    print("longest", sorted((round(e["t"] - e["began"]), e.get("kind")) for e in E["fault"])[-3:])
    for k, v in collections.Counter((e["e"], e["err"], re.sub(r"[0-9a-f]{8,}|\d+", "", e["why"])[:120]) for e in E["ret"] + E["noopen"] + E["nolink"] + E["probe"] if "err" in e).most_common(60): print("   ", v, k)
    for k in n:
        print("FAIL" if bad[k] else "ok  ", k, len(bad[k]), "/", n[k])
        for x in bad[k][:3]: print("       ", str(x)[:1300])
    for k in n:
        if bad[k]: print("BUG: this did not hold:", k)
    return not any(bad.values())

if sys.argv[1] == "client": asyncio.run(client(int(sys.argv[2])))
elif sys.argv[1] == "check": os.chdir(sys.argv[2]); check()
else: rig.main(steps)
