# Making Raft safe on an old disk

## The problem

Raft assumes that a member never forgets. An operator who puts back yesterday's folder breaks that, the member cannot
tell, and a revoked ticket works again. Leases add a second demand: a keeper must serve within 8 s of the home's death,
yet an outage of 4 s must break nothing.

## The start

The rules are in [the manual](../crates/grano-ledger/README.md#starting). They sit around openraft, not in it: a member gathers
reports and rewrites its saved vote before openraft starts, and filters vote requests afterwards. To abstain in a term
it saves a vote for an id that nobody has, which blocks every candidate of that term but not its leader.

| Option | Outcome |
|---|---|
| Hear only a majority | Simulated, by taking the rule out: an acknowledged write is lost 6.4 s into the scripted history. |
| Catch up only when the restore command was used | Not built. It misses folders that are copied back by hand. |
| Hear everyone at every start | Chosen. With one member dead, a second cannot restart unless forced. |

The simulation takes out 11 rules one at a time, and a scripted history catches each.

A new keeper joins as a voter at once. The usual learner stage cannot work here, since the learner would have to hear the
dead keeper before it could start.

## Elections and leases

If winning an election meant serving, the election timeout would have to outlast a 4 s outage and a heartbeat, and the
wait for the old lease would come on top. We separated the two. A keeper wins after 3 s and waits 2.6 s, and only its
next log entry ends the home's leadership. The wait, which safety needs anyway, is also the home's grace. A real takeover
took 5.38, 5.42 and 5.42 s. In the simulation, 40 outages of 4 s, of five kinds, ended no leadership.

openraft's own election timer is off. It knows neither the floor on a restarted member's log nor that the home should win.
The lease is ours too, because openraft's clock stands still while a machine is suspended.

A restarted home would wait 2.6 s for its own old lease, nearly all of the 3 s allowed. Holding the same lock file in the
same boot proves that the old process is gone, so it skips the wait and serves in about 0.1 s.

## What we got wrong

The simulation found these, none of which we had seen by reasoning:

- A starting member kept the first answers that it got. If they named a dead keeper who was replaced a moment later, it
  waited for ever. It now asks again.
- A new keeper that restarted with only the old part of the log concluded from that alone that it was not a member. This
  showed in 3 of 2,400 seeds.
- A home that had just handed over stood against its successor, on answers from before the successor had won.
- After a force over two damaged disks, the remaining keeper could serve without marking the records stale.

We also numbered writes so that a retry would be applied once, and then could write no history that needed it. One entry
is in flight at a time, so a repeat always lands before the next write. The numbers are gone.
