# Typed values over MessagePack

## The problem

Arguments are ordinary serde types with references at any depth, and the typed layer is on the path of every call. The
figures below are medians of 5 runs on one thread of a busy 32-core machine, in a release build, so they are rough.

## Getting references past serde

Serde gives a field no context, so a `Ref` finds the message's table through a thread-local. The first version moved
the table into a `RefCell` there and back, which a profile put at about 9% of a local call. It was replaced by swapping
one pointer, at the price of one `unsafe` line. The two were run alternately three times, with 64 bytes:

| Local message, both sides | Untyped | Moved table | Pointer |
|---|---|---|---|
| One-way | 157 to 185 ns | 203, 225, 241 ns | 188, 193, 223 ns |
| Call with a 64-byte reply | 221 to 252 ns | 374, 435, 425 ns | 356, 361, 363 ns |

The untyped call sends its request back as the reply, so it also saves two allocations.

## Byte strings

Serde treats `Vec<u8>` as a list of numbers. Encoding and decoding 8 MB of random bytes:

| As | Time | Size |
|---|---|---|
| A list | 153 ms | 12 MB |
| A byte string, read into a `Vec<u8>` item by item | 7.4 ms | 8 MB |
| A byte string, read into `Bytes` | 0.65 ms | 8 MB |

rmp-serde can write every `Vec<u8>` as a byte string. That was tried and dropped: one inside a `#[serde(tag = "..")]`
enum then fails to decode, with "invalid type: byte array, expected a sequence". Instead, the macro sends a parameter or
result that is spelled `Vec<u8>` or `&[u8]` as a byte string. One inside a struct stays a list, which is right but slow, and
the manual points to `Bytes`.

## Nesting

rmp-serde's depth limit does not count enums, so a recursive enum from a stranger could overflow the stack. `rmp`'s own
scanner panics on extension types, which is how references are written. So a short scan of ours runs first, without
recursion. A message of 128 bytes or fewer cannot be too deep, and skips it.

## Errors

A method's error always reaches its caller as `Failed`. Passing the kind through looked more informative, but `?` on an
inner call would then report "not delivered" for an outer call that did run, and the caller would repeat it.
