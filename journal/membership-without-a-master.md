# Membership heals, and has no master

**The problem.** One of 1,000 machines is always down. `fleet add` told each node once, failed if any was silent, and left that one ignorant for good ([2.97](bugs/2.97-absent-node-misses-newcomer.md)).
A retirement reached an absent node only once the whole fleet answered. And a `ticket tree` brought its node everybody's whole list, after each had read all its grants.

**The decision.** Each node keeps the latest change to each member, with a serial number, in `data/fleet-changes`. Of two changes to one member the higher stands, and changes to different members commute.
The node that makes a change tells all that run. Every 3 s each node sends one seed a digest of what it knows, and if they differ the two trade those of 32 parts that do.

| Option | Verdict |
|---|---|
| One versioned list in a ledger of three seeds | This was the plan, and was not built. A ledger belongs to a home, so that seed's retirement would have to hand the list over, and its restore would turn versions back. Fleets of 0.5.0 may have one seed, or no keepers, and so have no such ledger. And nothing here needs a total order. |
| Keep the changes in the fleet file | It would save list and history in one write. But `Fleet` is a public struct that programs build, so a new field breaks them all. |
| Tell absentees from the nodes that heard, as retirements did | Each of 1,000 nodes calls each absent one every 5 s. It also needed a rule for a newcomer that copies an absentee's list. Deleted. |
| **The latest change for each member, pulled from seeds** | Chosen. It needs no quorum, so nodes can be added on both sides of a partition. |

## What keeps it safe

A list that lacks a node with tenants could let a restore give one two homes. A list with a node too many only delays a restore. So at equal serials a joining beats a retirement.

Operators edit fleet files by hand: to drop a node whose ledger is lost, or to bring a retired one back ([2.90](bugs/2.90-retired-key-rejoins.md)). A node with an empty history would be told the undone change, and make it again.
The first idea was to turn such an edit into a change of its own. But an old copy of the file looks the same, and would give a retired key its authority back everywhere.
Instead **a node tells only the changes that its own list agrees with.** A retired node is served again only once every node lists it, and then nobody tells of its retirement.

Retirements that 0.5.0 had yet to pass on are not imported. The node that noted one may itself have missed that key's return, and would then have everybody drop a live node.

One race turned up in reading. The command's node reads its file every 5 s, and could put back a list from before a change. Saving and reading now share a lock. No test stages that.

## A tree that moves little

- An answer in a census carries a fingerprint of its sender's list. The asker fetches each list that it has not seen, and counts the answer only if that list has the same fingerprint.
- A grant under another tenant's gets one more index entry, by that tenant. A tenant with over 64 grants is indexed once, at the first tree, since it may have some from an earlier release. Noting children at the parent was the other option, but would put a write to a second ledger into every re-share.
- **A wrong guess:** that the lists were all of it. Without them a first tree still moved 2.7 MB, nearly all in 500 handshakes. A seed has those links already, so it now asks on the node's behalf.

## Measured

500 node processes with keepers, on 10 cores, with `--release` builds and data in memory. One run each, beside other work. Five were killed, one of them a seed (seeds 53801 and 53802 chose the rest).

| | Before, cbb0bd26 | 82555d6e | 3c919b97, through a seed |
|---|---|---|---|
| Bytes at the node, in and out, for a first tree | 25 MB | 2.7 MB | 0.09 MB |
| For a second | 44 MB | 0.20 MB | 0.03 MB |
| The same two at all five seeds, with their other traffic | | | 0.37 and 0.25 MB |
| A tree with five dead, whose keepers answer | 8.4 s | 8.7 s | 5.9 s |
| `fleet add` | Fails after 11.8 s | 5.1 s | 3.3 s |
| `fleet retire` | Fails after 14.2 s | 6.9 s | 5.9 s |
| From their start until all five list the new fleet | Not in 12 s | 0.24 s | 0.09 s |
| An idle seed, in percent of a core | 0.56 | 1.43 | 2.12 |
| Any other idle node | 0.80 | 0.81 | 0.79 |

The first two columns had one seed for the choice, and ran the tree with five dead beside the `add`. It then failed in both, and named the newcomer, which had yet to start.
Why the old build's second tree cost more than its first was not traced. The seeds' extra work is the price: each is asked 33 times a second at this size.

## What stands in the way

- A silent node costs each stage its wait: 5 s in `add`, and about 7 s in `retire` and in a tree, until its dial fails. Nobody remembers that it was silent a moment ago.
- `retire` still needs each node that it keeps for, which is 2 of 1,000.
- A node that knows no node of today's fleet cannot catch up, since it believes only those that it lists.
- A seed's greeting still replies with every node's address, once at each node's start.
- A node whose fleet file is read-only takes no change, and trades with a seed every 3 s in vain. The list could instead be the file with the history laid over it.
- Dropping a node whose ledger is lost is still an edit of every file.
