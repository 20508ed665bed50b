# Posts after a restore

**The problem.** A restore takes its objects back, so alarms ring again, waiting posts arrive again, and forgotten keys run again. Each of those turns may post a payment that its payee already has (3.901). The sender cannot know, since what it did since the backup is lost.

| Option | Why, or why not |
|---|---|
| Do not run those turns again | The object has lost their changes too, and a daily alarm would never be set again. |
| Doubt every unknown key after a restore, as a salvage does | New keys on old tickets would fail for 30 days. |
| Give every post an id that follows from its cause, which its receiver keeps | Exact, but two objects that post to each other a thousand times a second would keep 2.6 billion rows each, in case of a restore. It fails too for a backup that is older than those rows, or from an earlier release. |
| Hash the post's content into that id | A turn that runs again may compute another amount, or add a date. |
| Number a turn's posts, or key the id by saved reference | A turn that has gained a payee shifts the numbers, and a client that replays its calls makes the saved reference anew. |
| **List what an alarm or a post sends, and use ids only for keyed calls** | Taken. |

**Alarms and posts** were in the backup, so their host knows which turns are *echoes*: those that could have run before the restore. An echo runs, but its letters are listed as `OutcomeUnknown`. This costs nothing until a restore.
An alarm that an echo sets keeps the earliest time at which it could have rung in the lost history, and is an echo too unless that is after the restore. A date counts as a wait from now, since it may have been read from the clock ([3.1170](bugs/3.1170-instalments-paid-twice.md)). So an instalment that sets the next for a day later is listed for as many days as the backup was old. A letter's turn is an echo only if its sender says that it may have sent it before.

**Keyed calls** cannot be told from new ones. Their posts carry a *lineage*: an id from the tenant's secret and the key, and a random mark of this run. A receiver keeps one row for each id. Posts of the same run all pass. One of another run does not run and is not refunded. It counts as delivered if both runs sent just that one post, and is listed otherwise.
The id is hashed again for each letter and each host, so no receiver can use up another's. It follows through 32 letters in a row, so that an endless chain leaves no endless trail.
An alarm leaves the id as it is, since a second run may take more alarms or fewer to the same payment ([3.1173](bugs/3.1173-replayed-key-pays-twice.md)). An order that recurs then has one row at its payee, kept for 30 days from its latest payment.

| For an order that recurs | Why not |
|---|---|
| Change the id only in turns that send a letter | An order that sends a reminder at each look would still pay twice. |
| Let the payee count the posts of each run, and take the excess | A second run that puts another post in front would push a payment past the count. |

**What is left.** A keyed call that an earlier release ran has left no row. A turn that is an echo by its time may never have run, as when its node was down, and its payments are then listed though they were never sent. Whether a letter is older than its receiver's restore is judged by two clocks, with a minute of slack.
