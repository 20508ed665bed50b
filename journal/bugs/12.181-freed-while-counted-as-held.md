# 12.181: opening a ticket freed an object that other peers held

**Found by** `federation` on 500 machines with faults, at 17d12099 and seed 52062 ([the run](../where-the-time-goes.md)). Node 21 had fallen over 12 s behind, and several of its links had ended for silence. The report said:

```text
P4 at node 21: object 21:9444 was freed at 81.370 s, though it was held until 82.051 s
P4 at node 21: object 21:17536 was freed at 81.479 s, though it was held until 82.094 s
P4 at node 21: object 21:24341 was freed at 80.679 s, though it was held until 82.138 s
P4 at node 21: object 21:25390 was freed at 80.785 s, though it was held until 81.277 s
```

The load ended at 80 s, and holders let go of everything within about 2 s of that. Clocks agreed within 166 ms.

[The cause](#the-cause) is at the end. What comes before it is how we looked in the wrong places.

The run kept only its summaries, and the report did not say who had claimed each object, or how. It now does. The checker's rule is unchanged.

## What the lease allows

Let *S* be the last stamp that the host has sealed on a link. With the default settings:

| Event | When | Why |
|---|---|---|
| The holder's lease lapses | By *S* + 10 s | The host has echoed nothing later than *S*. |
| `Ref::failure` says so | By *S* + 20.1 s | Her fence is 1.01 leases from the last stamp that she read before that lapse. |
| The host frees the export | From *S* + 32.5 s | It lingers for a heartbeat and a certificate's life (`latest_expiry`). |

A session that breaks on a live link lingers as long, from its Break or Broken. So a holder whose node runs is warned at least 12.4 s before a free.

This was staged in `api/unheard_breaks.rs`. In 400 seeds, holders fetched, shared and dropped objects while paths failed one way at a time and the host stalled. Of 16,946 frees under a holder, the least warning was 22.5 s. Those runs had no ledgers, one worker and no queues.

**A host can free an object while `Ref::failure` is `None`,** if the holder's own node has stalled for over 12 s more. That is staged too. It breaks no promise: both leases have lapsed, so the session is not live, and her next call fails as broken.

## The guesses

| Guess | Verdict |
|---|---|
| The host had ended the link, and the holder had yet to hear | Not by itself. The host's last stamp would be from 49 s at the latest, so the holder would have been unaware for 33 s. |
| A certificate from 51 s ran out unredeemed | No. The checker claims a hand-off for 15 s at most, and a reference only once it has answered. |
| The checker claimed a hand-off that had no certificate | Possible, by reading. A giver whose link has lapsed shares until *S* + 20.1 s with `Ref::failure` still `None`, and the checker adds 15 s. That passes the free by up to 2.6 s, and all four overlaps are within that. But the giver must read the host's last packet 7.5 s late, and the recipient must fail 15 s late. The test network cannot hold a packet back so. |
| The host freed what a live session held, or a break was never reported | Not ruled out. Three of the four claims end between 82.05 and 82.14 s, just when a holder with unanswered calls lets go of everything. That looks more like held references than hand-offs. No such path was found in the code. |

The checker's 15 s were not cut to 12, since that would also pass early frees under a real certificate, and it is not shown to be the cause.

## It returned

The same workload at 6a0074f3, with seed 52072, gave one more. No bystander's reference broke in that run.

```text
P4 at node 197: object 197:57 was freed at 80.156 s, though it was held until 80.328 s at node 187
```

So the claim was for a reference that its holder took for working, and not for a hand-off. That rules out the third guess for this one. Node 197 had been paused from 36 to 50 s, and 187 had not. Clocks agreed within 12 ms.

**All five frees came 30.2 to 31.5 s after the paused region woke,** which is a certificate's life. That suggests an export or a certificate that was given up just as a node woke, and a holder who was never told. It is a guess.

**Next.** Stage hand-offs in the instant that their host or their giver wakes from a pause of 14 s, and watch the recipient's reference for a minute. The benchmark's `is_stale` decides which references count as from after the fault, so check that too.

## A run with histories

The load also ended at 80 s, so the 30 s may be chance: all five frees fell while holders were letting go. Three runs on one machine, with 24 and 60 nodes and a third of them paused (seeds 53001 to 53003), had none.

**The question for 500 machines:** what did each node do with such an object? `grano bench machine` now takes `--history`, so the same run can say.

The first such run, with seed 53012 and the code of cbb0bd26, had 17, all at node 243. Its delays were set after its setup had begun, so its times say nothing. We gave the machines back after it.

## The cause

All five objects that we looked up had been minted with `mint_for`, and each was freed 0.3 s before an open of its ticket was answered. Their holders were still sending on the plain references that they had got at the start.

It was the fix for [6.65](6.65-two-instances.md). An instance that the program has minted in hand was dropped when its ticket was first opened in a later term of the ledger, whoever held it.
So it needed a ledger that had lapsed or been away, and it showed when the load ended because the benchmark then opens every ticket. Nothing was wrong with counting, lingering or certificates. Each holder's next call would have failed as broken, but nothing told her before.

## The choices

| Choice | Against it |
|---|---|
| Drop it as before, and tell its holders | It breaks the promise that a held object lives. Finding the holders takes a scan of every export. |
| Put the restored state into the old object | Its holders' changes vanish with no error. |
| Let tickets open the old instance again | It lacks what was changed while a keeper served the tenant. |
| Never drop it, as in 0.5.0 | The program goes on writing to an instance that its tickets no longer open, also when nobody else has it. |
| **Drop it unless another peer has had a plain reference** | Those peers and the ticket's holders then use two instances, as they did during the takeover. |

We took the last. An object has one bit, which is set when it goes to another peer behind no gate that ends with a ledger's term. So a reference from a ticket does not count, and nor does any once the tenant has left the node.
The two instances stay listed under 6.65. `one_that_another_peer_holds_lives_on_after_a_takeover` fails without the fix.

A model that reviewed the fix found two holes, by reading. An export to an OCapN peer did not set the bit, and the bit was read before the wait for a running method, which could still hand its object out. Both are closed. Their tests are `an_object_that_was_minted_in_hand_lives_on_for_a_foreign_holder` and `one_that_its_last_method_hands_out_lives_on_too`.

## Another report of the same promise

Four runs of `quiet-links` and `full-node` at once on four cores, with seed 53600, had up to 15 such reports, in both 17d12099 and cbb0bd26. Their certificates last 6 s, and links lapsed for want of CPU.
By the first table a host then frees from *S* + 8.5 s, and a holder hears by *S* + 20.1 s. The reports' overlaps, of up to 10.4 s, fit in that gap, where the session is no longer live. We did not confirm that from a history. Such a run fails anyway, for its broken references.
