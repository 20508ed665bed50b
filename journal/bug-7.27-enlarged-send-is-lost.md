# 7.27: a one-way message that a facet enlarges can be lost in silence (open)

**Found by** a model reading the fix of [9.19](bug-9.19-small-messages-make-large-calls.md).

**How it showed.** A facet passed each of 40 small one-way messages on as a call of 256 KiB, to a busy object. Most were refused, a later call ran, and the sender heard nothing.

**Cause.** It is what 9.19 gave back of [7.15](bug-7.15-folder-sends-vanish.md). A call of over twice its message's length stands for that message only while its peer's inbox has room. Its refusal goes to a reply that nobody awaits.

**Fix.** None has been tried. Queueing such calls regardless is 9.19. A refusal could instead break the session of the message that it stood for, as a refusal by another node does.

**Test.** The expected failure `facet_loses_enlarged_send.rs`.
