# A gate's expiry moves when the wall clock is set

**The problem** was 6.37, found by a model that ran a node under libfaketime. A grant expires on a date, and its gate at a monotonic time, which was worked out once, at the open.
With the clock an hour behind at that moment, and then put right, the ticket was refused while its reference still wrote 65 s later.

The other direction was wrong too. With the clock ahead at the open, references ended early. And while any holder kept a dead one, each new open got the same expired gate.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Compare with the wall clock at each message | A second clock on the hot path, and watchers and other nodes still need a timer. A step back would also mend broken references. |
| Keep expiries as dates, and one offset for the node | A step would cost nothing. But to keep what has expired from reviving, each set of gates needs the highest date since each of its gates was made. |
| Break every reference that has an expiry, at any step | A correction of 200 ms would drop accepted messages. |
| **Move the expiries** | Chosen. Steps are rare, and a revocation already walks a gate's rows. |

A ledger compares the two clocks every 100 ms, and at each open. If they have parted by 10 ms, it moves the gates that expire. A message still compares one number.
Whoever sees an expiry pass records it, so a step back that races with it mends nothing.

## Other nodes

A holder is sent a later time at once. It ignores an earlier one, since the maker's repeated estimates are early by varying amounts, and it could not tell those from a step.
It gets Close at the new expiry instead. So after a step forward, a holder that is cut off ends within a lease, as at a revocation.

## A grant that stands again

After a step forward and back, the ticket is good and its gate is dead. An open then makes a new gate. My first plan was to close the old one at the step.
But a closed gate in the table is how a revocation that is not yet saved keeps opens out, so replacing closed gates could have undone one. Only a gate that has expired and is not closed is replaced,
and not while another node may hold it, since a revocation would wait only for the new one.

A clock that is wrongly ahead at the hourly sweep still gets grants deleted for good. That is the stated assumption that the wall clock is right.

**Tests.** The four of `crates/grano/tests/durable/wall_clock.rs`, on a staged clock. All fail if steps are ignored. The libfaketime script passes.
