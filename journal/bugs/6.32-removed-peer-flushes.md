# 6.32 A keeper went on delivering for a removed peer

**Found by** a model testing the core library. It is fixed, but for a keeper that is both stopping and cut off.

**How it showed.** A peer was served by a keeper, moved home and was removed. In the 20 s after `remove_peer` returned, 129 of its messages started on another node.

**Cause.** The sessions that a keeper keeps after a move ([4.8](4.8-hand-back-drops-sends.md)) never heard of the removal.

**Fix.** The home calls `forget` on each keeper's root. The keeper breaks those sessions, and answers once the other side has confirmed that. Only a peer's own home may ask.

That missed a keeper which was cut off. So a keeper now delivers only under a lease of 8 s, which it renews with whichever member serves (`stays.rs`). A removal outlasts the lease of a keeper that does not answer, and then that of its links.
The other cure was for a removal to fail until every keeper has answered. It would have failed for ten minutes after any keeper that had served went down.

**Tests.** In `durable/handing_back.rs`, `a_removal_at_home_ends_what_the_keeper_still_delivers` and `a_removal_outlasts_a_keeper_that_is_cut_off_and_a_lease_outlasts_a_slow_receiver`.

**A keeper that stops** had ended its links with the other members, so it could neither renew nor be told. It now leaves every other link as before, but keeps those until its guests' messages have started (`lingering.rs`).
At 52 s it leaves those too, since its last lease then outlasts the stop. `a_keeper_that_is_stopping_delivers_for_a_guest_until_she_is_removed` shows it.
Merely to wait before leaving was rejected: the program's tasks could have gone on filling queues that would then have had 8 s.

**Still open.** A keeper that is stopping and reaches no member goes on delivering, for up to 60 s, and a removal waits 18.4 s. `keeper_misses_removal.rs` shows that.
It cannot tell that from a stop of the whole cluster, in which holding it to the lease would drop accepted sends.

**Cost.** A removal waits up to 18.4 s for a silent keeper that has lately served or delivered. A keeper that reaches no serving member for 8 s drops what it had yet to deliver, and so does one that was deposed after such a silence.
A keeper that runs 0.2.0 takes no lease, and a member that does is asked for none ([4.40](4.40-old-keeper-grants-no-lease.md)).
A guest's call to another member that does not start holds a keeper's stop up for 52 s, where it took 5. Until then the members' references to that keeper's own objects refuse calls but do not break.

**Closed** in 0.4.0: [a stay ends with its lease](../stays-end-with-their-lease.md).
