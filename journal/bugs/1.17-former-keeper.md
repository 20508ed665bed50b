# 1.17 `keeper replace` took a former keeper back with abandoned records

**Found by** a model testing the operator's tools.

**How it showed.** An earlier release had forced the home on without this keeper. After the upgrade it replaced another, and at the next drain it served the abandoned lines and a revoked ticket.

**Cause.** Records with no name vouch for any others with none, so the home found the keeper ready at its first question. The keeper would have set its records aside on hearing that it was invited, but by then it was a member.

**Fix.** In a history with no name, a newcomer is ready only once it is empty.

**Test.** `grano-ledger/src/sim/histories.rs`, `a_former_keeper_with_records_of_no_name_keeps_none_when_it_replaces_another`.
