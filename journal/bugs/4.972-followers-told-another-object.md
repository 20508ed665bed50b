# 4.972: following references broke with "it is another object"

**Found by** a model checking a record of requests against the promises.

**How it showed.** Under light load and with no fault, one hand-over in 10 to 30 broke a holder's references to one tenant, 50 to 300 ms after the next node began to serve. Her waiting one-way messages were lost.

**Cause.** A term's first message on a guarded reference, such as a post on a saved reference, waits until the ledger has recorded that there may be notices. Meanwhile its object goes out as a promise, so that nobody overtakes it. A holder who showed her pass just then got that promise, and compared its identity, of which it had none.

**Fix.** She compares once it has settled.

**Test.** `it_follows_to_an_object_for_which_a_message_of_its_own_host_is_waiting` in `crates/grano/tests/durable/following/spared.rs`, which fails without the fix.

**Cost.** None.
