# 8.241: a hand-over beside slow disks stops the paused clock

**Open, and not traced.** Two tests of following never ended when all three disks took 20 ms for a sync. One drained a node and undrained it under posts, and the other restarted it. Others with the same disks did end.

One thread was busy throughout, and a debugger found it in `Group::ask`, below `run_once`. Messages take no time on a test network, so the clock never reached the end of the sync.

**A guess.** `note_question` wakes a member that is asked by the last leader it has heard, and `check_on_leader` then asks back. Around a hand-over two members can each be the other's last leader. On a real network that would end with the sync.

**To see it,** have `slow_disks` in `tests/durable/following/beside.rs` apply to every change, and run `posts_take_effect_once_in_order`.
