# 10.1: objects were freed late behind a slow path

**Found by** the benchmark's checker, in overloaded runs on one core. It is partly fixed.

**How it showed.** Objects were freed up to 109 s after their last holder let go.

**Causes.** A Release went to the end of its link's output, which may hold 16 MiB. That is over two minutes at 1 Mbit/s. And a message that waits for the path holds its target and what it carries.

**Fix.** A Release goes into the first unsealed batch that is no earlier than the last frame to name its import. It is still ordered, so the host has taken that frame in. The giver of a certificate still holds the import until that expires.

**Cost.** A table of the imports that are named behind a full batch, for as long as there is a backlog.

**Tests.** `a_release_passes_output_that_does_not_name_its_import` and `a_release_follows_the_frames_that_name_its_import_and_no_later_ones`, in `grano-sim/tests/races/slow_paths.rs`.

## The wait of a message that names the object

**Fix, for others' backlogs.** A link's batches are [filled only as they leave](../../docs/protocol.md#credit), from each session in turn. An object whose last message was sent behind 16 MB of neighbours' writes at 1 Mbit/s stayed for over 65 s, and now goes within 7 s.
A certificate is made when its message is written, so it no longer expires in a backlog either. Large messages got no chunk while any batch was full, and now take turns.

**Fix, for steady overload.** An accepted message must reach its object, so either the object stays or new messages are refused. Promise 4 and "a slow path only delays" cannot both hold, and the first wins.
With over 1,024 messages waiting on a link, a lane whose first has waited 8 s for the path takes no more. Only ticks in which the link was full of messages count, so an upload or an outage of 4 s refuses nothing.
A sender that awaits `ready` has an empty lane, and one with a few calls in flight never reaches 1,024.

**Wrong guess.** Turns of 4 KiB were fairer, and much worse. Heavy sessions waited for the whole overload to drain, and 1,969 objects were freed late where 108 had been. Turns of 32 KiB are close to first come, first served for a crowd.

**Cost.** That refusal. A burst of over 64 KiB on a quiet link waits at its sender, where calls cannot be pipelined on it. The wait was not measured on a fast path. Through a policer, small calls take up to 7% longer in the simulator.

**Tests.** `an_object_whose_last_message_is_sent_beside_a_backlog_is_freed_in_time`, `a_certificate_does_not_expire_behind_a_backlog`, `a_large_message_takes_turns_with_a_backlog_of_small_ones` and
`a_steady_overload_of_the_path_is_refused_before_it_keeps_an_object_for_a_minute`, in the same file.

## An overload that is spread thin

A dead holder's exports stay for 42.5 s. So if a sender is killed, its messages must not have waited over 17.5 s. On one core the two `late-frees` workloads still freed 101 and 144 objects late, after up to 87 s.

| Cause | Fix |
|---|---|
| Refusals began once a message had waited 8 s. At k times what the path carries, the last to be accepted then waits 8k s. A wait for credit did not count at all. | The wait is foretold. With over 1,024 on its link, a session takes no more if a round of its lanes would take over 4 s at its pace, or at its share of the link's. `ready` waits from half of that. |
| A lane sent one message in each round, so a train of four waited for four rounds. | After a second of waiting, a lane's turn is 32 KiB or more. |
| A session whose turn was cut short by a full link went to the back. With 1,300 sessions, the rest waited 25 s more. | It finishes its turn first. |

The clock of that rule stops while nothing is acknowledged, and a session that began to wait in an outage is judged that much later.

Both workloads now keep every promise on one core, with seeds 201 to 203 and a debug build. The slowest free took 53 s. In earlier runs messages waited for up to 16.5 s, so the margin is thin.

**Wrong guesses.** The first form judged after 4 s, allowed 8 s, and never refused a session with under 4 KiB waiting. It left from 10 to 140 late objects: one session was offered 16 times its pace, and 1,300 modest sessions made a round of 25 s.
Not judging for 4 s after any second with no acknowledgement let a flood in whenever a path narrowed, since one old batch then takes that long.

**Cost.** That refusal, which also meets a quiet reference in the flooding session. The slow path's workload had 7% more errors. A link with waiting messages asks for up to ten more acknowledgements a second.

**Tests.** The three in `grano-sim/tests/races/rounds.rs`.

## What is left

- A burst that was accepted at once takes as long as the path needs, and the path may slow down afterwards. Its messages must reach their object, so nothing can mend that: commit 832e36d failed them, and broke 1.3 million references in `rush-hour`.
- A flood of a few objects is still refused only once its first message has waited 8 s. If its sender then dies, they can be late.

**No fix is possible for either,** short of giving up another promise. Take any rule for refusing, and one message of S bytes that it accepts on a fast path. Its sender drops the reference, and the path then falls below S bytes a minute.
The link makes progress, so it must live, and the message must then reach its object, which cannot have been freed. If the sender dies a little sooner, the host cannot know that for a lease, and must then honour her certificates for 30 s.
An earlier refusal only makes this rarer. [The guarantees](../../docs/guarantees.md#4-lifetimes) start the 60 s once such a message has left its queue.
