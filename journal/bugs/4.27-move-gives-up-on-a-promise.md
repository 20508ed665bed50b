# 4.27 A move gave up on a send on a promise after 10 s

**Found by** a model testing the core library.

**How it showed.** A saved method debited an account and sent `shop.till().oneway().credit()`, all within one tenant. The shop was busy for 15 s. After a hand-back the debit was saved and the credit lost.

**Cause.** A move gave promises 10 s, because its ledger serves nobody meanwhile. A keeper then kept the peer for 30 s more, but by then its objects took nothing.

**Fix.** The move is put off until they have settled, as in [4.19](4.19-gate-ends-before-its-sends.md). That goes for the promise of any call to one of its peers, whoever sent on it.

**Test.** `a_move_waits_for_a_send_on_a_slow_promise_whoever_sent_it`.

**Cost.** A one-way message on a promise that never settles makes a drain or a hand-back take ten minutes. The ledger serves throughout, but for 10 s at each end.
