# A move shuts gifts first

## The problem

A move waits 4 s for a hand-off's recipient who has yet to come, since he may have accepted one-way messages. It did so twice: after its first question, and again once its senders were shut, for the certificates that had been made in between. Under the main job some recipient is always missing. So the second wait refused a quarter of the leaving tenants' operations for 4 s ([the table](hand-back-at-a-peak.md)).

## Options

| Option | Verdict |
|---|---|
| Shut certificates with the first question | That may be followed by the whole grace of catching up, in which nobody is to be refused. |
| One more Shut, which also shuts feeds and gates | Those senders would be refused for the 4 s in place of the direct ones. They need no such wait. |
| A Shut at the next tick for each new holder, with no change to descriptors | She makes open certificates until then, and one lost recipient brings the second wait back. |
| **A level of its own, *gifts*, in Shut and in the descriptors** | Chosen. |

After catching up, a move has its senders make only shut certificates, and pass references that follow as promises. It waits once, for the recipients of the earlier ones. Then it shuts the rest, as before.

**Nothing but time rests on the new level.** The last Shut still has each giver tell of her open certificates, and still waits for any that is under 4 s old. So a race that leaves a giver open costs a wait, and loses no message. That is why the level needs no answer of its own kind, and no row at the sender: she keeps a flag in a session that may be dropped, and each new export sets it again.

## What we met

- **A third round can meet a third dead holder.** `holders_that_keep_dying_delay_a_stop_by_two_leases` would have become three. So the new round waits only 4 s for a silent holder, whom the last one awaits anyway. A stop with no successor keeps its two rounds.
- **A sender who has stayed shut with a backlog** used to be opened and shut again in one poll. With a round in between she could have built the backlog up again each time. She is now opened only if the move is not shutting.
- **A session that had answered was not asked again** while its recipients were awaited, so a second drain took the old answer for its own. It is asked anew.

## Cost

A move takes a round trip and a pass over its senders more. While it waits for a recipient, a reference that is handed on refuses one-way messages until it has reached its host, and shares of references that follow pause. Under a crowd whose members keep dying it takes 4 s more.

**Tests.** `tests/durable/gifts_first.rs`.
