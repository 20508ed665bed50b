# Silent aborts at exit

## The problem

On one-core virtual machines, 11 of 100 `bench machine` processes ended with SIGABRT after writing their summaries. One core file showed
aws-lc's `tree_jitter_drbg_derive_seed` under `Network::add`. A failed entropy test could also kill running nodes, so the cause mattered.

## The cause

It is a race with exit. In aws-lc-sys 0.48.0 a destructor frees the process-wide generator and sets it to null. A thread's first
request for random bytes seeds from that generator, and `tree_jitter_drbg_derive_seed` aborts on null. `bench machine` exits with its node
still running, so a worker that dials for the first time just then is such a thread.

A failed entropy test aborts in other functions, `tree_jitter_get_root_seed` and `tree_jitter_initialize_once`. It runs at first use,
and again only after 2²⁴ seeds, a fork or a resumed snapshot.

Holding an exiting process after aws-lc's destructor, and then dialling, gave the same stack at once. That is now
`grano-ocapn/tests/exit.rs`. Chance alone did not: 500 exits, pinned to one core while 16 new nodes began to dial, all ended cleanly.

## Options

| Option | Why not |
|---|---|
| Stop the node before `bench machine` exits | Any program may call `exit` with a node running. |
| Build aws-lc without its jitter source | That takes a variable at build time, which programs that depend on grano would not set. |
| Use ring for TLS | With both of rustls's providers compiled in, a program's own `ClientConfig::builder()` panics. |
| Use the generator once as each worker starts | A worker can start during the exit too. |

None of those was built. Instead the native wire and `ws://` never use aws-lc's generator, which rules out the entropy test as well.
Nonces and X25519 secrets come from the kernel.

`wss://` still needs the generator, to sign with a certificate's key. An exit handler, which runs before destructors, waits for any
step of a handshake and lets no other start. At first the handler was installed by the first handshake, which the test showed to be
too late. The entropy test still runs in a process that uses `wss://`.
