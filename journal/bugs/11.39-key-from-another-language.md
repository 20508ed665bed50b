# 11.39: a keyed call's repeat from another language was `Invalid`

**Found by** a model testing the clients and connectors.

**How it showed.** `grano call` ran a keyed call with the amount 300. JavaScript's repeat was told that its arguments differed.

**Cause.** The receipt hashed the arguments' bytes, and JavaScript writes some numbers and text in longer forms.

**Fix.** The host hashes one spelling of each value, in which 2.0 is 2. A repeat also matches by its bytes as sent, so stored receipts match what they did before. Shortening JavaScript's forms instead would have broken those. The cost is a copy and a second hash for each keyed call.

A model testing the clients then found that a repeat which left out a trailing `None` still differed. Those are now left out of the hash.

**Tests.** `a_repeat_may_leave_out_a_trailing_none`, and "A keyed call's repeat may come from another language", in `node.test.ts`.
