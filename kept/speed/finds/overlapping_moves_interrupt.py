"""x.1220. The bench's rule that no move excuses an error on a saved object (crates/grano-bench/README.md, `saved_part`).

Two of four nodes are drained a second apart, under a light load. Expected: no call on a saved object fails.
Got: shares fail as `Interrupted` after about 5 s. CONTROL=1 puts the drains 16 s apart. $WORKLOADS names workloads/.
"""
import os, re, subprocess, sys

second = 18 if os.environ.get("CONTROL") == "1" else 3
settings = f"""seed={os.environ.get("SEED", 91213)} nodes=4 peers=400 contacts=20 objects=20000 msg_rate=4000 share_rate=800
    reexport_rate=200 probe_rate=4 cert_ttl_s=5 duration_s=32 desk_membranes=true saved_part=0.3 write_first_prob=0.3
    narrow_prob=0.2 reshare=[0.3,2,3] persistent=[2000,100,300,100] faults=[[2,"move",[1],4,0],[{second},"move",[2],4,0]]"""
command = [os.environ["GRANO"], "bench", "run", os.environ["WORKLOADS"] + "/deploy.toml"]
done = subprocess.run(command + [w for s in settings.split() for w in ("--set", s)], capture_output=True, text=True)
print(done.stdout)
errors = re.search(r"(?m)^saved +(\d+) errors", done.stdout)
if not errors:
    sys.exit(2)
if int(errors[1]):
    print(f"BUG: {errors[1]} operations on saved objects failed in planned moves")
    sys.exit(1)
