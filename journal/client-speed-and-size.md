# Why Node misses its speed, and the page its size

## The problem

`clients/bench/run` printed this, on four cores of a machine with a load of about 80. So the rates only steer. They are medians and ranges of three rounds.

| | In flight | Times the rival | Goal | The callers' µs a call |
|---|---|---|---|---|
| Python against pycapnp | 100 | 4.7 (4.3 to 5.2) | 3 | 18 and 53 |
| | 1 | 4.0 (3.9 to 4.2) | 1 | 57 and 162 |
| Node against Cap'n Web | 100 | **1.1** (1.0 to 1.2) | 2 | 18 and 10 |
| | 1 | 0.62 (0.58 to 0.76) | 0.5 | 92 and 37 |

The browser package was **1,007 kB** gzipped, against a goal of 500. It had been 836 before relays and link locks, and nobody had weighed it since.

## Size

Each group's functions were gzipped apart, by their names. Inlining blurs that.

| Part of the module | kB |
|---|---|
| `grano-proto` | 194 |
| The vat | 160 |
| Copies of `BTreeMap`, sorting and hash maps | 127 |
| serde, mostly for the seam's commands | 58 |
| The transport | 55 |
| Tasks and futures | 53 |
| The client, `grano` and the wire | 51 |
| Cryptography | 35 |
| Data, drop glue, formatting and other generic code | 185 |

**The cause is that a page carries a whole node.** V8 compiles a function when it first runs, so its log tells which ones a client needs merely to open a ticket and call. Those are about 890 of 4,288, and 344 kB.
Hand-offs, hosting, revocation, repairs and closing would have to fit in 150 kB more. No one library is to blame.

| Build | The module, gzipped | Instructions a call |
|---|---|---|
| `opt-level = "s"` | 998 kB | 107,400 |
| That, and `wasm-opt -Oz --converge --merge-similar-functions` | 965 | |
| `"s"`, with LLVM's inlining thresholds at 10, and short relocations | 873 | 157,000 |
| `"z"` | 876 | |
| That, and `wasm-opt` | 841 | |
| **`"z"`, but 3 for the cipher and `"s"` for the curve, and short relocations** | 864 | 110,800 |

`"z"` had been rejected because it halved bulk speed. With the cipher left out of it, a call costs 3% more and the module is 13% smaller, so we take it. Bulk speed was not measured again.
A first meeting's CPU time, 4 to 7 ms, showed no difference above the noise. `wasm-opt` would save 4% more, for another tool and minutes in each build.

The goal is still missed. It needs a second, smaller implementation of the protocol, which `client-seam.md` decided against.

## Speed

Instructions are the caller's, under valgrind with `node --single-threaded`: 160,000 calls less 60,000, with 100 in flight.

| Caller | Instructions a call |
|---|---|
| Cap'n Web, echoing 100 bytes | 39,600 |
| grano, echoing 100 bytes | 107,400 |
| grano, echoing 1 byte | 54,100 |

So half of a call goes with its 200 bytes. WebAssembly has no AES or carry-less multiply instructions, and Cap'n Web encrypts nothing.
In a profile, the package's JavaScript had 28% of the samples, the cipher 20%, the rest of the module 20%, sending datagrams 16%, and Node's text coders 6%.

No change for speed was tried, since bugs that give wrong answers came first. The next try is in the JavaScript, where a call allocates a buffer for its text, its body and each answer of the core.
By the profile, halving all of that layer would gain a fifth, so the goal also needs a cheaper cipher.
