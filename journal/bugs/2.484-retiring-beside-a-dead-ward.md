# 2.484: retiring a lost node can strand one that it kept for (open)

**Found by** a model that added and retired nodes at random beside faults, with seeds 54101 to 54104.

A lost node can be retired while a node that it kept for is down too. The command says that the absent one will catch up. But that one may come back as `starting` and stay so, until an operator forces its ledger. Forcing recovered it, with nothing lost.

**Cause.** The retirement has no part in it. A start must hear both other members, unless one of them can vouch that it has forgotten nothing ([13.5](13.5-restart-beside-dead-keeper.md)).
A clean stop leaves that word with only one keeper, in memory, and erases its pledge. If that keeper is the one that is lost, nobody can vouch. By reading, the same holds after a crash if the other keeper has restarted since.
The node must serve before it can replace a keeper, so the news of the retirement waits too.

**Not built:** counting a retired member as one that has answered with an empty disk. That would end it, and fits the rule of one lost disk at a time if the member was really lost.
But a node may have been replaced as a keeper before it retired. A home that is put back to a copy from before then would take it for a lost member, and could go on with another former keeper, beside the real group. That takes only one old disk.
A fix must tell those apart, as by naming in the retirement the ledgers that still had it as a member, and needs scripts in the ledger's simulation.

Its expected failure is `retirement_strands_ward.rs`.
