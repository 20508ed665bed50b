# A sender that waited for `ready()` was refused

A model testing the core found two ways.

- It wrote 1 MiB to each of 300 objects. `ready()` looked only at the one object's queue, and the limits are the session's and the peer's. It now waits for those too.
- It called a slow object. The host sheds calls once 64 have waited too long, but warned only after 64 late ones had started. It now warns callers on each tick from half that time, and `ready()` within the node looks for itself.

`tests/api/readiness.rs` shows both.

Cost: a caller that has been warned also has its one-way messages to that object refused, sooner than before. `ready()` reserves nothing, so a newcomer's call into a jam of others' making is still shed.
