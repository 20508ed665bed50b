# 7.261: a message behind a chain of promises was refused (open)

**Found by** CI at 86b401ae, in one full run of three. grano-vat's `threads` test `order_holds_while_other_threads_resolve_a_chain_of_promises` got `Refused("no such export in this session")` at `main.rs:336`.

**Not traced.** One guess is that a message which was left for its link's owner ran after the release of its import. It has no line in the README or expected failure yet.
