# Why `rush-hour` broke bystanders' references

## The problem

[Three runs](the-port-measured.md) broke 3, 4 and 539,430 references between tenants that no fault had touched. `d110e4e` broke none.

## Wrong guesses

We suspected the leases: the hold of a node that is behind, heartbeats behind a backlog, or a full socket buffer. Half a million is about what one link carries.
So a build printed why each link and session ended, each lease that fell under 7 s of its 10, and each gap between ticks.
In ten runs on a loaded machine, with a quarter to a half of a core for each node, no link between live nodes ended, and no node lost its ledger.
The counts should have told us: a link cannot break only three references.

## The cause

Two of those runs broke 110 and 306,219 references. The second was the full workload with seed 8202, and lost about 320 sessions. All had one reason: *a call for a one-way message was refused: the peer is moving to another node*.

1. The killed node comes back, and its keeper hands its tenants back.
2. The keeper is busy, so the hold lasts over a second. From then on it refused the node's own calls to those tenants, as `Overloaded`.
3. Alice shares such a tenant's object with Bob, who lives on the keeper and stays. Her message is one-way, and his method calls the object.
4. That call might be passing her message on. So its refusal breaks their session, with every reference that either holds to the other.

It needs a slow hold and a share within it, which is why most runs had none.

## Options

| Option | Outcome |
|---|---|
| Break only the reference that the message came on | Still a bystander's |
| Take the call, and have the move wait for it | A stream of shares could put a hand-back off for ever. |
| Fail it as `NotDelivered` | The move may be given up, and then later calls would pass a gap. |
| **Take the call, but not as owed work** | Chosen. Such a call from another node was treated so already. It runs, or fails with the object's own break. The hold may take all of its 4 s. |

## A second way

Reading the rule showed another, which a test then confirmed. Alice shares the promise of a call, and a ration refuses that call. The reference is broken with `Overloaded`, so Bob's call on it failed alike, and broke their session.
Nothing later can run on a broken reference, so such a call leaves no gap, and now breaks nothing.

With both fixes, seeds 8202, 8204 and 8205 broke none. That says little, since most runs broke none before.

## A third: a small inbox (9.23)

A sender let 8 MiB of large messages wait at one object, whatever its host's `inbox_bytes`. A smaller inbox refused the rest, and a refused forward breaks its session.
Letting them pass the quota would have had the tenant's other callers refused instead. So a hello now says how much may wait: a quarter of the inbox, from 1 to 8 MiB. It costs one byte.

## What is left

Several senders together can fill an inbox. So a quota of another node's can still refuse such a call, and that still breaks the whole session.
