# 6.11: another user could bind the node's port, and a seeded hash stood for a keyed one

**Found by** a model reviewing the transport.

**How it showed.** A socket with `SO_REUSEADDR` could bind the node's UDP port in the moments when the node added a socket beside its own, and while it said its goodbyes. Linux lets any user do that. The hash was found by reading.

**Cause.** The node's sockets shared their port by `SO_REUSEADDR`. And the version that tells two batches of one number apart was XXH3 with a secret seed. That is no keyed hash: some inputs collide under every seed, and a batch's bytes are partly a caller's.

**Fix.** They share it by `SO_REUSEPORT`, which admits only the same user's sockets. The version is keyed BLAKE3. Only its sender computes it, so the wire is unchanged.

**Cost.** A batch that is cut into pieces is hashed by BLAKE3, which is slower. That was not measured.

**Tests.** `the_option_by_which_any_user_could_share_the_port_never_gets_it` in `grano-runtime/src/port.rs`, and `a_batchs_version_is_its_keyed_hash` in `grano-transport/src/outbox.rs`. The second pins the construction. No colliding pair was built.
