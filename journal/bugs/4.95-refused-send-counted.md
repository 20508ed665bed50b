# 4.95 A one-way message that was refused counted as lost

**Found** by the outside check, on real nodes. During a move a tenant sent three one-way messages to a facet on her own node, and each send returned `Overloaded`.
Her next `flush` failed with "no word came of an earlier message" and three unconfirmed, though the reference worked and all that it had accepted had started.

**Cause.** A message's token counts as unconfirmed if it is merely dropped. Three checks in `post_local` returned their error with `?`, which drops it. Every other refusal goes through the responder, which takes the token back.

**Fix.** Those three do too. We also thought of having a token that was never accepted vanish when dropped. But a message in a local mailbox is not marked as accepted, and a path that forgot to mark one would then lose it in silence. A count that is too high is the safer mistake.

**Wrong guess.** Three messages had waited behind a hold just before, and we first looked for the lost tokens there.

**The check missed it** at first, since a count that is too high covers every loss. We saw it in its list of errors. It now also requires that a count has no more messages than were accepted, which failed in the next run.

**Test:** `a_message_that_a_facet_does_not_accept_is_no_loss`, which failed without the fix. No release had this.
