# 9.1010: polite senders to an async `&self` method have their sessions broken

**Found by** a model trying to break the fix of [9.921](9.921-polite-senders-break.md).

**How it showed.** Three clients sent 1 MB one way to a method that kept it for 10 s. At about 540 running methods every session broke.

**Cause.** Such messages start at once, so the inbox stayed empty and was granted space until the methods had filled the pool. A start was then refused, though its message had been promised a place.

**Fix.** Running methods count as a filled inbox does, so later messages wait at their senders. A one-way message's start only moves its bytes, and is refused only once its peer's methods have three quarters of the pool. Small messages may take the last room, since one of them may be what ends those methods. A plain call does not wait for methods, which may never end: it comes unreserved, and is refused if there is no room. `arguments_that_methods_keep_count_against_the_budget` had shown such calls piling up at their sender.

**Test.** `methods_that_overlap_and_keep_their_arguments_only_slow_her`.

## Methods that take more than their messages

**How it showed.** A sender who awaited `ready()` sent 1,500 small messages to a method with 100 kB of state. Her session broke at that limit. So it did for 60,000 methods with no state.

**Cause.** Credit and space count a message, and what its method takes is known only at its start. There the budget could only refuse.

**Fix.** The budget no longer refuses the start of another node's one-way message. If its method would outlast its turn and there is no room, the message waits in its mailbox, as do those of her recipients. So credit stops her. Other holders go on, and so do methods that end at once, since one of those may end the others.

**Cost.** A check for each such message while its tenant has methods running. One that waits is looked at ten times a second. Each worker may pass the limit by one method. If no method ends for two minutes, they may be waiting for that very message, so her session breaks as before. The quota of running methods is a stated limit, and still breaks it at once.

**Tests.** `so_do_methods_whose_state_is_far_larger_than_their_messages` and the next two, in `api/polite_senders.rs`.
