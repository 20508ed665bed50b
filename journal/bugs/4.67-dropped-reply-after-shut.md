# 4.67: a move loses a saved method's calls whose replies were dropped

**Found by** a model trying to break the fixes of stops and moves.

**How it showed.** A saved method on another node called a journal in a loop, and dropped the replies. Each move or drain lost one to three, and succeeded.

**Cause.** A shut session neither refuses nor counts a held call. That becomes a one-way message only when it is released, after its sender has given its total.

**Fix.** Once its host is leaving, a saved reference gives a promise. That settles on the old reference if the host stays, and on a new one if it goes. Calls and forwards wait on it, and plain one-way messages are refused as before.
A method that got the reference just before is counted from that moment, so no message falls between the two.

| Option | Why not |
|---|---|
| Refuse the call | Its reply is dropped, so nobody hears. |
| Count it | Its sender may have said 0 already, and a stream of them never ends. |
| Fail the method, and undo it | If that is a one-way message or an alarm, it is lost instead. |
| Send the message again after the break | If the host had crashed, it would pass a lost one on the same reference. |

**Costs.** Calls through a saved reference pause from the shutting on, which is a round trip before the hold. Each `get` counts once more.

**What no fix can do.** On a plain reference the message has nowhere to go once its object has gone. That reference breaks, and its `flush` fails.

**The promise overflowed.** It held 128 MiB. A model sent 20 MB a second through a shutting of 9 s, and the calls beyond that were refused unheard.
Now, once 4 MiB wait there or on an open, each saved object that adds a call is paused until the reference has settled, and the call is not refused. Its callers wait, and a host that stays shut keeps them waiting.
At first the pause lasted until the reference had room. A model then had two objects pause each other for ever, so that part now lasts 1 s at most: see `two_objects_that_are_slowed_for_each_other_go_on`.
The calls that have waited then run as a burst, which meets the session's usual limit of 128 MiB.

**Tests.** `a_message_that_nobody_could_refuse_follows_a_move_by_its_saved_reference` and `an_object_whose_dropped_replies_pile_up_during_a_move_waits_and_loses_none` in `durable/senders.rs`.
