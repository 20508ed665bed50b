This entry's code is not on main, except for fixes that an entry in `bugs/` carries over. It is in commit 832e36d.

# A queue for each busy object

## The problem

A peer had one queue for all its messages. One whose object was busy moved to a backlog, and one that waited for anything else to a third list. Small programs showed two faults.

- On one thread no object is ever found busy, so a call to a quiet object waited for the whole of a neighbour's burst.
- A message was judged only when its object came free. A cancelled, late or revoked write stayed ahead of readers, and kept its credit. Where the running method waited for one of those readers, that was for ever.

Under callgrind, queueing, choosing and starting took about 3,400 of a call's 16,900 instructions.

## The choice

Each object that has messages, a running method or a pause has a queue, from a pool that the node shares. A peer's mailbox is a line of queues, which take one message each in turn.
The flags and the three maps that held an object's state between turns became fields of its queue.

| Question | Options | Choice |
|---|---|---|
| How does an object find its queue? | A hash table costs about 90 instructions a message, by estimate, and stops the node as it grows. A further field takes an object from 64 bytes to 80. | The servant's lock shrank to 32 bits, which freed 32. It has no list of waiters, since only tracing and inspecting contend for it. |
| Who removes a withdrawn message? | Each cause could find its messages: a Cancel, a deadline, a gate, an expiry, a lapsed term, a break. That needs an index for each, paid on every message. | A sweep on each tick, which costs the plain path nothing. It looks at 32 messages of each queue in turn and about 8,000 a tick, so a withdrawn message lingers for 100 ms, or longer in a large backlog. |
| And one that waits on a promise? | Promises belong to no node, so nothing ticks for them. Removing each at once is quadratic. | A cancellation tells its promise, which purges once an eighth of its bytes are dead. |
| Which call is shed? | By the peer's oldest messages, a jam at one object would shed calls that take their turn at once. By the object's alone, 20 objects with 30 messages each are never jammed. | Those that would wait behind 64 old messages: the object's own, times the objects in line, or one each of 64 other objects. |

## What each step gained

Instructions for an operation on all nodes, from `grano-instructions` in the release profile. Each row differs from the one above by that change alone.

| | Call | One-way | Local | Create | Share |
|---|---|---|---|---|---|
| `000fa84` | 12,997 | 6,452 | 5,549 | 36,338 | 73,353 |
| The queues, and times kept in nanoseconds (`5d648a6`) | 12,324 | 6,248 | 4,974 | 35,444 | 71,425 |
| One test for other kinds of work, a turn that borrows its object and gates, and reused boxes | 12,082 | 6,083 | 4,715 | 34,918 | 71,091 |

Testing a mailbox's length before its age, and inlining, then saved about 50. A local message from a method no longer reads the clock for its age, and a busy object's state is not prefetched.
That is one reading and two atomic operations, which a count in virtual time does not show. None of this was timed, as the machine was busy.

## What failed, and what is left

- I expected about 900 instructions for all of this work. A one-way message still takes about 1,400, with the protocol's checks. No line of it costs more than 35: it is bounds checks, look-ups by slot, and moves.
- Leaving the message in its box until the lock is released saved 53 on a local call and 93 on a one-way message. It needed a placeholder for the source, and was not kept.
- Running an idle object's method with no queue at all was not built. Within the one lock it would save only the opening and listing of the queue, since the checks and the two holds remain.
  The lock cannot be taken once for a batch either, while each start checks the lease and the session under it. Both need delivery from the datagram, under a link's own lock.
- An object is still 64 bytes. The next size is 48, which needs both its weak count and its owner's pointer to go.
