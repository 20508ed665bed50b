# 3.48: a timed post paid twice after its sender's restore

**Found by** a model that checked a record from outside. One post paid twice, and three both ran and failed.

**Cause.** A timed post is an alarm until it falls due, and gets its number only then. A backup from before that rang it again, as a new letter of a new stream. If its access had ended meanwhile, it was refunded, though it had run. A test shows both at once.

**Fix.** An alarm records its tenant's generation, and a restored tenant records when it was first served. A post to another object that is older than the restore, and fell due before it, is listed as `OutcomeUnknown`.

| Option | Why not |
|---|---|
| The receiver keeps a receipt for each timed post, as for a call with a key | It would deliver those that never ran. But receipts end after 30 days, and a post whose access has ended never reaches its receiver, so both need this rule too. Not built. |
| Number the letter when the post is made | A stream runs in order, and timed posts do not fall due in the order in which they are made. |
| Go by the time alone | A post that is made after the restore, for a time in the past, would be doubted. |

**Cost.** Posts that fell due while the node was lost are listed and not sent, since nothing records when it was lost. An alarm from format 6 has no generation, so a tenant that an earlier release restored also lists those that fall due during its upgrade.
An alarm to the object itself still rings again, which is right, since its effect has gone back too. What that turn posts is new.

**Test.** `a_timed_post_that_was_due_before_its_senders_restore_is_neither_repeated_nor_refunded`.
