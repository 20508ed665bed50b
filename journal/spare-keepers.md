# Spare keepers

**The problem.** A dead keeper left its ledger one failure from stopping, until an operator ran `keeper replace`.

| Choice | Why |
|---|---|
| The home replaces, and no other leader | Only the home changes members, and the five-second takeover relies on that. So a ledger whose home is dead gets no spare. |
| Ten minutes by default | A reboot should not cost a whole copy. Only time in which the other keeper follows counts, or a home that was cut off would blame both. |
| Nobody's configuration is rewritten | A retirement does that, but then a file that is read-only, or that a tool puts back, would undo it with no operator to see. The spare stays in `spares`. |

With old names in the file, a home's old disk and a former keeper can look like a majority. So a start beside a keeper that cannot vouch must hear the spares too. That includes a cluster's first start, and is the price: the spares must be up then.

**A wrong guess.** At first only the home waited for its spares. The scripted case lost writes all the same: the two keepers took the home's report, elected the former keeper, and by then both vouched.
The home's report now lists the spares that are unheard or have news, until it has caught up, and every member waits for those. `HearSpares` shows the loss without that.

A keeper that has never answered this process gets the whole ten minutes whatever the setting. It may still go by [an earlier process's word](stays-end-with-their-lease.md) that it had stopped.

**Tests.** The simulation's storm also runs with spares after 3 s, and with each replaced keeper as a spare again. `cli/fleet.rs` kills both keepers in turn under load, and then the home with its disk.
