# Clients run the core

## The problem

Every party had to be a Rust program on Linux. Tried as a new user would, Python took a hand-written OCapN client, and JavaScript took Endo's source tree and shims.
Neither followed a takeover, since that logic is in `grano`'s `open.rs`.

## Options

| Option | For | Against |
|---|---|---|
| An OCapN client in each language | The wire exists. | No leases, deadlines or keepers, so other promises than Rust's. |
| The native protocol in each language | Small downloads. | Three copies of the rules in `docs/protocol.md`, and the simulator checks one. Not built. |
| The Rust core behind a narrow seam | One protocol. The endpoint, the vat and the transport had no I/O already. | A module of 750 kB gzipped, and an encoding step for each command. |

We took the third. A prototype measured it, as medians of five one-second rounds that fetch 100 bytes from a node on loopback. All processes shared two cores of a busy machine, and the ranges span two runs.

| Binding | Calls a second, 1 in flight | 100 in flight |
|---|---|---|
| Node, wasm, through a WebSocket forwarder | 1,600 to 3,400 | 35,000 to 45,000 |
| Chromium, the same | 560 to 800 | 17,000 to 20,000 |
| Node, wasm, UDP | 4,500 | 37,000 |
| Python, PyO3, UDP | 8,100 | 41,000 |
| Python, wasmtime, UDP | 620 | 3,900 |

`opt-level = "z"` gave 638 kB, but halved bulk speed, so the profile has `"s"`.

The seam is one function from bytes to bytes. So wasm needs no generated glue, and PyO3 and wasm share everything but ten lines.

## What the core had to give up

- **The runtime is left out by target.** The prototype had a `runtime` feature. A program with `default-features = false` would have lost `Node` without having changed. The price is that a native client on Linux compiles a runtime that it never starts.
- **aws-lc needs a C compiler for the target,** so other targets get RustCrypto and dalek. Two Ed25519 libraries can differ on odd signatures, and a node must not honour what a client refuses.
  The tests compare both on keys and commitments of mixed order and on a response above the group's order, as well as on ordinary input. dalek's `verify_strict` refuses some that aws-lc accepts, so it is `verify`.
- **`std::time::Instant` panics on wasm,** so there it is the node's `Time`. Opening a ticket waited on tokio's timers, and now waits on the vat's, which tick every 0.1 s.
- **`usize` has 32 bits.** The congestion window's growth overflowed.

## What the prototype got wrong

These were found by reading it, and by writing a binding in Rust.

- On a native target deadlines went by `Instant::now()`, which on Linux stands still in a sleep, while leases went by the binding's clock. Both follow the binding's now.
- `Answer` and `Revoke` removed a row before they looked at its kind, so a wrong id released a reference. `Drop` could remove a call that still needed an answer.
- A dropped client leaked, since its rows, objects and vat keep each other alive.
- `Turn` from within a method ran the vat inside itself. It is refused.

Three guesses in the new tests were wrong, and the core was right. What a desk hands on ends with the desk if its ticket is a membrane. A started call that is cancelled waits for its method's answer.
An object that was handed on is freed only after the certificate's 30 s.

## Checked

The prototype's JavaScript scenario ran once in Node 20 against this module and a three-node cluster. All 13 checks passed: each part of a hand-off, a membrane, a lost relay stand-in (a pause of 3.7 s) and a takeover (10.8 s).
It is not in the repository. CI lints and links the module, and runs the Rust binding natively, so no test there executes wasm yet.

## Not done

An orderly close, ending paths that are no longer used, the dial policy, promises that the binding resolves, `caller`, traces, `$describe`, and the brake for late answers.

`client-packages.md` has what came next.
