# A facet's forward is its caller's message

## The problem

A facet returned the reply of a call of its own. That looked like passing the caller's message on, but the call had none of her gates, deadline or credit. So 50 of 50 writes started after her revocation ([6.19](bugs/6.19-forwarded-writes-land-late.md)), a long poll outlived her ([6.20](bugs/6.20-late-word-of-a-caller.md)), and an enlarged one-way message could be refused in silence ([7.27](bugs/7.27-enlarged-send-is-lost.md)).

Those entries show that the node cannot tell a facet that forwards from one that moves an item. So the program says which: a `Forward` is inert until a synchronous `&self` method returns it.

## Making each facet choose

Returning a call's `Reply` must stop compiling, while `Reply::later` goes on working.

| Option | Verdict |
|---|---|
| Calls return a new type | Every program that names `Reply<T>` for a call breaks, for no gain. A mismatch of types cannot name its cure. |
| The macro rewrites the return type | `Reply<T>` would mean two things, and the error needs each returned expression wrapped anyway. |
| The macro refuses what looks like a call | A helper or a variable hides one. |
| The macro accepts only a `Reply` that it sees made | Chosen. It follows branches, variables and the block's other methods. In this repository it flagged about 45 real calls, and 25 uses of two helpers outside the block. |

Three things went wrong at first.

- The error replaced the macro's output, and hundreds of others followed from it. It now comes beside the code.
- `forward` was a method of `Ref`, and so a reserved name. Three of our own test objects had it. It is now on the generated client, unless the object has its own.
- `Reply::later(call)` counted as code that might show unsaved state, so two tests of saved objects had answers withheld. `later` now recognises a call's reply and passes it on as it is. That also saves decoding it.

## Gates

On the same node the target simply gains the caller's gates. Only its host can check a gate for another node's object.

| Option | Verdict |
|---|---|
| Cancel the call at a revocation | `revoke` would have to wait for the answer, and a document that revokes its editor would wait for itself. Nothing would cover a takeover. |
| Name the gates in the Call frame | It needs a new wait in the host's lanes. Not built. |
| The facet's peer hands the import to itself, behind the gates | Chosen. Held gates already cover silence, restarts and takeovers. It takes two round trips, so the result is kept until it has been idle for 20 s. |

While that is under way the facet's *own* next call would pass the forward, so the forward is parked as if it had no room. If the gated reference breaks and the plain one does not, a later forward would find a new way past the gap, so a one-way message's reference breaks then too.

## Room

A forward with no room is parked, and holds its sender's later messages to that facet, and those of whoever she has handed it to since.

| Option | Verdict |
|---|---|
| Pause the facet | One stuck target stops every caller, and the target's call back never passes. |
| Let her messages run, and park each forward | 200 small messages become 50 MiB. That is 9.19. |
| Hold her lane | Chosen. Senders on the facet's node pass references on unseen, so they are one lane. |
| Let a call back end the hold | Her whole backlog then runs, and is refused at the quota. The target's own calls pass instead, unless they follow one of its own. |

What "room" means took three tries. The times are of an unoptimised build on a busy machine, for one-way messages from the same node to a slow object.

| Rule | 25,000 | 200,000 | Trouble |
|---|---|---|---|
| A call of the method's own, for comparison | 0.27 s | 2.0 s | |
| The target has under 1 MiB waiting | 0.48 s | 13.4 s | Each parking sets her whole backlog aside and puts it back, and so did each tick. |
| The same, or it has under half of the facet's backlog | 0.40 s | 9.0 s | The ticks. |
| The same, and ticks leave parked messages alone | 0.21 s | 1.7 s | Fifty direct writers kept the target full, and one forward waited for ever. |
| She has under 1 MiB unanswered, or under half of that backlog; or the target has under 1 MiB waiting | 0.33 s | 2.2 s | Chosen. It is the credit that she would have if she wrote directly. |

The wrong guess was that room belongs to the target. It belongs to the sender. The last clause is for long polls, which stay unanswered.

## Chains, breaks and rings

Random chains of up to three facets, with faults, and rings of them, found three bugs in the first version, whose tests had one facet each. Two more failed `forwards_under_load` on a busy machine: in 1 run of 54, and in 3 of 489 once the first was fixed. `facet_chains::` now stages them all.

| What happened | Cause | Fix | Not chosen |
|---|---|---|---|
| After her break the document had lines 1, 3 and 5. | The wire could say that a caller had gone only by Cancel, sent once a probe showed that the call had started. But a second facet had started, and its forward had not. | An Orphan frame, which also replaces the probes of facets and of OCapN sessions. | Dropping all her forwards at a break. The target's node does not know of her session, so it could not drop them in one step. |
| Lines arrived as 0, 2, 1. | A parked forward went on waiting after her break, and her next session had a window of its own. | It goes as soon as her session ends. That is one message for each session. | Dropping it. A goodbye ends a session too, and she has been told that it started. |
| Three facets of one node, each forwarding to the next, ran 0 of 900 calls. | Each held this node's messages until the next had room, and a facet that holds them has none. | A forward goes if its target waits for its facet. | Letting it go after a wait, which cannot tell a ring from a stuck target, and so gives up the bound on memory. |
| A recipient passed his giver. It looked like a race between threads, and was none. | A hold covered the hand-offs since its own message came. But it could also catch an older message, whose earlier hand-offs it did not cover. | It covers those since the oldest message that waits. | Finding the followers of each message that is set aside, which takes up to 1,024 steps for each. |
| A recipient on another node passed a giver on the facet's own. | That hand-off was recorded only if she was held already, or a method was starting. | It is recorded whenever messages wait. | Counting this node's messages at each object, which every local call would pay for. |

A ring across nodes also waited for ever (9.22). There the wait is for a lane's credit, so no node sees the whole ring.

| Option | Verdict |
|---|---|
| Separate credit for each hop that a message has made | One reference's messages keep their order, so a later hop still waits behind an earlier one. |
| A forward names the facets that it has passed | Three facets deadlock though each message passes only two. |
| Never park a forward of a forward | A second facet that enlarges messages would have no bound. |
| A probe follows the waits, and one that comes back lets 8 MiB go | Chosen. It costs nothing until a forward has waited a tick. A caller outside the ring never gets her probe back, and so stays held. |

Bursts of 60 to 90 MB through rings of two and three facets now end in 0.3 to 1 s of virtual time, with at most 19 MB waiting at a peer. A host can echo a probe falsely, so the extra room stops at half of that session's quota.

A one-way message that was forwarded on a broken reference was lost in silence. [lost-forwards.md](lost-forwards.md) has the cure.

## What it costs, and what is left

- An unanswered forward takes about 3 kB at the facet's node, against 2 kB for a late answer.
- The stock `read`, `get` and `list` stay calls of their own, behind the caller's gates. They limit how many large replies are asked for at once, and a forward does not.
- A target that waits for a call to the facet from the held sender's own lane waits for ever, once her window is full. That takes a third object on the facet's node, or a target that she hosts.
- A home that is cut off still tells a long poll late. It cannot tell a takeover from a lapse that will end.

**Tests.** `facets::` and `forwarded::` in `tests/api`, and `forwards_under_load` on real threads. Eleven parts of the fix were taken out in turn, and each failed between one and eight of them.
