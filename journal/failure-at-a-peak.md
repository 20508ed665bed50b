# What a kill and a restart cost under load

## The problem

In `many-tenants` one kill gave bystanders a share p99 of seconds, with cores idle. Nobody had traced the repairs.

All figures are from `--release` builds on 14 cores of a virtual machine whose other cores were compiling. **Each is one run.** "Before" is 17d12099.
The later builds also have other work of the same day, on credit, the tick and signatures, so a column's gain is not wholly this entry's.

## Where the time went

`many-tenants` on seed 8101. Node 2 has 12,500 tenants, is killed at 4 s and restarts at 12 s. Node 0 takes over. The p99 is bystanders' share excess in the worst second.

| Seconds | p99 before, ms | What bystanders waited for | How we knew |
|---|---|---|---|
| 4 to 7 | 22 | Nothing. | |
| 8 | 86 | Every open for the dead home polled both keepers with three calls, four times a second. | Each keeper started 13,000 to 16,000 more messages a second, and used a core more. |
| 9 to 10 | 410 | The keeper added its guests one by one, each with every worker's lock. | Standstills of 537 ms in one second. |
| 12 to 17 | **3,408** | The restart ended the old links, so some 65,000 references broke at once, and their holders all opened their tickets at the keeper. Its line had thousands of tenants, and every step of a share waited for a round of them. | 33,000 messages and 47,000 tasks were ready there, and the slowest shares began there. |
| 22 to 29 | 246 | The hand-back's drain, whose steps visit every guest. | Single standstills of 62 and 125 ms. |
| After the hand-back | It came after the load. With seed 8105, seconds. | The guests were removed one by one. Then all their holders searched again. | Standstills of 858 ms in one second, in `bad-minute`. |

Victims fail for three reasons, which `bad-minute` at a third of its load shows one after the other:

| When | Their success | Why |
|---|---|---|
| Until a keeper serves | None | |
| For 7 s before the hand-back | 75%, and then 35% | The drain has shut their senders, and waits for a lull: [4.75](bugs/4.75-hand-back-put-off-under-load.md). |
| After it | Rising | All holders open their tickets again, and so do the home's tenants. In `many-tenants` that is about 150,000 opens and 37,500 vouches at one node, and took it 7 to 10 s. |

## The changes

| Build | What it adds | At the takeover | At the restart | At the hand-back | The home serves again at |
|---|---|---|---|---|---|
| Before | | 410 | 3,408 | After the load | 31 s |
| 5172d168 | [A sooner takeover](takeover-after-a-kill.md). One search for all opens. Guests come and go 32 to a step, and take shifts with the keeper's own tenants. | 81 | 975 | 1,344 | 27 s |
| 7d90e2f1 | A turnstile: 128 opens at a time for a ledger that is away from home. Rests while guests leave. | 39 | 92 | 836 | 21 s |
| 3b15d00a, under a profiler | A turnstile of 1,024 for any crowd. Not kept. | 65 | 101 | 1,425 | 20 s |
| d717566b | Five vouches a millisecond, not kept. A tick in a hold visits 512 guests. | 39 | 63 | 1,458 | 20 s |

On a new seed, 8105:

| Build | At the takeover | At the restart | At the hand-back | Whole run | The home serves again at |
|---|---|---|---|---|---|
| Before | 418 | 9,568 | 5,898, still behind | 8,389 | 22 s |
| 3b15d00a | 459 | 77 | 442 | 150 | 18 s |
| d717566b | 96 | 35 | 1,442 | 541 | 19 s |

No run had a bystander error or a violation. On reading, the 459 ms came from a slow takeover, in which the other keeper named the new one before that could serve, so that all opens polled it. They now wait for its own word, which has not been timed.
The hand-back varies from 0.4 to 1.5 s, and no change has been shown to help it. The shorter tick cut its standstills from 420 to 540 ms a second to 260 to 380.

**Every run whose home returned by 22 s was invalid, before and after.** A restarted tenant has nothing to send on until it has refilled a slot, which it does at a random time within 10 s of having its desks again. So 2 to 6% of the arrivals were not issued.

## Options and wrong guesses

- **Shifts alone were expected to cure the restart.** They cut it to a third. The keeper's own tenants hold a third of the broken references, so their opens stood in its own line. The crowd had to wait before it became work.
- **Pacing opens at the server** was not built. A task cannot see the scheduler's rounds, so a permit that is taken and returned within one poll limits nothing. And the vouches would already be on the link.
- **A window that follows the delay** was not built. A slow restore looks like a queue, and it would have slowed programs that have no fault. The turnstile is fixed, and gives a place up after 0.5 s.
- **The turnstile of 1,024 did not speed recovery.** We had blamed the restarted home's 87,000 opens, which each polled their link. It bounds those, and the vouches that wait on a link. But victims recovered no sooner, and it would cap far paths, so it was taken out.
- **Nor did checking vouches five times as often.** The profile showed one signature in each millisecond, and we took that for the limit. The links' arrears fell from 2,900 to none, but victims' success rose no sooner, and more arrivals went unissued.
  The home then had 50,000 to 85,000 ready tasks for eight seconds, which is not traced. It would also give a stranger a quarter of a worker, so it was taken out too.

## What stands in the way

**The hand-back.** `Drain::begin`, the shutting, the cut and the release each ask every guest's senders under every worker's lock, for 50 to 160 ms with 12,500. And the senders stay shut while it waits for a lull.
So the targets of 100 ms in every second, and of recovery within 5 s, are both missed. A move that needs no lull, and asks in slices, would remove both.

**`bad-minute`** at a third of its load, seed 8103, went from a p99 of 713 ms to 244 with 7d90e2f1, and its victims recovered after 14 and 15 s. The restart still cost 1.2 s. Before, shares through the keeper were slow. Now only those are that begin there.
Its first worker waited for a core for 0.9 s of that second, so 14 cores cannot say more. The whole load was not run. Why it had more errors than 0.5.0 is still not traced.

**A term visits every tenant as it begins,** and posts do so again every 30 s. That is several scans of the store for each. It holds no worker, but took about a core for seconds after each takeover and hand-back.

**`revocable` does not fit 14 cores.** Its profile is flat. The ledger's threads took 11% of 11.4 cores, and minting and revoking on the workers 5% more. That is about 0.25 ms for each of 7,700 writes a second, without the calls that ask for them.
So at that rate writes share their syncs and entries, and are not what its cores go on. A lone write was not made cheaper: see [its cost](ledger-on-the-worker.md#the-miss).
