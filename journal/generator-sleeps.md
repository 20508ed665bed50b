# The load generator sleeps until something is due

These gains are the benchmark's own. No program that uses grano gets them.

## Polls

The generator woke every 20 ms, and one of its repairers every 5 ms, to see whether anything was due. On a quiet node that was half of all wake-ups, so
the benchmark was measuring itself.

- **Poll less often.** Chores would run late, which changes how long references live.
- **Wake at each chore's own millisecond.** A node of the main job has over 1,000 chores a second, so it would wake more often than before.
- **Wake at the first multiple of 5 ms at which a chore is due.** Chosen. Chores run when they did. One repairer waits, and a chore that goes to the front of
  the heap wakes it. If it falls behind it leaves the watch to the next, so a backlog still draws in one more every 5 ms.

The 20 ms limit also corrected a sleep after the run's clock had been adjusted. A sleep now hears of an adjustment.

| `quiet-links.toml`, 60 nodes, seeds 43 and 44, alternating, no LTO, on a shared machine | Before | After |
|---|---|---|
| Threads that go to sleep, a second | 30,384; 30,288 | 16,732; 16,208 |
| Cores | 2.64; 2.28 | 1.88; 1.79 |
| Share p99, ms | 112.6; 109.6 | 114.7; 112.6 |
| Call p99, ms | 57.3; 54.8 | 53.8; 56.8 |
| Deliveries checked | 57,590; 58,314 | 57,606; 58,344 |

Four earlier runs, made at once on a swamped machine, slept 8,600 times before and 6,600 after, and their share p99 was worse after: 1.2 to 1.3 s against 1.0 to 1.1.

The monitor's thread still wakes ten times a second, to sample the CPU that a killed node would take with it.

## Its CPU on the main job

The generator and checker were 6.3% of a profile of `brindlewood.toml`, and no function had more than 0.9%. The two largest are cache misses: picking one of six million
handles, and looking up the previous message on it.

I drew each peer's next pick ahead and prefetched it (6ddb2c5). The pick stayed at 0.9%, so it is gone again (31b0047). Afterwards the harness was 6.9% of a profile whose other
parts had shrunk. Its share has not fallen.
