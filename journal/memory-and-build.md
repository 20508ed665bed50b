# The allocator and the release profile

## Memory for a reference

The target for an export plus its import is 160 bytes. The structures add up to exactly that: object 64, export 32, import 48, handle 16. `grano bench micro hold` first gave 113 + 88.

| Change | Host | Client |
|---|---|---|
| `baseline` | 113 | 88 |
| The object's host in one word, not a `OnceLock` | 99 to 100 | 82 |
| mimalloc 3 through its plain entry points, by a wrapper of our own | 110 | 68 |
| mimalloc 2 | 103 | 66 |

Single runs; the host's figure moves by about 10 bytes between runs at a million objects. The client's 16 unexplained bytes were the allocator. Rust's binding always asks for an alignment, and mimalloc 3 then pads
any size that is not a power of two, so an import took 64 bytes. Version 2 was chosen over the wrapper: it is one line with no unsafe code, and was as fast or faster in every microbenchmark.
Getting under 160 needs a one-word handle, which means tagged pointers throughout the core. That was left.

## Release profile

A shortened `brindlewood.toml`, one run each, on a nearly idle machine:

| Build | Cores | Share p99 |
|---|---|---|
| Thin LTO | 4.80, 4.73 | 1.5, 2.0 ms |
| Fat LTO, one code unit | 4.11 | 1.3 ms |
| The same, with large pages asked of mimalloc | 4.19 | 1.6 ms |
| The same, with no memory returned to the system | 4.61 | 1.9 ms |

Fat LTO stays, at the price of a link that takes three to four minutes. It changed nothing in the call and one-way microbenchmarks. The allocator settings gained nothing.

## Watching gates

Polling every watched export at each tick was 3.5% of the main job's CPU, since every desk reference is watched. A gate now raises a flag on the links that care.
Prefetching a batch's exports was worked out and dropped: with about three calls in a batch, it could save at most 0.05 cores.

## A smaller export, and prefetching after all

A one-word handle was not needed. Only an export's target had to shrink, since it is always a local object, with or without gates: a tagged pointer from `ptr-union` takes its slot from 32 bytes to 24.
The structures now add up to 152 bytes. With `MIMALLOC_ALLOW_THP=0`, `hold` gives 89 + 65 = 154. By default it gave 99 + 66, because huge pages make the allocator's unused slack resident too: a page of 4,096 slots
still took 128 KiB. Pages now fill that size. With four million objects, where the 2 MiB steps matter less, the sum fell from 161 and 164 to 156 and 156. With one million it is 159 to 170.

| `brindlewood.toml`, shortened, four alternating runs each on a busy machine | Cores | GiB | Share p99, ms |
|---|---|---|---|
| Huge pages | 4.77, 3.78, 4.06, 4.04 | 2.6 to 2.7 | 2.03, 1.33, 1.44, 1.44 |
| None | 5.22, 5.15, 4.48, 5.00 | 1.9 | 2.37, 1.65, 1.53, 1.61 |

Huge pages stay, as the p99 and the cores come before memory. Their price is a third more memory, and a stall of 4 ms whenever a heap grows by 2 MiB that the hypervisor has not backed yet.

A cache miss costs about 300 ns here, and a call's host takes four in a row: slot, session, object and state. A batch now prefetches them a level at a time.
At four times the main job with one worker a node, that took the workers' time outside the kernel and cryptography from 2.53 cores to 2.24, with signatures level as a yardstick (one profile each).
The sender's two misses remain, since a call arrives alone.

## Since then

The command has [jemalloc](tuning-cores.md#the-allocator) in place of mimalloc.
