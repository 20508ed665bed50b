# No step grows with a table

## The problem

One lock guards a node's tables, so any long step stops every tenant. At `b168c65`, ending a session scanned its whole link. Removing a tenant that 2,000 peers held froze a gateway for 17.8 s, and logging 10,000 users out broke all of a host's links.
[timing-bystanders.md](timing-bystanders.md) has the other cases. Mending each scan would have left the next one to be found in use.

## Options

| Option | Result |
|---|---|
| Gather the ended sessions, and scan once for all | Not built. One session's end still costs the whole link. |
| A table for each session | Not built. A stranger's session is a row of a few hundred bytes, and this would multiply that. |
| **Each session threads a list through its rows, and long work is a chore of 256 rows at a time** | Built. |

A session is marked as ended at once, and everything that uses a row checks that mark. So a chore may run late without any effect but on memory and on when holders are told.

To keep it so, the collections count the rows that they visit in debug builds, and a test runs sixteen operations beside tables of two sizes. A timed test would have been simpler, and useless on a busy machine.

## Signatures

One batch could bring 11,000 vouches, which were checked under the lock. Now the rest of that batch waits, and they are checked between other jobs. Other links wait 8 to 19 ms at most.
A bystander on the *same* link still waits 0.5 s, because its calls share batches with the crowd's. Cutting batches between new and known sessions was not built: the crowd's 11,000 first calls also fill the link's unacknowledged output.

## A slow path is no overload

A sender judged overload by the age of its waiting messages, so 8 MiB at 10% loss failed the calls behind it while the host was idle. Only the host knows whether it is the cause.
It now says `Full` for each tick in which half a window waits there, and the sender counts only those ticks. That removed the outside check's commonest failure.

## Replies

A reply's size is not known until its method has run. A brake holds methods back, even those that have started, while replies fill three quarters of their pool.
That was not enough for 24 tenants who were each asked for 60 MB. Each method was slow, so each got a thread, and all had passed the brake before the first reply existed.

| Option | Why not, or why |
|---|---|
| Fail the replies that do not fit | The method has run, and the memory has been taken already. |
| Let only eight methods of one link run at once | One tenant's blocking methods would then stop its neighbours'. |
| **Keep them, up to the whole budget, and leave others the last eighth of the pool** | Chosen. A node can exceed its budget until they have left. |

## Wrong guesses

- **Chores were paced by a count of jobs.** With jobs of 50 ms, objects were freed 77 s after their holder died. They now also get a slice for each millisecond.
- **All the watchers of one import were one row**, so 2,000 were told in one step. An old test of fairness caught it.
- **A watch's row was keyed by its export number alone.** A guessed number in another session shared the row, and the true holder heard of a break that was not its own. Only the outside check saw it.
- **The first test of charges counted one thread's allocations.** A node changes threads when a job is slow, so the same code took 1,026 bytes in one run and 5,703 in the next. The host is now a process of its own.
  It showed that a copy of a promise was free, and that nested `async` races had made `Reply::later` three times its present size.

## What is left

Completions wait in one queue for the whole node, and a link's frames in one log. So 100,000 cancellations or time-outs delay a bystander on their link by 9 to 75 ms.
Methods that fill 60 MB take the cores from everyone, by the kernel's rules. With 240 tenants doing so, every thread was taken, a bystander waited 8 s and was refused, and replies were lost.
