# 8.13 Tenants' backlog on a slow path cost a node its ledger

**Found by** the benchmark, with three nodes on uplinks of 4 Mbit/s and three times the load that fits.

**How it showed.** After 10 s every node stopped serving its ledger, and 8,547 references broke with no fault.

**Cause.** The ledger's heartbeats and their replies went to the end of the link's output, behind up to 16 MiB. Its lease is 2.5 s.

**Wrong guess.** That a short log would do. With half a megabyte at each end, the round trip was still longer than the lease.

**Fix.** A call or a reply of the node's own goes into the first unsealed batch that has room, and is no earlier than its lane's last message. It must have no references, and its names must be known, so it depends on no frame that it passes.
The same run then broke no reference.

**Cost.** A batch can be twice as long. A ledger's large write still takes turns with the tenants, and a link with 16 MiB unacknowledged still holds back everyone.

**Test.** `a_node_s_own_calls_and_replies_pass_its_tenants_backlog`, in `grano-sim/tests/races/slow_paths.rs`.
