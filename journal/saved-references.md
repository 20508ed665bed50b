# Saved references

**The problem.** A folder could not keep another tenant's document across a restart. A `Ref` in saved state loads broken, and the way round, asking the document for a ticket and storing that,
has three faults: the document needs a method for it, the ticket is data that leaves a share unrevoked with any reply, and a guard is forgotten. A workspace that was written as a new user would write it needed all three.

## What the host keeps

| Option | Verdict |
|---|---|
| Nothing: a sealed token that names the object and its parents | The least code: no write, release or quota. But the host can never say who keeps its objects, and a message that takes effect once needs a record for each sender, with a lifetime. Not built. |
| An ordinary child grant, with a gate of its own | The plan. It fails on the first move: `take` returns the live reference and drops the entry, the release revokes the grant, and what was taken is dead. What `put` saved from it is its child, so that dies too, and each move would lengthen the chain. |
| A record with parents and no gate | Chosen. It opens as exactly the reference that was saved, and a release only deletes it. |

With no gate it cannot be revoked by itself, so no listing shows it. That is why a host must allow saving for each type: a reference that it gave outright used to end at its next restart.
It also makes depth free. A hundred folders that hold each other add no gate, where tickets add one each.

`grano::grant()` must not change when a reference is saved, and any node that knows a gate's name can put it on a reference. So the record notes which grant the reference was fetched through, and the others come back as mere claims.

A guard that the reference inherited from an earlier holder is saved too. Its host has that gate as well, but the host may be the revoked party, and could leave it off at the next open.

## Who chooses the secret

The holder must record the ticket before the host writes, or each crash leaks a grant. The plan had the holder choose the secret. That lets her release a grant and make the same id again under other parents,
which revives whatever still names it, or ties a cycle across two ledgers. And she does not know the host's keepers until it says. So the host *offers* a ticket with no write, she records it, and then accepts.
A release waits for the offer to be accepted or dropped, so it cannot pass the write. A save is two round trips and two commits, one after the other.

## When it is released

Saved state holds only a row's number. Each save writes an index of the rows that its object has gained or lost, found in the bytes, so fields that an older program only carries count too.
Handles in memory are counted. A row is looked at when its last handle goes, and every row once in each term.

The trap is a row that is moving from one object to another. Saves are queued before they can be read, so the check first waits for the ledger, then reads the index, and then makes sure that no handle has existed since it began.
A save keeps a handle until it is queued. A deletion leaves its index entries, which may be more than one write holds, so an entry counts only if its object is not deleted.

The live reference is cached by the tenant and dropped after 30 s unasked. In the handle it would have kept every document of a loaded folder in memory, and two objects that had saved each other for ever.

## A host that never answers (10.20)

Its rows stayed for ever, and nothing bounded them. A quota alone would let a guest fill her host's for good, by putting her own objects into a folder and going silent. A quota for each host is no better, since keys cost nothing.
So there is one for the tenant, of which unanswered rows may take half, for 30 days. Beyond that they go untold, and an honest host that was away so long keeps hidden grants, under its own quota.
A round also stops asking after a minute, and takes its rows in a random order, so that many silent hosts cannot keep an answering one from its turn.

## What it costs

Unoptimised, two nodes in one process with ledgers in memory, on shared cores. Each figure is the mean of 500 in turn, for three rounds. They show only that the two are of one order.

| | µs |
|---|---|
| `Ref::save` | 1,351; 1,479; 949 |
| A method that mints a child ticket | 771; 805; 666 |
| First `get()` and a call | 426; 316; 408 |
| Opening a parsed ticket and a call | 405; 329; 203 |
| Later `get()` and a call | 156; 45; 135 |

An open is the same one round trip, with the call pipelined. The holder adds a read of the row, the parsing of its ticket and a task.

## Wrong guesses

- A peer with no ledger has no root, which looks like a break. Telling the two apart by which promise had failed was a race, and a test saw both answers. It now goes by the error.
- The first test of release passed with the check for handles taken out, since a row with a handle is seldom looked at. It now saves one just before a term's first round.
- Saving by a key alone would wash a gate off: a facet that holds its caller's own reference can bear a key, which restores another with the owner's. The host now checks that the object is its key's instance.

Taking out the guard, that check, or the refusal of borrowed references each fails its test.

## What a random workspace found

Four tenants on three nodes put, lent, fetched, forwarded to and re-shared each other's objects at random, through drains, cuts, crashes and revocations. A model said which grants each entry must end with.
No gate came off, and no call ran twice. But in each of three runs, some of about 1,000 tickets and entries still failed 50 s after everything had healed.

- **`get()` kept a dead reference.** It asked the import whether it had failed, and an import learns that only from a lost link, a watch or a one-way message. A failed call tells it nothing.
  So after a drain, a sharer's outage or a clock step, whoever asked every 30 s kept the dead one for ever. The first tests ended a link each time. A directed test passed too, because its entries shared one import with a one-way sender.
  Each open now watches its reference, for one frame. Three more runs had no failure.
- **A release could pass an open.** `take` drops the entry and returns `get()`. If the host was being taken over, both searched for it, and the release won 15 times in 20. The open now holds the row until it has its answer.
- **A save is a wait that the caller controls,** by a promise or by her own slow node. So a holder could send `put`, be revoked, and replace the owner's entry whenever she liked.
  `caller_gone()` is no cure, since it never fires for a one-way message. Failing every save of a revoked call would break a method that is only finishing its own work.
  So a save fails only if its reference is an argument: one that is guarded, or that this call made outright.
