# 4.21 A stop under load served nothing for 40 s

**Found by** a model running the full audit on three busy cores, with seed 701. A model testing the core saw the like once, beside a slow local open.

**How it showed.** Fifteen holders heard of a node's stop only after 40 s. The audit allows 25 s.

**Cause.** That run was not traced, but two ways to use up the first step were then staged. One is [4.22](4.22-held-calls-let-in-more.md).
In the other the program goes on sending on other nodes' promises, as the audit's does. The stop waits until no such message is left, and nothing refused new ones.

**Fix.** A promise may settle on an object of this node's, so after 1 s it takes one-way messages only from methods, as such an object does.

**Test.** `a_program_that_goes_on_sending_on_promises_does_not_hold_up_a_stop`.

**Cost.** A task's one-way send on another node's promise is refused 1 s into a stop, where it was taken until the end.
