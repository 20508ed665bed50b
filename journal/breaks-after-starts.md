# A break waits for the turns that are starting

## The problem

The outside check saw a method's first line run 0.5 ms after a later call on the same reference had failed. One thread had
cleared the turn, and another had then removed its peer and refused the rest of the inbox. The runtime was within its own
definition of delivery, but no program can see the moment of clearing.

## Options

| Option | Outcome |
|---|---|
| Let the checker accept one late, successful call a thread | Built in fc633a0, and taken out. It applied to every break, so it could hide a faulty fence. |
| Block the remover until those turns have started | Not built. A peer can be removed from within one of its own turns. |
| Stop clearing turns at once, and let the last one to start carry out the removal | Chosen. |

The inbox counts its starting turns under the lock that each turn takes anyway. Closing a node waits in the same way, for at most
a lease. The end of a ledger's tenure had the same race, so a gate shows a break to holders only once its own count has
reached zero. "Started" can only be known from the end of a method's synchronous part, so a method that blocks its thread delays
the break, as it delays a revocation.

Three tests hold a turn between the check and the method. All three fail with the waits taken out. The outside check, with
no excuse, then passed its four seeds.

## What is left

A host that hears of a break from the other side confirms it at once, even under a starting turn. It would have to hold back the
new session's frames behind that confirmation. The holder gets `OutcomeUnknown` for that call, which is true.
