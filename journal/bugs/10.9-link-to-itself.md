# 10.9: a good certificate was refused with "a node does not link to itself"

**Found by** the load test's checker, in an overloaded run with faults.

**How it showed.** It reported promise 4 broken.

**Cause.** The load test's probe, and not a hand-off. The probe asks a third node for a signed certificate, and presents it by hand. It picks a host on another node, but after a takeover the host can be on its own.
Presenting it then asked for a link from the node to itself, whose error was `Refused`, which the checker took for the host's verdict.

A real hand-off never gets there. A giver that sends a reference on the link that it came by sends no certificate, and a reference from an earlier link to that node is already broken.

**Fix.** The probe's entry point says that the host is on this node, as a plain failure, since nobody has judged the certificate. The checker is unchanged.

**Test.** `a_probe_on_the_hosts_own_node_is_not_taken_for_a_refused_certificate`, in `grano/tests/api/hand_offs.rs`. It stages that placement, and also makes the real hand-off.
