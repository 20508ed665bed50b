# 6.28: a removed peer's methods started at a paused keeper

**Found by** a model testing restored objects, deletion and removal.

**How it showed.** With a lease of 22 s, a keeper that served Carol was paused for 17 s, and her home took over and removed her. When the keeper resumed, up to 31 queued calls to her ordinary objects ran and were answered.

**Cause.** A removal waits until a deposed keeper must have noticed and dropped its guests. A paused keeper notices nothing, and an object behind no gate needed no lease.

**Fix.** No method of a kept peer starts once its ledger's lease has been lapsed for 8 s, which is less than a removal waits. The messages fail when the peer is dropped.

**Test.** `a_kept_peer_starts_nothing_once_its_lease_has_long_lapsed`, in `crates/grano/tests/cases/removed_peers.rs`. It stages the mailbox's part. Only separate processes can pause a ledger.
