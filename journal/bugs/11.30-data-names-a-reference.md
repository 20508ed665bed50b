# 11.30: data that a client passed on became a reference

**Found by** a model testing the clients and connectors.

**How it showed.** A bot passed a stranger's remark on beside its private document. The remark was extension 6 around "reference 0". The stranger read it back from the node, and then read and wrote the document.

**Cause.** A reference is an index into its message's table. The clients took extension 6 for opaque data and wrote any `Extension` unchecked, while Rust's readers opened it and took whatever was inside.

**Fix.** The core walks each value that a binding gives it. The indexes must run 0, 1, 2, once each, and a 6 holds only nil or another 6. All five readers, three in Rust and one in each package, refuse any other 6. JavaScript also refuses a type such as 256, which it used to write as 0.
No release has stored any other 6, so saved data loads as before.

**What would not do.** Checking only the readers, as the finder suggested. A bot that passes on `msgpack.unpackb(untrusted)` writes a bare extension 0, which no reader can tell from a real one.

**Cost.** One more pass over the heads of each value that a client sends.

**Tests.** `forgery.test.ts` and `test_forgery.py` send 1,000 seeded values by three routes, and count the references that arrive. `messages/extensions.rs` in grano-fidelity covers Rust's readers and the walk.
