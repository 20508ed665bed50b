# 11.39: a keyed call's repeat from another language is `Invalid`

**Found by** a model testing the clients and connectors.

**How it showed.** `grano call` ran a keyed call with the amount 300. JavaScript's repeat was told that it did not run, and that its arguments differed.

**Cause.** The receipt hashes the arguments' bytes. JavaScript writes integers from 128, and short text that is not ASCII, in longer forms than Rust does.

**It is open.** Its expected failure is `grano-known-issues/scripts/client_repeats_key.py`.
