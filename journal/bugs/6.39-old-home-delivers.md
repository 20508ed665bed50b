# 6.39 A moved tenant's sends started after her removal

**The problem.** A tenant's old home goes on delivering what she had sent, for up to ten minutes, and heard of no removal at her new one. A staged case showed a send starting after `remove_peer` had returned.
By reading, the keepers of her old ledger did the same: they hold a lease from that ledger, which renewed it for anybody that it had not removed itself.

| Option | Why not |
|---|---|
| A move waits until her sends have started | Any slow receiver could keep a node from retiring. |
| A move drops them | They were accepted. |
| A removal tells every earlier host | One that has crashed looks like one that is cut off, so the removal would wait ten minutes. |
| **The keepers' lease, which follows her** | Chosen. |

A renewal's answer now has the signed address of a tenant that has moved, and the host goes on there. The move marks her arrival if anything of hers may still start, so later terms and later homes allow for the lease.
A removal tells nobody, and waits the lease out. That is 18 s, and only while the mark lasts. Anybody may renew, since a retired node is in no fleet, but a lease that has run out is never renewed.

**Costs.** If the old home cannot reach her new ledger for 8 s, it drops what has not started, as a keeper does. If a keeper of the old ledger held a lease at the move, a removal soon after waits up to 80 s:
that keeper may hear that its cluster has stopped before it hears of the move.

A removal that was repeated after a restart found no such name, and so waited for neither this lease nor the gates that she had lent. It now looks at the marks of removed tenants.

**Tests.** In `durable/rehoming.rs`, the four that use `takings_after`, and `a_keeper_delivers_for_a_guest_who_has_moved_on_until_her_removal`.

# Two more of moves

- **A restored node said "removed" of a tenant that lives elsewhere,** if its backup was taken between her removal and her restore. Its roll call now asks about removed tenants too, and forgets a removal that a higher count of moves has outdated.
  It cannot forward her tickets, since her key went with her. A ledger of the first release, which takes absence for removal, stops doing so once it is restored in a fleet.
- **A retired node with no keepers took tenants after a restart.** Its refusal was a lock in memory, and is now a record.
