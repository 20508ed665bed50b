# A keeper that refused the ledger was shown as up

**Found by** a model testing the operator's tools.

**How it showed.** With the home missing from a keeper's `keeps_for`, no gauge or log told, and the next restart stopped the ledger.

**Cause.** A link was taken for a working member.

**Fix.** The leader counts a member only while it says that it is in step, and logs the first refusal.

**Test.** `grano-cli/tests/cli/keepers.rs`, `a_keeper_that_refuses_the_ledger_is_counted_as_unreachable`.
