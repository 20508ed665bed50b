# One view of the fleet, and a rolling restart

**The problem.** Every command showed one node. Asked about a tenant elsewhere, a node said "no tenant". An upgrade was a shell loop over machines, which had to know who keeps whom.

**The decision.** The operator's node asks the others, as a node of their fleet. The library only carries bytes between two programs, with `ask_node`. The command's questions are JSON, since a fleet in mid-upgrade has two releases.

| Option | Verdict |
|---|---|
| The command dials every node | It would need 1,000 admin files, or one secret for all. |
| Nodes push their state to the seeds | That costs all the time, for a view that is seldom wanted, and is stale just when a node has trouble. |
| Look tenants up in the seeds' notices | Those have keys and no names. |
| Give each node a reference to the others' admin objects | It would outlast the holder's retirement, and allow backups too. |
| **Ask through one node** | Chosen. A node of the fleet can now restart the others. It could already change their lists. |

A summary has a fixed size, apart from one row for each method. A search says "there is none" only if every ledger has answered, and looks twice, since a tenant may move between two answers.

## Restarting

A node hands its tenants over and then calls `exec`, by the name that it was started with. `current_exe` would give the old file after a link has been switched. Exiting for a supervisor to restart it would need one, and the systemd unit restarts only failures.
It first runs the new program's [`node --check`](bugs/2.481-restart-into-a-bad-file.md), so a missing library or an unknown key stops the roll with the node still serving.

A request names the run that is to end, so a repeat does nothing. "Stop at any trouble" would never finish in a fleet that always has a node down. So trouble that was there before leaves out that node and its four partners, and only trouble that the restart causes stops it.

**Measured** on [500 processes](membership-without-a-master.md#measured) with five dead, at 82555d6e: `fleet status` took 3.1 s, `tenant find` 4.0 s and `top --fleet` 2.3 s. That is the wait for the dead. Just after their return, `fleet status` took 0.9 s.

**Limits.** Nothing keeps two rolls, or a roll and a retirement, from taking two members of one ledger down together. That pauses the ledger, and loses nothing.
