# 9.3: a stranger filled a node's memory and log over OCapN

**Found by** two models, testing OCapN clients and guards.

**How it showed.** 1.2 MB of input took 1.5 GiB, a session limited to 32 MiB kept 616 MiB, 38 certificates took 3 GB, and one abort wrote 96 MB to the log.

**Cause.** An abort's reason was formatted anew for each resolver and logged whole. Errors repeated the peer's text, and promises kept them uncharged. A certificate was charged by its size on the wire.

**Fix.** A peer's text is cut at 1 KiB wherever it is logged or repeated, and a session's end makes one error. An error is charged while it is queued, and a promise keeps 1 KiB of it. A certificate is charged as decoded. Each connection can still buffer and decode one message of 16 MiB, as documented.

**Tests.** `crates/grano-ocapn/src/tests/strangers.rs`.
