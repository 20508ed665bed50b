# Three bugs that rare seeds of the simulator found

CI runs 20,000 seeds. First flights changed every seed's timing, and a longer run at `a193f7e2` then failed in four. None involved a flight. Each now has a staged test, which fails without its fix.

## A message overtook an earlier one (seeds 77388 and 113112)

A gift came in behind a ticket's guard. One message passed the guard and waited in the gift. The ledger's lease then lapsed, so the next waited in the peer's queue of stalled messages.
The gift settled on an import with an inherited guard of the same ledger, and the first message joined that queue behind the second.

A promise already stayed unresolved until its own stalled messages had left, but only if its target had a guard of the peer's own. It now does so for an inherited one too.

## A broken reference seemed to work (seed 7756)

A peer returned a guarded import, whose link had ended, to itself through a membrane. It went out as an offer, which is redeemed only when used. So it showed no failure for 2 s, and then showed its guard's revocation.

Our first answer was wrong: we widened the model, so that a copy of a failed promise might show that promise's gates. That left the 2 s unexplained, and they were the bug.
An import whose session has broken now goes out as that error, and the model is as it was.

## A listener on its way home was refused (seed 23604)

An argument was a promise that settled on a guarded offer, and its message's target settled later. In between its holder called the offer, and so began to redeem it.
Its host is unknown for that moment, and an unknown verdict was taken for a refusal. The argument now waits again.

## Fixed later: [6.38](6.38-revoked-looks-broken.md) (seed 302270 with `--membranes`)

A maker remembers a revoked gate for a lease and a certificate's lifetime. An offer can lie unused for longer, and its host is then told that the gate is unknown, which is a break.
The offer's own node knows better, but it cannot simply fail the offer, since one that is on its way back must still be restored.
