# 2.94: a spare with no room becomes a keeper for good

**Found by** a model testing the operator's tools.

**How it showed.** The first spare had 200 MB, for 220 MB of files. The home logged that it had taken a dead keeper's place, and never tried the second.

**Cause.** `relieve` asks no spare for its room, and goes by membership alone. The spare answers heartbeats, so it is never replaced.

**It is open**, with no attempt yet. Its expected failure is `spare_without_room.py`.
