# 9.17: a dead giver blocked an object for all its holders

**Found by** a model testing the core. The fix of 7.7 caused it.

**How it showed.** Alice makes a call that is refused, writes, and shares the object. She dies before she hears of the refusal. Dave, who has nothing to do with her, waited 10 s for his next call.

**Cause.** Her write may not start until she has heard, or a break could hide the gap. Her recipient may not pass that write. The host did not know whom he had passed the object on to, so it held every sender.

**Fix.** The host does see each step, as a redemption, a reference that comes home, or an export. A mailbox now lists the steps that were made behind waiting messages, and a message that must wait holds only those who got the object from its sender.
The peers of the host's own node count as one holder, since they pass references unseen.

**Rejected.**
- Let the write run. That brings back 7.7.
- Break her session sooner. An outage of 4 s must break nothing.
- Keep the recipient at his barrier. A refusal for bad arguments can come after he has passed it.
- Mark every export with the time of its last sending. That takes 8 bytes in each, and holds whoever fetches the object afresh.

**Cost.** A look at the mailbox for each export and hand-off, and up to 1,024 entries while it is not empty. A message that waits through more steps than that holds every sender of its object, as before.

**Test.** `a_giver_who_never_hears_of_a_refusal_holds_up_only_those_whom_she_let_in`, in `crates/grano/tests/api/truth.rs`.
