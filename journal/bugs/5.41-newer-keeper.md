# 5.41 A newer keeper's migration locked out the older home

| Option | |
|---|---|
| Only the home migrates | In a ring some keeper is always upgraded first. It could not serve that type while the home is down, for however long. |
| Members tell each other their versions | A new field in a ledger that knows nothing of types. |
| **A member that finds a newer version steps aside** | Chosen. It costs one needless hand-over for each older member, during which opens search on. |

**Test.** `a_keeper_that_has_migrated_a_ledger_serves_it_until_the_home_is_upgraded`.
