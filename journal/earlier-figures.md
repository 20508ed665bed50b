# Figures of earlier builds

These stood in the manual, and were all measured before or at `c7a24b3`. [performance.md](../docs/performance.md) has today's.
The other workloads' runs of that time are in [figures-of-protocol-4.md](figures-of-protocol-4.md#the-figures-that-these-replace).

## Sharing, and a bystander

A call through a shared folder takes 0.89 to 1.05 times the CPU of a direct one, in three runs of `grano bench micro folder`.

`grano bench micro bystander --stress NAME` times small calls beside [a stress](../crates/grano-bench/README.md#a-bystander-beside-a-stress). The goal is that none waits over 20 ms. These are single runs on a shared
32-core machine, of a release build without link-time optimisation. No bystander's call failed.

| Stress | Longest wait, in ms |
|---|---|
| `remove-tenant`, `log-out`, `cancel`, `watchers`, `readers`, `cut` | 12, 10, 9, 7, 14, 4 |
| `restart`, `incast`, `time-outs`, `large-replies` | 24, 35, 49, 67: **missed** |
| `crowd`, on its own link; on another | 445: **missed**; 6 |

## Tickets and saved state

`grano bench ledger speed --skip-outages` starts three member processes and times them from a client, with syncing
on. The figures in the next two tables are of one run each, on a 32-core AMD EPYC virtual machine with ext4 on a virtual disk.
Other work kept all its cores busy, so read them as rough. A disk that syncs more slowly adds to each lone operation.

| Measure | |
|---|---|
| Mints a second under one parent, 1,000 at a time | 49,000 |
| Lone mint or revocation, p50 and p99 | 2.4 and 7.3 ms |
| Serving after a kill and restart, with a million grants | 0.3 to 0.5 s |
| Serving after a wipe, with a million grants | 8.9 s |

`grano bench ledger sharing --chain N --descendants N` does the same for re-shares.

| Measure | Chain of 100, and 100,000 descendants | 1,000, and a million |
|---|---|---|
| First open of the chain's end after a restart | 0.6 ms | 4.5 ms |
| A later open, p50: its end; its start | 0.06; 0.05 ms | 0.08; 0.08 ms |
| A call, p50: its end; its start | 0.03; 0.03 ms | 0.07; 0.07 ms |
| Revoking the chain | 6 ms | 5 ms |
| Revoking the descendants' ancestor, while all are held open | 24 ms | 146 ms |
| A page of 100 of their object's grants, p50 | 0.4 ms | 0.7 ms |
| Their whole tree | 1.2 s | 18 s |
| Listing their object after the revocation, until the records are deleted | 0.24 s | 5 s |

`grano bench ledger member` and `grano bench ledger endure` run the members and a checking client on separate
machines, while you inject faults. On four 2-core virtual machines, one run each, every acknowledged mint, save
and revocation held. The table gives how long no ticket answered.

| Fault, under load | With takeover | Without |
|---|---|---|
| The home is cut off or paused for 4 s | 4.1 to 4.6 s, and no call fails | 4.0 to 4.6 s, and no call fails |
| The home loses power for 20 s | 5.9 s | 21.0 s |
| The home is cut off from everyone for 20 s | 5.9 s | 20.2 s |
| The home is cut off from its keepers for 20 s | 3.6 s | none, but writes wait |
| The home and the client are cut off from the keepers for 20 s | 17.7 s | none, but writes wait |
| All three lose power for 3 s | 3.7 to 3.8 s | not run |
| The home's machine is destroyed, and later replaced | 6.0 s, then 0.7 s | not run |

## The ledger alone

```sh
cargo run --release -p grano-ledger --example ledger_speed
```

It runs three nodes in one process over plain loopback TCP, with syncing on and 128-byte records, and reads every
record back after each step. This is one run on an idle 32-core AMD EPYC virtual machine with ext4.

| | Measured |
|---|---|
| Writes a second, 2,000 in flight | 120,000 |
| CPU for a write, all three nodes together | 23 µs |
| A lone write, p50 | 0.76 ms |
| A lone write, p99 | 1.35 ms |
| A bare synced append on that disk at that time, p99 | 0.45 ms |
| A random read among a million records | 6 to 8 µs |
| Serving a million records after a shutdown and restart | 0.15 s |
| The same after a wipe | 7.3 s |
| A keeper serving after the home stops | 5.5 s |
| Peak memory of a node while writing a million records | about 100 MB |
| An idle node in three groups | 0.35% of a core |
