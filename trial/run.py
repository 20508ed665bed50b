"""Times one line of trial/variants: `run.py GRANO NUMBER`. A line is a name, switches, a workload and its arguments."""
import json, os, subprocess, sys, time

SHORT = "duration_s=16 bursts=[[4,12,3,2]] faults=[] cert_ttl_s=3 persistent=[30000,1000,5000,500]"
BRIEF = "duration_s=16 faults=[] cert_ttl_s=3"
lines = open(os.path.dirname(__file__) + "/variants").read().splitlines()
line = lines[(int(sys.argv[2]) - 1) % len(lines)]
print(line)
if "micro" in line:
    for case in ["cores --size 4", "tenant --size 4", "cores --size 1", "call --in-flight 64", "share --in-flight 64"]:
        for stride in "01":
            out = subprocess.run([sys.argv[1], "bench", "micro", *case.split()], env=dict(os.environ, STRIDE=stride), capture_output=True, text=True)
            print(case, stride, int(json.loads(out.stdout.splitlines()[-1])["per_s"]))
    sys.exit()
switches, arguments = line.split("|")
env = dict(os.environ, **dict(it.split("=", 1) for it in switches.split()))
name, *rest = arguments.replace("SHORT", SHORT).replace("BRIEF", BRIEF).split()
rest = [part for it in rest for part in (["--set", it] if not it.startswith("--") else [it])]
started = time.time()
command = [sys.argv[1], "bench", "run", f"workloads/{name}.toml", "--trace", "--report", "r.json", *rest]
subprocess.run(command, env=env, capture_output=True)
r = json.load(open("r.json"))
os.remove("r.json")
seconds, trace = r["seconds"], r["trace"]
n = len(seconds)
print(f"{time.time() - started:.0f}s valid", r["valid"], "viol", sum(r["violations"].values()), "err", r["bystander_errors"],
      "broken", r["bystander_broken_refs"], f"cores {r['cores']:.1f} sends", int(r["sent_per_s"]["udp_sends"]),
      "relay late", r["network"]["late_p99_us"], [it[:70] for it in r["first_bystander_errors"][:1]])
print("errors", *(f"{s['t']}:{s['errors']}" for s in seconds if s["errors"] and r["bystander_errors"] and not r["faults"]), [f["recovered_s"] for f in r["faults"]], [it[:50] for it in r["invalid_because"][:1]])
ms = lambda it: "inf" if it is None else f"{it:.0f}"
print("p99", *(ms(s["excess_ms"]["all"]["p99"]) for s in seconds))
print("all", r["excess_ms"]["all"]["p99"], "p50", *(ms(s["excess_ms"]["all"]["p50"]) for s in seconds[::n // 8]))
total = lambda rows, field: sum(w[field] for row in rows for w in row["workers"])
at = lambda t: [row for row in trace if row["t"] == t]
for field in ["cpu_ms", "helpers_cpu_ms", "core_wait_ms", "stride_ms", "link_wait_ms", "worker_wait_ms", "started"]:
    print(field[:6], *(f"{total(at(t), field) / 1e3:.1f}".removesuffix(".0") for t in range(2, n, 3 if field == "cpu_ms" else n // 6)))
worst = max(seconds[4:min(n - 1, 45)], key=lambda s: (s["excess_ms"]["all"]["p99"] or 1e9, -s["t"]))["t"]
print("at", worst, "cpu/workers/mail/unsent")
unsent = lambda row: sum(it["waiting_messages"] for it in row["links"])
print(*(f"{total([x], 'cpu_ms') / 1e3:.1f}/{sum(w['busy_ms'] > 150 for w in x['workers'])}/{total([x], 'messages')}/{unsent(x)}" for x in at(worst)))
for row in sorted(at(worst), key=lambda x: -total([x], "messages") - total([x], "tasks") - total([x], "cpu_ms"))[:2]:
    print("node", row["node"], "still", ms(row["standstill_ms"]), "busy,sock,lap,lw,ww,kst,mail,tasks,links")
    for i, w in [it for it in enumerate(row["workers"]) if it[1]["busy_ms"] > 150][:8]:
        fields = [w[k] for k in ["busy_ms", "sockets_ms", "longest_lap_ms", "link_wait_ms", "worker_wait_ms"]]
        links = [str(it["to"]) + (":{}/rtt{round_trip_ms:.0f}/w{window_bytes}/f{in_flight_bytes}/b{blocked:.1f}/c{cuts}".format(it["waiting_messages"], **it["path"]) if it["waiting_messages"] > 99 else "")
                 for it in row["links"] if it["path"] and it["path"]["worker"] == i]
        print(*map(ms, fields), w["started"] // 1000, w["messages"], w["tasks"], ",".join(links))
print(*(f"{s['at_s']:.0f}s{s['nodes']}{s['leg_excess_ms']['alice_to_bob']:.0f}+{s['leg_excess_ms']['bob_to_reply']:.0f}".replace(" ", "") for s in r["slowest_shares"][:4]))
