"""B6: confirmed mints, revocations and appends survive quick successions of kills, pauses and stops. SEED picks them."""
import os, random, signal, threading, time
import rig
from rig import call, say

def test() -> list[str]:
    rng = random.Random(int(os.environ["SEED"]))
    nodes = rig.ring()
    docs = [n.document(f"t{i}", "d") for i, n in enumerate(nodes)]
    wrong, live, dead, lines, refused, stop = [], [], [], [[], [], []], [[], [], []], threading.Event()
    def tickets(i: int) -> None:
        while not stop.is_set():
            made = [nodes[i].run("ticket", "mint", f"t{i}", "document", "d") for _ in range(2)]
            made = [m.stdout.strip() for m in made if m.returncode == 0]
            if len(made) < 2: time.sleep(.3); continue
            live.append(made[0]); call(made[1], "read")
            if nodes[i].run("ticket", "revoke", f"t{i}", "-", input=made[1]).returncode == 0:
                dead.append(made[1])
                if call(made[1], "append", "REVOKED").returncode == 0: wrong.append("a revoked ticket worked")
            time.sleep(.15)
    def appends(i: int) -> None:
        n = 0
        while not stop.is_set():
            n += 1; code = call(docs[i], "append", f"l{n}").returncode
            if code == 0: lines[i].append(f"l{n}")
            elif code == 69: refused[i].append(f"l{n}")
            elif code == 77: wrong.append("a good ticket was refused")
            time.sleep(.1)
    threads = [threading.Thread(target=f, args=(i,), daemon=True) for f in (tickets, appends) for i in range(3)]
    [t.start() for t in threads]
    end = time.time() + float(os.environ.get("SECONDS_", 70))
    while time.time() < end and not rig.CONTROL:
        time.sleep(rng.uniform(1, 4))
        n, kind, gap = rng.choice(nodes), rng.choice(["kill", "kill", "term", "pause", "all"]), rng.choice([.2, 3, 10])
        say(kind, n.name, gap)
        if kind == "pause":
            n.process.send_signal(signal.SIGSTOP); time.sleep(gap); n.process.send_signal(signal.SIGCONT)
        elif kind == "all":
            [m.kill() for m in nodes]; [m.start() for m in nodes]
        else:
            n.stop(signal.SIGKILL if kind == "kill" else signal.SIGTERM); time.sleep(gap); n.start()
    rig.wait_all(nodes); stop.set(); [t.join(70) for t in threads]
    for i, doc in enumerate(docs):
        got = rig.must(call(doc, "read")).split("\n")
        if [l for l in got if l in set(lines[i])] != lines[i]: wrong.append(f"t{i}: lines lost, doubled or out of order")
        if set(got) & {"REVOKED", *refused[i]}: wrong.append(f"t{i}: a refused line is there")
    wrong += [f"a good ticket exits {c}" for t in live if (c := call(t, "read").returncode)]
    wrong += [f"a revoked ticket exits {c}" for t in dead if (c := call(t, "read").returncode) != 77]
    wrong += [f"{n.name} panicked" for n in nodes if "panicked" in n.log()]
    say(len(live), "live,", len(dead), "revoked,", sum(map(len, lines)), "lines")
    return wrong

rig.main(test)
