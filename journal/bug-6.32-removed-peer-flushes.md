# 6.32 A keeper went on delivering for a removed peer

**Found by** a model testing the core library. It is partly fixed.

**How it showed.** A peer was served by a keeper, moved home and was removed. In the 20 s after `remove_peer` returned, 129 of its messages started on another node.

**Cause.** The sessions that a keeper keeps after a move ([4.8](bug-4.8-hand-back-drops-sends.md)) never heard of the removal.

**Fix.** The home calls `forget` on each keeper's root. The keeper breaks those sessions, and answers once the other side has confirmed that. Only a peer's own home may ask.

**Test.** `durable/handing_back.rs`, `a_removal_at_home_ends_what_the_keeper_still_delivers`.

**Still open.** The home waits 2 s for the answers and does not ask again, so a keeper that is cut off from it goes on. `keeper_misses_removal.rs` shows that. It first cut only the members' own ports, which left them TCP to fall back on.
The cure is to deliver only under a lease from the ledger's leader, which a removal outlasts. It was not tried, and would drop accepted sends whenever such a lease lapsed.
The other cure is for a removal to fail until every keeper has answered. It would then fail for ten minutes after any keeper that had served went down.

**Cost.** A removal takes a round trip to each keeper, and up to 2 s if one is down.
