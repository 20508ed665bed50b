# Posts and alarms

**The problem.** A saved method's message leaves after its save, and a crash between the two loses it: the payer is debited, and nobody is paid. Promise 2 forbids delivering it after the break.
The way round was a table of pending work, ids that the receiver remembers, and a task to start after each restart and takeover. A workspace that was written that way fired its timers twice after a drain,
and never for an object that nobody opened. Stops now also cut after their grace, so the manual needed something to point to.

## Where the receiver counts

| Option | Verdict |
|---|---|
| An id for each message, kept for a time | Needs a clock to be right, gives no order, and takes a record for each message. Not built. |
| The host's root takes a batch, and calls the object for the sender | One frame for many posts. But `caller()` would say "this node", which programs trust, and the sender's credit, guard and inherited guard would all need a second form. Not built. |
| A numbered call on the live reference, with a counter that is saved by the object's own turn | Chosen. Gates, guards, fairness and stops treat it as any call, and no frame changes. |

A stream is one object's posts on one saved reference. One for the whole reference would need two objects' saves to commit in the order of their numbers, and either can fail or wait for room alone.

A facet takes no posts. It could route a repeat to another object than the first copy, and its refusals would leave gaps that no turn records. A small saved object does the job, for one more commit.

## An error is no verdict

The plan was to list a post as undelivered when it is revoked. That makes money: the post runs, its receipt is lost, the grant is revoked, and the repeat gets `Revoked`, which says that nothing ran.
Calling all such posts unknown is safe, but after any crash of the sender that is every waiting post, and no refund would ever be made. Only asking is not enough either, since a deposed keeper may still be delivering a copy.

So giving up is a write at the receiver. A *withdrawal* passes no gate and runs no method. It takes the object's turn, answers with the verdict if there is one, and otherwise uses the number up.
A revoked holder learns only what became of her own posts. For that, a hidden grant now outlasts its revocation or its object by 30 days. Panics use the same step, after three tries, since "undone" is also what a stop says.

## A sender that goes back unawares

A snapshot that passes for the original (13.1) keeps its generation. So its new posts took numbers that the receiver had seen, were told that they had run, and were deleted: a debit with no credit and no listing.
A test staged that by keeping each file's identity with a hard link. The node cannot know that it went back, so the cure must not need it to.

| Option | Verdict |
|---|---|
| A new stream for each term | One line. But each restart leaves a receipt for each object that posts, so 100,000 of them fill a reference's million streams in ten restarts. Deleting old ones would let a backup's posts run again. Not built. |
| The receiver compares a hash of each post | Two payments of one amount are alike, and it takes a record for each. Not built. |
| The sender asks for the receiver's number first | It must number posts while the receiver is away. Not built. |
| A post is known by its number and its *run*, which each term draws at random | Chosen. The receiver keeps the last 8 runs in the stream's one record, about 20 bytes each, so there is no new write. |

Runs are ordered by the sender's clock, since a count would go back with the disk. That decides only which to forget, and a post of a forgotten run is listed as unknown and never runs.
New posts meet that only if the sender's clock is behind the start of 8 runs that it has lost. Numbers still go on from run to run, so a restored receiver can count its gap.
A courier deletes one run's delivered posts before it starts on the next, or a backlog of over 8 runs and one more crash would have listed posts that had run.

A machine that is resumed from a snapshot of its memory (13.4) keeps its run too. Staged by putting a running term's records back, it lost two posts of three in silence.
So each post also has a *stamp*, its time of writing, which rises within a stream, and names the stamp before it. A repeat is a post whose stamp is not above the receiver's latest, which no clock can make run twice.
The answer names that latest stamp, and a sender that never wrote it knows that it has gone back, and lists the post. With a right clock new posts run. With one that is behind they are listed.
A hash for each post in the window would tell those apart too, at up to 2 KiB in each receipt. A flag for a first copy fails once that copy is lost, as it would be on a resumed machine's dead link.

At first only the term that wrote a post made that check, so that a backup's posts would not be listed. That left one silent loss: the clock is behind, and the node restarts again before it reaches the receiver.
Staged, it lost two posts of three in silence, and then blamed a restore of the receiver. Such a post and a backup's look the same to both sides: each follows a post that ran, and the receiver's latest is one that the sender lacks.

| Option | Verdict |
|---|---|
| Trust the numbers only after a restore that the node knows of | A backup or a copy of the resumed machine would still lose them. Not built. |
| Check in every term, against the round's posts | Delivered posts are deleted late, so after a plain crash the latest can lie a round ahead, and hundreds that ran would be listed. Not built. |
| The answer names the latest post's number too, and the sender looks it up in its queue | Chosen. A few bytes in each answer, and one read in a round of repeats. |

The price: after a restore, a stream's posts in the backup are listed as unknown if the same term delivered later ones. Those are its backlog, and up to 5 s of delivered posts.

## A refund that never came

