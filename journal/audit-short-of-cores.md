# The audit, short of cores

## The problem

On 630e5029 four audits shared 14 cores in the test profile, and had 1,498 to 3,348 violations each. Seed 9501 had one `HandOffOrder` and one `FreedEarly`.
Link locks and workers had just landed, so we guessed a race.

## The two wrong answers were one break

Both name one reference, which a quiet second node held. Times are seconds on the record's clock.

| Time | Event |
|---|---|
| 869.8 to 873.8 | The host is muted. The holder is behind a NAT that changes its port every 2 s, and the relay waits for a core nine tenths of the time. |
| 877.8 to 881.9 | The host is paused. |
| 878.155 | The holder sends a one-way message, and shares the reference. |
| 882.098 | The holder is told that the reference has broken: its lease had lapsed. Both nodes log the link's end. |
| 882.332 | The recipient's first message is delivered. The giver's never is. |
| 922.6 | The object is freed. The giver still has its broken reference. |

The promises allow both: a recipient sees the giver's messages "unless the giver's reference breaks first", and only a live session keeps an object.
The checker allowed that only in the storm, so it counted one needless break three times, twice as a wrong answer.
`a_recipient_goes_ahead_of_a_write_only_if_a_break_has_lost_it_for_good` stages it with one thread. Our first two stagings failed the recipient instead:
a write that never *arrives* fails the barrier. It must have been queued when the link ended, as after a pause.

Now those two rules pass over a reference only if its holder had already seen a break that is itself reported. So no record that failed can pass.

Some 2,800 `Progress` violations were one echo too: an audit that is cut short reads no tray. The verdict now groups violations by their cause.

## A stale lease asks for an echo

The break itself was needless. A quiet link renews its lease by heartbeats, which nobody hurries: the echo waits half a period, and each loss costs as much again.
After an outage it stayed near its end for seconds, and the next outage ended it.

In the simulator a quiet link had four outages of 4 s, with 4 s between them, and 10% loss. These are the links that broke, of 500:

| One-way delay; NAT; nodes behind | Before | Ask at an age of 5 s | At 4.4 s (chosen) | The same, twice as often |
|---|---|---|---|---|
| 5 ms; no; yes | 2 | 0 | 0 | 0 |
| 5 ms; yes; no | 5 | 0 | 1 | 0 |
| 5 ms; yes; yes | 22 | 10 | 6 | 7 |
| 50 ms; yes; no | 17 | 7 | 1 | 1 |
| 300 ms; no; no | 6 | 0 | 1 | 0 |

A healthy lease is never older than 3.75 s and a round trip. An older one now sends a prompt batch every 0.5 s, which is answered at once and repaired like any other.

It does little for 300 ms with that NAT, where three links in four still break. A new port gets nothing until it has answered a challenge, which takes about as long as the port lasts.

## A stop is no death

Seed 9601, in a release build on four cores, had 802 holders who heard nothing of their host's death. The host was alive: its stop waited 36 s for a node that was cut off,
and it started 10,823 methods after the moment by which the checker wanted its references broken. A stop may serve for its whole grace.
The 25 s now count from the last method that the process started, if that is later than the signal. The limit of 60 s for the whole stop stays.

## A keeper took over from a home that it could hear

The largest cause was a ledger that changed hands after an outage of 4 s: 1,363 violations in seed 9602, and then thousands of refusals during the hand-back.
A keeper wins the election after 3 s, and before it serves it asks the home whether that is back. It gave the answer 400 ms. Behind the outage's backlog a round trip took a second, so it took over, though the home had called five times since its return.

Without an answer it now goes by whether the home has called or acknowledged anything within a lease. The grace for a home that does not catch up is still 5 s, and a dead home is replaced as soon as before.

In the ledger's simulation, messages were held for 4 s and then delayed each way for 3 s. These are the leaderships lost, of 8:

| Delay | Before | After |
|---|---|---|
| 250 ms | 0 | 0 |
| 400 ms | 5 | 0 |
| 600 ms | 8 | 0 |
| 800 ms | 8 | 4 |

The rest are homes of which nothing is heard for 4.85 s. Waiting longer would slow every real takeover. The cost is that a home which can send but not receive may be replaced up to 5 s later.

## The relays starved themselves

A profile of seed 9604 gave the auditor's process 27% of four cores after an outage, and three quarters of that was finding a new flow's process in `/proc`.
A flow carries nothing meanwhile, and a stalled link dials again, so each outage of 4 s had a longer one behind it that the record did not show. Uploads of a few MB took up to 52 s.
The relays now ask the kernel for the one socket. The nodes' load, faults and weather are as they were.

## What moves may excuse

| Rule | Before | Now |
|---|---|---|
| A tenant that had ever been asked to move | Any node's fault excused its breaks and slow revocations. | Only a member's of a ledger that it may be in. |
| A hand-back's breaks | Within 25 s of the last fault, though its grace is 45 s. | Also around the hand-back itself, for that ledger's gates. |
| The one-way messages that [a move may refuse](../docs/stopping.md) | Excused unless a call on that reference had already succeeded: 1 to 17 a run. | Also then, if on a promise or behind a gate of a ledger that is away. |

`Overloaded` from a host that is not keeping up is still a violation, though the manual allows it. In each case that we traced the host had seconds of work waiting and no core to do it.

## Every run

None was clean. Each was a release build without LTO, on four cores of a loaded machine, and used all four. Only 9602 had a wrong order, which was [7.35](bugs/7.35-recipient-passes-shed-call.md).

| Seed | Build | Process seconds short of cores | Violations |
|---|---|---|---|
| 9601 | 630e5029 | 994 | 802 from the checker's view of a stop; 3 refusals in a move |
| 9602 | 630e5029 | 1,075 | 6,773: most followed one takeover, and 930 a stop |
| 9603 | 628041f3 | 1,264 | 141 refusals by a host that was behind; 1 in a move |
| 9604 | 628041f3 | 1,555 | 561 and 17 of those; 6 slow revocations; 1 refused certificate; a hand-back put off |
| 9604 | With the keeper's fix, and early lulls | 1,190 | 502 and 4; 7 late frees; 1 late message |
| 9605 | With all of this page | 1,356 | 12 and 1; a hand-back put off |
| 9606 | 7579a618, restless workers | 1,297 | 121 and 0; a hand-back put off |
| 9607 | 7579a618 | 1,087 | 1,448 from a home that gave its ledger up; 3 from a lapsed link; 50 late or lost one-way messages; 11 refusals |

Three causes are left. Hosts that lack cores refuse. A hand-back gives up while its keeper's neighbours keep sending, and those messages take seconds.
And in 9607 a home had no lease 6.5 s after its isolation had ended, which was not traced further.

The short audit with restless workers was clean 6 times of 6 on 7579a618, so CI now runs that too.
