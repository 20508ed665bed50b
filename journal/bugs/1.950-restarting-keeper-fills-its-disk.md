# 1.950: a keeper that is killed again and again fills its own disk

**Found by** the model that fixed 1.920, as it measured that.

**How it showed.** 100 MB were overwritten with 2 GB, while one keeper was killed after every 5 s of running, and started 3 s later. Its disk of 953 MiB filled, and the group was not ready a minute after the writes. The home and the other keeper lost no write. It was one run, on a starved machine.

**Cause.** Not traced. Probably no merge ends within such a run, while each run takes part of another full copy. The wait for a merge counts from that merge's start, so each start lets more in.

**It is open.** To try: hold writes back from the start of a run until its outdated records are within their bound, and refuse a new copy until the last one's remains are gone.