An ended grant was kept for a week after its last post, and otherwise swept within the hour. A sender that was down for that hour could then withdraw nothing, and a post that had never left was listed as unknown.

| Option | Verdict |
|---|---|
| The sender records which posts have left | A sync before each send. |
| "No record" means that nothing ran this week | Makes money after a clock's step, or when a restored sender asks about a reference that it has released. |
| A tombstone for each grant that has had a post | Never freed. |
| Count the time from the grant's end | Chosen. The sweep notes that, and takes the grant out of the indexes and the quota. |

## Removing a tenant

A removal deleted the tenant's waiting posts with its other records. It now waits for them, and is refused if any is left. To count and then remove would lose a post that is saved in between.
Refusing the tenant's writes first would break its references though the removal may be refused. So the removal takes all of the tenant's room in the ledger's queue, which only makes its saves wait.
`--force` is needed for any tenant that has an object, so everybody types it. Dropping posts has a flag of its own.

Deleting an object lost its timed posts to others in the same silence. They are still cancelled, but are now listed.

## Alarms

An alarm is deleted by the turn that it causes, so it needs no numbers. A timed post to another object is an alarm whose turn writes the post. Numbering it when it is set would let next month's rent block today's payment.

An alarm keeps its caller's gates, which means naming their grants inside a synchronous turn. For a gate of another node that takes a round trip.

| Option | Verdict |
|---|---|
| Refuse | Reminders would fail for everybody who came through a folder. |
| Save now, and name the grants afterwards | A crash between the two loses an alarm that was confirmed. |
| Undo the turn if there is no answer | Any holder could put her own silent node's gate on a reference, and break everybody's. |
| Pause the object meanwhile | She could stop it for 5 s with each call. |
| The save waits and later turns go on, up to 64 saves | Chosen at first. She could still delay others' replies by 5 s, and with no answer the alarm was lost. |
| The name comes with the gate | Chosen [since](bugs/3.30-confirmed-alarm-never-rings.md). |

An alarm that sets the next one reuses its saved access, so a recurring one does not depend on that round trip.

An alarm's access was looked at only when it was due. So an editor who had set 100,000 for the far future kept the object from setting any, also after her revocation, and only deleting it helped.
A refusal now starts a search that gives up those whose access has ended, at most every 10 s. Doing that at each revocation would need an index by grant, and would miss other ledgers' and expiries.
Until she is revoked she can still take all the room.

## What it costs

Counted in ledger entries, with one post at a time: 100 posts take 100 at the sender and 100 at the receiver, which are their two turns. Deleting each after its receipt would have been a third, so a ledger's couriers all delete at the same moment, every 5 s.
A sender that restarts in between sends those again, and is told that they ran. A stream has one round of up to 256 posts or 1 MiB under way, so it carries that much for each round trip and commit. A turn that posts nothing allocates nothing for it.

These were taken on a loaded machine with `examples/post_speed.rs`, and only steered the work. A lone post took 1.6 and 1.9 ms from its call to its receiver's save, where a plain save took 0.7 and 1.2 ms. In a burst each took 35 to 61 µs.
The first run found a cliff: at an object that had rung 10,000 alarms, a post to itself took 11 to 12 ms, or ten plain saves and more. Its worker scanned the object's alarms from the start, past every deleted one.
It is now told where to start, and such a post took 1.1 plain saves.

All records lie under the tenant's prefix, and name no node or term. A stream has its ledger's generation, so a tenant's move may translate that or not: another value only starts a new stream. Once a minute the server looks for queues that it has not heard of.

## The test with kills

Three processes keep each other's ledgers, and six accounts pay each other, a quarter of the time by an alarm, through four kills, two pauses of 9 s, a kill of all three and a revocation every 3 s.
The first run had 22,020 payments, of which 3,694 came back. The balances summed to zero, and for each pair those sent equalled those received and refunded, in order.

The audit has the same ledger of sent, received and returned, through its own faults, with the reference tied to a grant in three ways. An optimised short run had 1,616 posts that arrived and 1,926 that came back, with no violation.
An unoptimised one, short of CPU on four shared cores, failed with 341 needless failures and no other kind. The eight that it printed were `Overloaded`, on plain references.

Taking out any one of these fails its test: the check for repeats, the withdrawal, the week of receipts, the new stream after a restore, an alarm's gates, and the mark on a post that a shared call has sent. The heist finds the last two as well.

## Wrong guesses

- A method that runs while its object is deleted needs no save, so its write is dropped and its reply goes. That would have confirmed a post and lost it. Such a turn is now undone.
- The worker that cancels a deleted object's alarms first tried to load it, which evicted the instance that was deleting itself.
- Deleting an object deleted its hidden grants at once, and the receipts with them, so a post that had not run became unknown.

## What is left

The list of failed posts has no limit but its 90 days.

Clients have [keys](calls-with-keys.md) instead.
