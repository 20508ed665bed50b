# 2.36 A keeper that was only in the file raised no alert

**Found by** a model testing the operator's tools.

**How it showed.** One of `keepers` was not a member, after an edit of the file or a restore from before a replacement. It held no copy, yet `grano_ledger_members_unreachable` was 0 and `status` did not say `NOT JOINED`.

**Cause.** The status listed configured keepers only while the home was alone.

**Fix.** It always does. So the outgoing keeper of a replacement counts too, until the command has ended.

**Test.** `grano/tests/durable/keepers.rs`, `a_configured_keeper_that_is_no_member_is_absent`.
The simulator's `is_whole` asked that nobody be absent, also after a replacement that its configuration had missed. It now asks that of the members, which is all that it could mean before.
