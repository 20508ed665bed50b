# A move waits for no lull

**The problem.** A hand-back follows every fault, and it hurt more than the fault. It [waited for a lull](a-move-waits-for-a-lull.md) in its neighbours' messages on promises and at facets, which under load never came, and refused bystanders to make one.
It waited a lease for each dead holder, with the others shut. And it asked every tenant's senders under every worker's lock, again at each poll: 50 to 160 ms a time with 12,500 tenants.
On 500 machines a restarted home still lacked its tenants after 22 s.

**What changed first.** A sender now learns which of her messages started, so a late message no longer vanishes. No rule loses nothing, ends and refuses nobody, and losing is now the one that can be seen and cured.

## The rules

| A move waits for | For how long | Who is refused meanwhile |
|---|---|---|
| Its tenants' own work, and all that comes through their gates | The grace, as before | Their senders, from 1 s |
| Neighbours' messages on promises and at facets, as they are when it has first caught up | 4 s | Nobody |
| A holder's first answer, and her hand-offs | 4 s | Nobody |
| A shut holder's messages | Until none has come for 4 s | The tenants' senders |
| Her hand-offs, once she is shut | Until the last is 4 s old | The same |
| Those who send through a neighbour's facet to its objects | 4 s | The same, and those |
| Newcomers with messages on promises | 1 s of the hold, or 3 s if one says that she has more | The same |

After the last of those the hold starts no more one-way messages from other nodes, so it ends however many come. That replaces the rule which had other nodes refuse all their sends on promises.

**Slices.** Senders are asked, shut, reviewed and opened 128 tenants at a time, under one worker's lock. A tenant is looked at again only while it has had a holder at the last look, since only a holder can hand an open reference on.
With 128 tenants or fewer each pass is one step, as before.

Gone are `lull`, `quiet`, `busy_facets`, the frame Lull, and two counts that were kept all the time: each neighbour's references to each other's objects, and each facet's aimed messages.

## Options and wrong guesses

| Option | Why not |
|---|---|
| Wait up to 4 s for a lull that comes by itself | Under load it always takes the 4 s, and promises nothing. Waiting for the messages that are there now usually takes a round trip, and can be written down. |
| Wait again in the hold | As many are in flight at any later cut, and the tenants' callers pause meanwhile. |
| Ask each neighbour's senders what is on its way to him | On a busy keeper nearly every neighbour holds something that moves, so by count it doubles the asking. It saved a message that was less than one trip from a facet that had never forwarded it there. Now that one is counted. |
| Bound the wait for gates' holders too | A reference through a share does not follow yet, so there would be no cure for its loss. |
| Give hand-offs only 1 s after the shutting | A busy ledger often has a certificate that nobody redeems, which keeps its senders shut for most of 4 s. But with 1 s, a recipient on a long, lossy path or in a brief outage lost his first messages, in two tests. |
