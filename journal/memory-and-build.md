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
