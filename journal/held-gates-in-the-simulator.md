# Held gates in the simulator

## The problem

Held gates, settled identities and the rule for restoring had been argued on paper, and had never run. The old model of membranes excused whatever a forwarder
had taken in time, and one fault anywhere excused every failure.

## What was built

| Part | What it judges |
|---|---|
| The model (`sharing`) | It works out each reference's gates and guard from how it was passed. Nothing may start after an acknowledged revocation, an expiry or a reported break, and `Revoked` needs a gate that the reference should have. A fault excuses only references that its node had a part in. |
| Ledgers | A lease, the mark, and a successor that acknowledges revocations by itself. The old home is told at once, later or never. |
| Sieges | A fault between a gate's maker and its holder, then a revocation, with calls and a long poll throughout. |
| Heists (`heist`) | No model. Mallory makes up to 400 random moves among secret and public folders. After her revocation no secret folder may be reached or heard from. A failure is shrunk to the steps that it needs. |
| `tests/shares` | 39 staged races. |

A model that repeats a rule can show that the code follows it, but not that it is safe. Both leaks in the restoring rule were in code and model alike, and only the heists found them.

Where timing may decide whether a reference sheds a gate, the model keeps each outcome. That is so for messages piped on a result that is then restored, for guards stacked on promises, and for hand-offs that announce no note.

## What it found

| Found | How often | Fix |
|---|---|---|
| **A document could be washed.** Mallory minted a ticket under the share's grant for a box of her own, and fetched the folder through it. Folder and box were then inside the same gates. | 1 heist in 12,000 | What is behind one membrane is inside another only if they have no gate in common. |
| **A listener could go on hearing.** A revocable copy of the shared folder, put in itself, was restored to a gated reference with no guard. What the owner fetched through that had none either. | 1 heist in 25,000 | An object that was shared again is not restored. |
| **An echo lost its gate.** It was exempt on its way to its host, but stayed on its own node, whose holder then passed it there. | 1 run in 400 as a result, and 1 in 30,000 as an argument | It is exempt only when it is known to leave. |
| **A healthy link ended.** A redemption that had waited for a maker was answered with a promise, behind the host's stalled messages. | 1 in 2,000 | It does not wait for those. |
| **A silent gap.** A one-way message was piped on a result and dropped by a revocation. The result was then restored, and later messages arrived. | 1 in 50,000 | A result that has adopted piped messages is not restored. |
| With the budget used up by what waited behind a guard's fence, the fence's own call was refused for ever. | 1 in 50,000 | That call is always admitted. |
| A failure was reported and then taken back, when a guard ended over a broken reference. | 1 in 200 | The reference's own failure stands. |
| A guard that ended over a reference which had failed as `Overloaded` never broke. | 1 in 3,000 | Its fence stops at a failure. |
| A reference with an outright mark was not restored. | 1 in 100 | The mark is taken off first. |
| Nor was one whose gates had been added in another order. | 1 in 8,000 | Sets are compared as sets. |
| A long poll did not hear of a held gate's expiry while its maker was silent. The outside check saw it first. | 1 in 600 | The timer reads held gates too. |
| One datagram that was replayed ahead of its original became the path's least round trip. All others then looked queued, and random loss held the window near 20 kB. | 1 seed in 10,000 | The least takes two samples. |

The last came to light when lossy worlds got their short leases back. It looked like the old reason for the long ones, a path that is simply slow. The windows' cuts showed a steady "queue" of 40 ms on a path with no bottleneck.

The outside check had also seen a guard's break told too early. Random runs never did, and it is a staged race now. The watch had kept a weak pointer to a temporary copy of the reference.

The longest search was `simulate --from 2200000 --seeds 200000 --keep-going`, with 50,000 runs of the model and 50,000 heists. Four seeds failed: the silent gap, the full budget, and two
gaps in the model. Each passes now, but the whole search has not been repeated. `sabotage` catches all 55 rules by random seeds, the last at seed 2,184.

## Wrong guesses

- That random work with random faults would test held gates. With seven of their rules taken out in turn, 1,000 runs noticed nothing: few faults fell between a maker and a holder while a gate was in use. With sieges, each is caught within 200 runs.
- That a lost Close would show the rule for renewals. With equal leases the maker's link lapses first, and its Goodbye closes the gate. The maker needs the longer lease.
- That a gate held over a new link might never lapse. The handshake begins its term. The race stays as a test.

## What the heists' owners never do

Each of these lets a holder's reference into a folder with no guard, and then a document can follow it out. The heists found both, and they are limits of the design.

- They do not hand what a caller brought to another owner. A guard is its holder's own.
- A folder does not pass itself to another while it serves a shared call. That copy has the call's gates, so whoever calls through it is a holder like any other, and what it sends is a gift.

## Left

- The model was wrong in 2 of 50,000 runs, both with promises that crossed guards of their own peer. A longer search may find more of those.
- A maker need not remember a gate that it has revoked. A host that first asks after that is told `NotDelivered`, not `Revoked`.
- While one of a node's ledgers is stuck with gates lent, the node renews none of its gates, those of `revocable()` included.
- Pulses keep a slow link alive, but only batches renew its held gates.
- The model's ledger is a timer and a flag. The real mark and the successor's wait are left to the tests of `grano`.
- Calls in these worlds are made by peers, never from outside one, and their methods are not async.
