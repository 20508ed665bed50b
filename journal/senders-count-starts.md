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

A host that gets two messages a second sends no more batches than its heartbeats allow, which `word_of_starts_takes_no_packet_of_its_own` checks. A reference takes 8 bytes more, and about 48 more once it is used so. Cache misses were not measured.

## What went wrong

- **The first watch was an async block** around the old one, which kept that twice. 109,000 watchers took 169 MiB, and the memory test allows 128. It is now a struct of four fields.
- **Counts that a program's future held** led the compiler through all of a node's tables, past its recursion limit. They now assert `Send` once, as references do.
- **A node's count came late** in the first test of it. A neighbour's running method holds the very reference that its message came on, so "nobody is left" only once that has ended. That stays.
- **A caller who gives up on a call** forgets what was piped on it, and a host says nothing of what it declines. Those messages would have stayed pending for ever, so they count as unconfirmed at once.

## The simulator

Every other one-way message is counted apart, so that its own fate is judged: it is settled by the end, "started" means delivered, and "not started" means never. The rest share their references' counts, which each watcher checks against the deliveries.
Three rules can be taken out, and each has a staged race: `UndecidedIsInexact`, `GoodbyeAwaitsWords` and `ReplyFollowsLoss`.
