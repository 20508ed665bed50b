# 2.51 A tenant that was away could not be removed by her key

**Found by** a model testing the fix of [4.41](4.41-stuck-send-keeps-ledger-away.md), which caused it.

**How it showed.** On a drained home, `grano tenant remove KEY --force` said that there was no such tenant.

**Cause.** The word went to `remove_peer`, which takes only names.

**Fix.** The home looks the key up among its tenants. One that has not served since it started knows no keys, and its error says to give a name.

**Test.** `a_keeper_takes_none_of_its_own_tenants`.
