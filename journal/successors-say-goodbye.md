# A successor says Goodbye for its predecessor

**The problem.** After `kill -9` and a restart 0.3 s later, tickets opened in 0.14 s, but holders stalled for 10.2 s. A refused hello did not show that the old process was gone, since it might be paused on another machine. So each holder waited for the link's fence.

**What the new process knows.** It holds the lock on the data folder. Every earlier holder of that file, in that boot, has let go of it. A node now lets go only after its links have ended. Before, the ledger unlocked the folder while the node still delivered.

| Option | |
|---|---|
| Half of each link nonce is a keyed hash of the other half, and a node that recognises a dead nonce says so in its refusal | A prototype cut the stall to 0.8 s, with no change to the wire. It works only if the holder redials first. If the successor dials first, as it does to its keepers and to whoever it opens a ticket at, the fresh hello ends the old link and the holder still waits 10 s. It also halves the nonce. |
| Each hello names the lock, and a random name for the process | Names have no order. A hello of the dead process that is read late would say Goodbye for the live one. |
| **Each hello names the lock, and when it was taken by the boot clock** | Chosen. It works in both directions and for links that already await their fence, and a replay says only what is still true. It costs up to 18 bytes in a hello, and a walk over the links. |

**Limits.** A reboot, a new machine or a node with no data folder still costs the lease. Two machines that were resumed from one memory snapshot share a boot, which the guarantees already exclude.

**Tests.** The simulator restarts half of its nodes in place. `races/links.rs` stages both directions, and `cli/recovery.rs` kills a real node, with its lock file and with another.
