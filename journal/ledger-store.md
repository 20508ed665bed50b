# The ledger's store

## The problem

Three nodes on one machine must commit 50,000 small writes a second with syncing on, a node with a million grants
must serve within 3 s of a restart, and a damaged disk must never lose an acknowledged write in silence.

## Options

The first two rows come from the measurements of building blocks that were made before the project began, with
128-byte records and 6 million stored. Only fjall was then built into the ledger.

| Option | Commits/s of 256 records | Reopen after a crash | Outcome |
|---|---|---|---|
| redb 5.0.1 | 87, or 22,000 records/s | 13.7 s | Misses both targets. Its quick repair slows every commit. |
| fjall 3.1.13 | 883, or 226,000 records/s | 0.8 s | Chosen, with the checks below. |
| Our own log, with records in memory | | | Not built. Memory would grow with every saved document. |

All the groups of a node share one keyspace, so one sync covers them all and a crash keeps a prefix of one sequence of
writes. That is why applying an entry needs no sync of its own. A snapshot is a read view of the store, taken when a
member needs one, so compaction copies nothing.

## fjall loses writes in silence

Its issue 311 reports this, so we checked. We synced three writes to one key, flipped each of the 456 bits of the second
journal record in turn, and reopened the store.

| Result | Flips |
|---|---|
| An error | 307 |
| No harm | 2 |
| No error, and the first value comes back | 85 |
| No error, and the second value comes back | 62 |

The third row is the report: a record that does not parse is taken for the end of the journal. We had not expected the
fourth. A record's sequence number is outside its checksum, so an old write can outrank a newer one. For a grant, that
undoes a revocation.

| Check | Outcome |
|---|---|
| A counter in the store, compared with one in a file beside it | Kept, for a lost tail. It cannot see a gap in an older journal. |
| A ring of recent write numbers, scanned at the start | Not built. It sees only as far back as the ring, and not reordering. |
| Write `n` adds key `n` and removes key `n - 1` | Kept. A sound store has exactly one such key; a gap or a reordering leaves two. |

A test flips a bit in each of 220 bytes around an acknowledged write. Every flip is either refused or harmless. The file
beside the store is not synced, which would take a second sync for every commit, so after a power cut it may vouch for
less than was written. With keepers that does not matter, because every start catches up from them.

A damaged store is set aside and refilled, not mended: an empty disk is already safe, so there is one repair path.

## A wrong guess

We expected a 16 MiB block cache with fjall's default pinning to be enough. A random read among a million records took 34
to 87 µs. With filters and indexes pinned and unpartitioned at every level it takes 4 to 10 µs, and the peak memory of
three nodes stayed near 300 MB.
