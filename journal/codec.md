# A codec of our own

## The problem

With rmp-serde, `Some(None)` and `Some(())` arrived as `None`. An `IpAddr` inside a tagged, untagged or flattened type
was written as numbers, which serde's buffer for such types reads only as text. Nesting was checked only by the reader,
so a one-way send that was too deep returned `Ok` and never ran.

Reading its source suggested more, which tests confirmed.
`-1` could be read as a `u128`. A list that announced the wrong length corrupted what
followed. And a one-byte argument for `struct Chain(Option<Box<Chain>>)` overflowed the host's stack: the scan for
depth counted arrays and maps, and that type recurs through neither.

## Options

- **Decode each message after encoding it.** Rejected on paper: decoding costs more than encoding, and it could only
  refuse these values, not carry them.
- **Wrap rmp-serde's serializer and deserializer.** Rejected on paper: a wrapper must forward every method of serde's
  traits, which is most of a codec, and `Some(x)` has to look at the bytes that `x` wrote.
- **Write the two on top of `rmp`.** Chosen. The bytes are the same for ordinary values. The decoder counts depth as it
  goes, so the separate scan is gone.

The readable spelling is used everywhere, because a serializer cannot tell that it is inside a tagged type.

## Figures

Nanoseconds for `codec::encode` and `codec::decode`, the best of 15 rounds in a release build. The machine was busy, and
the two programs ran side by side. Decoding includes a copy of the bytes.

| Value | Encode, before | After | Decode, before | After |
|---|---|---|---|---|
| A `u64` | 26 | 16 | 15 | 14 |
| 64 bytes | 20 | 18 | 30 | 32 |
| A reference | 36 | 38 | 24 | 26 |
| A struct of 7 fields | 55 | 64 | 142 | 140 |
| 100 of those | 4,660 | 4,460 | 21,400 | 16,500 |

Encoding a reference took 44 ns until it got a case of its own.

## What version 0.1.0 saved

A record in the readable spelling starts with the one byte that MessagePack never uses, and any other is read in the
compact spelling. An address in a tagged type cannot be told from a list of four numbers, so a record that fails to load
is respelled in different ways until it loads. Depth is not limited on loading, and the stack is grown to fit.
