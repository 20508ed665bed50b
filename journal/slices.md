# Slices that grow with the backlog

## The problem

[10.301](bugs/10.301-small-cases-are-slower.md): beside 0.5.0, `cores --size 1` made 0.41 of the calls, `create` 0.63 and `local` 0.75, and counts of instructions showed none of it.

Unless it says otherwise, each figure is from a `--release` build without link-time optimisation, on ten cores of a virtual machine whose other cores were compiling. A run lasted 1 s, and the same build varied by a third.
The machine has no hardware counters, so profiles are by the clock. The small cases take no seed.

## What we guessed, and what it was

**We suspected the [stride](stride.md), and were wrong.** `cores --size 1` has one busy link, and a stride needs three. On four cores it made no difference either.

| Thousands a second (4755e86d) | The stride as it is | None from packets of 16 kB on | No stride |
|---|---|---|---|
| `cores --size 4` | 2,019; 1,828; 1,692 | 2,127; 1,706; 1,653 | 1,959; 1,686; 1,688 |
| `tenant --size 4` | 1,459; 1,500; 1,470; 1,596 | 1,523; 1,495; 1,534; 1,706 | 1,159; 1,421; 1,665; 1,454 |

**It was the short slices,** which had made 64 calls in flight half as fast again. While a turn at the sockets took under 60 µs, jobs ran for 30 µs, however many were waiting. So a caller with a thousand in flight sent a packet for every 20 to 30 calls.
Its host then ran dry and slept between them, and the caller paid for each wake-up: up to 9% of its samples were in that one kernel function. The dearer a packet is, the worse that gets, up to two thirds of the caller's time. 0.5.0 ran 64 jobs at least.

## The change

A slice may now overrun until it has run a third of the jobs that were waiting, by 250 µs at most, as before. With 64 in flight a third takes under 30 µs, so nothing changes there.

| 4755e86d, in turn with 0.5.0 | 0.5.0 | Short slices | **A third** | A half |
|---|---|---|---|---|
| `cores --size 1` | 477; 583; 579 | 464; 471; 642 | 688; 618; 757 | 696; 646; 816 |
| Its thousand datagrams in a run | 38 | 50 | 16 | 13 |
| `cores --size 4` | 1,642; 1,626; 1,799 | 1,723; 1,668; 1,699 | 2,019; 1,828; 1,692 | |
| Its thousand datagrams | 98 | 152 | 86 | |
| `call --in-flight 64` | | 652; 695 | 437; 740 | 753; 568 |
| `share` | | 113; 95; 101 | 177; 91; 96 | 121; 111; 83 |

A half could not be told from a third, and would reach the callers with few in flight. Running 256 steps of hand-offs in a turn, not 64, gave `share` 125, 117 and 76, and was not kept.

**The cost** is that a packet which comes to a worker with hundreds of quick jobs waits up to 280 µs to be read, where it waited 30. That was 0.5.0's bound too. A node on its tick already ran for 200 µs or more.

## Three smaller causes

| What | How we knew | Now |
|---|---|---|
| An object with no state has a dangling address, which each message prefetched. No entry for that is cached, so the processor walked the page tables every time. | That one instruction had 2.8% of `local`. The benchmark's objects have no state. | It is skipped. |
| A node that can have only one worker had one row of claims. So every object seemed to have messages waiting, and every export was noted in its mailbox. | 7% of the host in `create`, in 0.5.0 too | It has 4,096 rows. That saves a creation 640 instructions, and a share 530. |
| A task that a reply has woken is no longer in the cache. | 3 to 4% of the caller in `create`, at its first loads | The next task is prefetched, for about 20 instructions. Its gain was not timed alone. |

`local` and `create` were **not slower than 0.5.0 on this machine even before:** 926, 1,020 and 1,063 against 999, 921 and 970, and 183, 145 and 186 against 170, 140 and 191. So we have not shown that these are why they fell with link-time optimisation on the other.

## Beside 0.5.0

a50af31f and 0.5.0 ran in turn, 0.5.0 first. These are thousands a second. A time limit cut `oneway` short. `mint` is from 4755e86d with a half, and `tenant` from it with a third.

| Case | 0.5.0 | Now | Ratio of the medians |
|---|---|---|---|
| `cores --size 1` | 528; 521; 646 | 616; 587; 688 | 1.17 |
| `cores --size 4` | 1,689; 1,778; 1,587 | 1,759; 1,800; 1,743 | 1.04 |
| `tenant --size 4` | 1,296; 1,483; 1,436; 1,448 | 1,459; 1,500; 1,470; 1,596 | 1.03 |
| `create` | 195; 226; 201 | 223; 245; 266 | 1.22 |
| `local` | 917; 874; 879 | 904; 944; 957 | 1.07 |
| `call` | 840; 804; 888 | 824; 872; 901 | 1.04 |
| `call --in-flight 64` | 340; 492; 433 | 834; 743; 706 | 1.72 |
| `oneway` | 979; 1,131 | 1,501 | |
| `share` | 116; 120; 117 | 121; 124; 118 | 1.04 |
| `share --in-flight 64` | 98; 88; 94 | 91; 90; 87 | **0.96** |
| `open` | 43; 38; 38 | 37; 36; 36 | **0.95** |
| `save` | 48; 48; 48 | 46; 54; 41 | **0.97** |
| `mint` | 17; 15 | 20; 20 | 1.22 |

## References that follow

[Following](following.md) had cost a share 6%, and that had not been profiled. `following-share` and `following-oneway` now count it. Each is set beside the same operation behind the same gate, on a reference that stays.

| Instructions, in a `--release` build | Stays | Follows | More |
|---|---|---|---|
| A share, before | 78,767 | 84,494 | 7.3% |
| After (a50af31f, with a gate of the tenant's own) | 78,943 | 82,635 | 4.7% |
| A one-way message, before | 8,383 | 9,154 | 9.2% |
| After | 8,387 | 9,135 | **8.9%** |

The share's descriptor went through serde, to be read three times (−1,400). Its host looked the object's name up before asking whether any move had begun (−220), and finding the end of its reference took two loops (−150).
A one-way message's 750 are its box and its kept body overflowing the allocator's cache (230), admitting, charging and placing it (300), and finding its handle's extras. The goal of 5% is missed, and a ring for each link would at best halve that cost.

## What stands in the way

**A share is still about 74,000 instructions, where the goal is 50,000.** Counted by line, the largest item is a copy of 1,600, and no line of our own logic has 700.
Of 79,000 in a `--release` build, 7,800 are copies, 6,600 the cipher and the batch's hash, 5,500 the tree, about 5,000 the signature, and about 5,000 its 44 allocations.

- In `bench micro share` the recipient is full, while the giver and the host are half idle. He runs an async method, a redemption, a piped call through a guard, an import and its release. His largest function has 4% of his time.
- A one-way message's host takes 18 atomic steps, of about 0.8% of its time each, and reads the clock twice, for 6%. A revocation, a lease or a stop needs each of them.
- We read through the giver's wait for his certificate (about 2,000 instructions) and the piped call's for its redemption (1,500). Skipping either takes a second path that is right only with one worker.
- Each poll of a task enters tokio's `block_on`, for about 5% of `local`. Nothing else gives a task tokio's budget. Polls that follow one another could share one, which was not built.
