# 14.4 An upload that had timed out replaced a newer one

**Found by** a model testing saved state. An upload to a stock share stalled and timed out. A second to the same path was confirmed and read back. Then the first ended, and replaced it.

**Cause.** `upload` wrote whenever its content was complete, so writes took effect in the order in which they ended. `link` did the same, and so did the manual's example.

**Fix.** Every write takes a place at its path when its method starts, and storing needs that place. A write that is stored ends all earlier places, and those calls fail.
The manual's example counts its uploads to the same effect.

A prototype raced the upload against `caller_gone()`. That passes the script, but rests on a cancellation arriving first, and does nothing for a one-way upload or a reply that was merely dropped.
Answering `Ok` for the overtaken upload would be a legal order, but would confirm a file that nobody can read.
`remove` ends no place: a file that arrives after it replaces nothing.

**Cost.** One more read step for each upload and link. An overtaken upload fails only once all of it has been sent. One fails too if its share was rolled back meanwhile.

**Tests.** `cli/late_writes.rs`.
