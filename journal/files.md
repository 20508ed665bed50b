# Files

A 1 GiB file in a table's rows took 70 lines, 10.6 GB of writes on each node and 1.5 GB of memory, and slowed a neighbour's saves sixtyfold.
Each byte went to the journal and to a table twice, as a log entry and as a record, and compactions copied it again.

## Where the bytes go

Only the last two were built.

| Option | Outcome |
|---|---|
| Files beside the ledger, with their own replication | One write. But keepers, catch-up, backups, moves, erasure and repair would each need a second mechanism. |
| Records, with the tree's own separation of large values | Four writes at best, by counting. |
| Records, with each large value in a file of its own | Two writes, but a second sync in the commits that neighbours share. |
| Records, and every value of 32 KiB stays in its journal | Two writes, and no extra sync. It also moved all large saves off the path that the damage tests cover: a dozen failed for want of a table to damage. |
| **The same, only for values with a mark in them** | Chosen. The mark is in the bytes, so snapshots, backups and moves keep it unknowingly. |

Room comes back as holes in the kept journals. Finding dead values at each write would cost every save a lookup, and an index in memory would grow with the files.
So a round in the background asks the tree, with a fiftieth of a core. Half of each journal is dead log entries, so I feared that its 512 holes would stall syncs. In a probe on ext4 with `discard`, they did not.

Saved references already counted their uses in objects, carried fields and memory, so files share that. An upload's row commits first, so a crashed one is just an unused file.

## Giving way

A neighbour's save waits behind whatever is in the log. So chunks have 64 KiB, and all uploads share one window. It starts at one chunk, and grows only while commits take under 1.25 times the quickest.
Taking a whole chunk off for each late commit emptied the window in one round trip, and used 43% of a modelled 20 ms path. Taking a quarter uses over half of all four paths in that test.

A small write used to wait for the entry before it, to share its own with others. It no longer waits for a chunk. In one pair of runs that took a neighbour's median from 4.3 to 3.3 ms, against 3.0 when idle.

## Results

Three nodes and both clients shared four cores of a loaded machine, so the counts are results and the times only steer. They are from before the two changes above.
`GRANO_FILE_BYTES=1073741824 cargo test --release -p grano-cli --test cli files::a_large -- --nocapture` prints them.

| | 100 MB | 1 GiB |
|---|---|---|
| The home's peak memory | 49 MB | 64 MB |
| Written by the home, which writes most | 204 MB | 2,199 MB |
| On its disk just afterwards | 132 MB | 1,173 MB |
| Upload; download | 6.6 s; 0.4 s | 78 s; 5.7 s |
| A neighbour's p99: usual; in the upload; in the download | 9; 17; 30 ms | 9; 20; 72 ms |

Those downloads wrote to the nodes' disk. Into a pipe, at 100 MB, the p99 was 7 and 11 ms. With a file of 500 MB, a home that had lost its disk caught up in 69 MB of memory, a backup took 51 MB, and a restore 28 MB.

The price is speed: with near keepers an upload moves about one chunk for each commit. And a node without keepers reads all its files at each start, as it does its tables.

## Left out

A transfer does not resume. A download that went on by name and offset could splice two files, as a [log's reader](bugs/5.43-log-numbers-used-again.md) once could.

A table still loads whole. Its rows are stored by hash, and it lends out a `BTreeMap`, so loading them when used needs another format and another API.
