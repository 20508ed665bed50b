# 11.7: a reference that went back to its OCapN host overtook earlier calls

**Found by** a model testing the clients and connectors.

**How it showed.** After ten `doc.append` and then `desk.review(&doc)`, with both on one foreign host, the desk saw 6 to 8 lines, if the session's window was full.

**Cause.** Each proxy has its own queue. Only hand-offs and bare results waited for it; arguments and references inside a result did not.

**Fix.** Such a message waits for a barrier through each of those proxies. The finder proposed sending a promise instead, but then an object would arrive as a promise whenever the link was busy, and comparisons would fail by chance. Waiting alone can deadlock, when two proxies are passed to each other, so a proxy never waits for one that is itself waiting, and only then sends a promise. A promise that resolves between the barrier and the encoding also goes as a promise. The cost is one local call for each such reference.

**Tests.** `an_object_that_goes_back_to_its_host_has_had_the_earlier_messages` and `two_objects_that_are_passed_to_each_other_do_not_wait_for_ever` in `crates/grano-ocapn/tests/slow_hosts.rs`.
