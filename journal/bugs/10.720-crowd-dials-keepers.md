# 10.720: a crowd that is put off dials its home's keepers

**Open.** Found by `bench crowd --keepers --restart`. [The runs](../crowd-storms.md) have the figures.

An open takes a home that has not answered for 500 ms for one that may be dead, and asks its keepers. A home that has sent a Later is alive, but only the transport knows that.
So each client of a storm makes three handshakes in place of one, again each time that it is put off, and keeps two links that it has no use for. The clients of a patient link also turn to the keepers after 5.5 s of silence, before they dial their home again.

In the benchmark the clients' shared cores give out first, so how much of the delay real browsers would see is not known. The keepers' load is real.

**The fix** would show a Later in `LinkStatus`, and have `Opening::ask_all` and `taken_over` wait while it lasts. A Later is not authenticated and its sender may die next, so that wait needs a limit well under the 30 s that it may ask for.
