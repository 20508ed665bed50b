# 6.12: a public node whose name maps to its inside address dials private ones

**Open.** [own-name-on-loopback.md](own-name-on-loopback.md) records it, and nobody has reproduced it on separate processes.

**Cause.** With `dial = "auto"` a node learns whether it is public by resolving its own name. Behind NAT with split DNS that gives a private address.

**Options.** None has been built. From inside, such a node looks exactly like a member of a private cluster with names such as `a.corp.example.com`. Counting both as public would close the hole, and make every hand-off in such a cluster fail until its operator sets `dial`. Until then the public node needs `dial = "public"`.
