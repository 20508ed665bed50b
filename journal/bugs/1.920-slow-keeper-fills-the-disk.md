# 1.920: a slow keeper made the home's log grow with no bound

**Found by** a model testing storage under faults.

**How it showed.** With one keeper at 20 Mbit/s, overwrites of 1 MiB left 1.3 GB at the home, which later stopped. When the other keeper died, writes waited 400 s for the old versions to be replayed.

**Cause.** openraft puts a purge off while any stream may read those entries, and a slow keeper's stream never ends. A full copy kept the log for as long as it took.

**Fix.** See [the design](../bounding-the-disk.md). Once the log outgrows its bound, the streams and copies that hold it are ended.

**Tests.** `nor_do_they_beside_a_slow_one_which_then_catches_up`.

**Cost.** A keeper that is slower than the writes is sent full copies, which start again until the writes slow down.
