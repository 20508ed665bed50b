# A sender counts the one-way messages that did not start

## The problem

After a break, undelivered messages must fail with an error. A one-way message had no way to. So a host tried to foresee every message that might still come before it dared to stop, and some it cannot foresee ([4.63](bugs/4.63-move-loses-far-forwards.md)).
An outside check lost 116 of about 32,000 so, with no word to anybody. A message that fitted no method vanished too ([11.75](bugs/11.75-unfit-one-way-messages.md)).

## The design

Each message carries a token for its reference's counts. Whatever starts it or refuses it says so, and a token that is merely dropped counts as *unconfirmed*. So a path that nobody thought of can make a count vague, but not wrong.
The token rides where a call has its responder, which already goes through promises, saves, guards and mailboxes. Between nodes it stays in a row of the link, until the host names the message's number.

| Question | Chosen | Others, and why not |
|---|---|---|
| How to name messages | A first number and 64 bits | One mark for a session fails, since lanes pass each other. A run ends at every call, since calls share the counter, and a run of any length lets one frame cost billions of lookups. |
| When | In the next batch, or after 512 | At once would add a packet for each lone message. The price is that a crash leaves up to a heartbeat of started messages unconfirmed. |
| What a cut says | One bit: all that started have been named | To name each dropped message would delay the Break until every mailbox was swept, and still miss those in flight. The bit is clear while a turn is starting or a forward is unanswered. |
| What a Goodbye says | The words that no batch has, and the last batch with any | A Goodbye is not in the log, so it can pass a batch. With only a bit, a message that had started would count as not started. |
| How a flush hears of a refusal | Returns are ordered until the Lost is acknowledged | To hold the session's later messages, as after a refused call, costs a round trip for each notice that an old listener lacks. |
| Where the counts are | Behind one word of the reference, made at first use | In the reference itself, a token would keep the import, and delay its release by a heartbeat. A table by address costs two locked lookups for each message. |
| Whether a break waits for them | No: what is pending counts as unconfirmed | A revoked message may wait behind a slow method for minutes, and a revocation must be told at once. |
| Totals or differences | Totals | A difference is lost with whichever error its program ignores. |

Only the chosen ones were built, except that a prototype with runs, which also kept every body, cost 3.7% for a one-way message. The rows are by number and by session, so a body can be added to them when references follow moves.

## Costs

Instructions for each operation, in one run each of `grano-instructions` built without LTO. Runs differ by up to 3%.

| | Call | One-way | Share | Create | Local |
|---|---|---|---|---|---|
| Before | 13,273 | 8,286 | 80,925 | 39,322 | 5,995 |
| With the counts | 13,283 | 8,642 (+4.3%) | 80,581 | 39,118 | 6,048 |

With fat LTO, and with the other fixes of lost data beside it, four runs of `509e2e2e` gave 12,696 to 12,756 for a call, 8,444 to 8,459 for a one-way message and 5,445 to 5,474 for a local call. One gave 78,293 for a share and 38,316 for creating.
[0.5.0](cost-of-the-fixes.md) took 12,568, 8,101, 5,343, 77,163 and 37,440, and had used most of CI's 10% already. So `expected.toml` rose by this cost alone, for the two that passed it: 357 for a one-way message, and 112 for a local call.

A host that gets two messages a second sends no more batches than its heartbeats allow, which `word_of_starts_takes_no_packet_of_its_own` checks. A reference takes 8 bytes more, and about 48 more once it is used so. Cache misses were not measured.

## What went wrong

- **The first watch was an async block** around the old one, which kept that twice. 109,000 watchers took 169 MiB, and the memory test allows 128. It is now a struct of four fields.
- **Counts that a program's future held** led the compiler through all of a node's tables, past its recursion limit. They now assert `Send` once, as references do.
- **A node's count came late** in the first test of it. A neighbour's running method holds the very reference that its message came on, so "nobody is left" only once that has ended. That stays.
- **A caller who gives up on a call** forgets what was piped on it, and a host says nothing of what it declines. Those messages would have stayed pending for ever, so they count as unconfirmed at once.

## The simulator

Every other one-way message is counted apart, so that its own fate is judged: it is settled by the end, "started" means delivered, and "not started" means never. The rest share their references' counts, which each watcher checks against the deliveries.
Three rules can be taken out, and each has a staged race: `UndecidedIsInexact`, `GoodbyeAwaitsWords` and `ReplyFollowsLoss`.

## The outside check

A model that wrote none of this ported the outside check, and had it account for each accepted one-way message from what senders and objects recorded. It is `outside-check/` in commit `4f0d8ec3`, and its README has the four rules.
These are dev builds on a crowded machine, so the rates are low. All have the fixes of 4.95 and 4.96, though the first nine had an earlier form of the second.

| Run | Seeds | Rate, and default | Accepted | Lost | Violations |
|---|---|---|---|---|---|
| `./run` | 7302 to 7304 | 15, 150 | 105,351 | 16,544 | None |
| `run.py hard`, a move every 3 s | 7324 to 7326 | 2, 4 | 14,797 | 2,267 | 3 of 4.97 |
| The same with `LOAD=accounts` | 7313 to 7315 | 1.5, 4 | 53,372 | 3,551 | 2 of 4.97 |
| `./run` | 7305 | 15, 150 | 39,154 | 6,077 | None |
| `rolling` with `LOAD=accounts` | 7316 | 1.5, 4 | 6,816 | 96 | 1 of 4.98. Six losses of 4.63's kind, all counted |
| `LOAD=backlogs`, a grace of 0.3 s | 7331 twice, 7332 | 2, 4 | 149,915 | 4,592 | 29 of 4.97 |

No message was lost uncounted, apart from those of senders who were killed. It found [4.95](bugs/4.95-refused-send-counted.md), [4.96](bugs/4.96-neighbour-gets-counts.md), [4.97](bugs/4.97-first-count-is-vague.md) and [4.98](bugs/4.98-move-refuses-open.md).
Records in which counts were understated, overstated, blurred or withheld each fail by the expected rule, in both checkers.

The new rules were wrong at first in these ways. Each was traced in its record, which was then judged again:

- A send's `Refused` carries counts too, and was not recorded.
- `broken()` counts as unconfirmed a send that another thread is in the middle of, even if that is then refused.
- A reference that had reported `Revoked` accepted one more message 15 s later, just after its node had been paused. A later count had it. So a count speaks only for what was sent before it.
- A takeover, and the sender's own removal while her host is silent, give the same words as a planned cut.
- Backlogs that were still waiting at the end of a run were taken for lost. That run is the first of seed 7331, and the second waits 30 s.
