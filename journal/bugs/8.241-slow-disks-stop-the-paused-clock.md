# 8.241: a hand-over beside slow disks stops the paused clock

Two tests of following never ended when all three disks took 20 ms for a sync. One drained a node and undrained it under posts, and the other restarted it. Others with the same disks did end.

One thread was busy throughout, and a debugger found it in `Group::ask`, below `run_once`. Messages take no time on a test network, so the clock never reached the end of the sync.

**Cause.** `note_question` wakes a member that is asked by the last leader it has heard, and `check_on_leader` then asks back. Around a hand-over two members can each be the other's last leader. On a real network they asked each other once in each round trip, until the sync ended.
This was a guess from reading. Three tests hung with slow disks in every change, and pacing only that wake-up ended all three.

**Fix.** A question wakes a member at most every 20 ms. A further one is checked at its next tick.

**Tests.** Those in `tests/durable/following/beside.rs` now have slow disks in every change, and not only in a tenant's move.
