# 4.17 A hand-back dropped queued calls

**Found by** a model testing the core library.

**How it showed.** A saved method debited an account and called a slower object on another node, dropping the reply. When the keeper handed the peer back, 47 of 176 calls never started, and their debits stayed.

**Cause.** The fix of [4.8](4.8-hand-back-drops-sends.md) kept only the sessions that had sent one-way messages, and Flushed spoke only of those.

**Fix.** A session with an unanswered call is kept too, and Flushed waits until calls have started. It does not wait for their answers, so a long poll holds nothing up.

**Test.** `durable/handing_back.rs`, `calls_that_had_not_started_still_do`.

**Cost.** More sessions outlast a move, by a round trip at least, so [4.14](4.14-second-stay.md) is easier to meet.
