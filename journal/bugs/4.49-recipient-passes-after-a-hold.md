# 4.49 A recipient passed his giver's call just after a hold

**Found by** the full audit, once in 3 million messages. The giver was on another node, and the recipient on the host's. His call ran at once, and hers 20 ms later, 0.77 s after she had sent it.
Her one-way sends had been refused for 2 s, which pointed to a drain. The run's records were not kept, so the cause below matches those facts and is not proved from them.

**Cause.** One fact was stored twice. `cuts` said which held calls a message from this node must follow, and a `Followed` mark among the lanes said whether there were any.
A hold that ended without a cut cleared `cuts`, and left its calls parked until the next tick. If the call that brought the object was let in before then, there was no cut to raise, so the mark was never set.
The end of one drain did the same to another that was still holding.

**Fix.** The mailbox keeps only the number of each object's first held call. Whether a message must follow it is worked out when that message's turn comes, and with no cut on record it follows all.
So forgetting can only let more in. Waking the calls at once would have closed the first case and not the second.

**A second way,** found by reading. The mailbox remembers 1,024 hand-offs. If Bob's had been forgotten, his answer gave this node the object with no cut raised. A full record now counts as "may follow".

**Tests.** The simulator had no drains, which is why it missed this. A quarter of its seeds now pass a few objects between four peers, placed at random, as arguments, answers and promises, while overlapping holds begin, are called off, run out or cut.
Without the fix 6 of the first 500 such worlds fail, and with it none of 5,000. The two ways are also staged:
`a_recipient_does_not_pass_what_a_hold_has_left_when_it_is_called_off` and `a_held_call_is_not_passed_once_its_host_has_forgotten_who_was_handed_the_object`.

**Wrong guess.** That the hand-off arrived after the hold. Its arrival wakes the giver's calls, so it must have come during the hold and started after it.
