# 4.43 A stop or a move refused what a facet passed on after a wait

**Found by** a model testing the clients.

**How it showed.** Ten OCapN clients sent a stock folder one-way puts of 5 MB, and got clean closes. After a drain or a SIGTERM that took over 4 s, 12 to 18 of 30 files were missing, some before later ones of the same client.

**Cause.** After 4 s a method could send within the node only before its first `.await`, so that loops end. A folder waits for room first, and its refusal went to nobody.

**Fix.** The method of a one-way message may still make the calls that take that message's place, of which there are 16 at most, or else one send. A loop soon uses those up.

**Test.** `a_facet_that_waits_first_passes_its_backlog_on_but_a_loop_is_still_refused`.

**Cost.** Two objects that wait and then send to each other are now a circle like any other, which is ended only after 40 s. With 8 s jobs, such a pair held a drain and its tenants' calls for 104 s, where it took 8. A loop gets one more send, or the rest of its 16 calls.
A facet that waits and then sends twice, or calls and then sends, is still refused that send, as the manual says.
