# 6.1000: behind a public folder on a third node, a stranger still takes her visitor's keys

**Found by** a model testing the fix of 6.922.

**How it showed.** Alice reached a third node's document through a partner's first-contact folder. Mallory, whom she had called, took the document from the same folder and put Alice's gate on it. She read the answer to Alice's keyed call, and used Alice's next key first.

**Cause.** Such a folder adds no share of its own, so Alice's gate reaches the document's host only as the partner's claim. Both keys then have the same owner.

**Fix.** Each claim has a [route](../routes-of-claims.md), which stands for the peers that have made it and which no other can produce. A key that rests on a claim has that in front. Saved references, alarms and passes keep it.

**Tests.** `access/claimed_keys.rs`. Mallory puts Alice's gate on the memo and on each folder before it, with one partner or two, on each node, live and saved.

**Cost.** A byte in each hand-off that changes gates, and ten if its giver claims one. Such a hand-off takes two hashes at each end. A claimed call's first run writes two more rows.
If a takeover or a move puts one of several public folders on its neighbour's node, a repeat fails as one that may have run. With one folder that was already so.
