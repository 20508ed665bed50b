# Rounded numbers, damaged tables, and what serde hides

Each of these four was reproduced on a running node. Two are mended. No option was timed.

## Narrower floats

Code with an `f32` loaded a newer version's `f64`, raised a counter, and saved `0.1` as `0.10000000149`. A large integer fared the same.

- **Refuse to load**, as for an integer that is out of range. Data that a release could load must still load.
- **Refuse in the decoder.** It does not know the width inside tagged, untagged or flattened types, which serde buffers.
- **Carry the digits as an unknown part.** Chosen. They stay until the number is overwritten, and a change that could misplace them
  is refused. The price is that a program which narrows a field for good cannot edit a list item that still has such digits.

## A damaged table with no keepers

The node started, and acknowledged writes that the only cure, a restore, would lose. A start now checks every table whole, which
takes as long as reading them. Refusing outright would let one bit cost an operator who has no backup everything, so the error
names a file whose presence lets the node serve the rest. Damage that appears while the node runs still fails only its reads.

## Untagged variants of one type: not mended

`Feet(3)` of an untagged `Metres(u32)` and `Feet(u32)` loads as `Metres(3)`. Both make the same calls on a serializer, and a
deserializer only fills a buffer that serde then tries the variants on. Only `mem::discriminant` tells them apart. It needs a
sized type, and a serializer is given every part as `T: ?Sized`.

The sized types could be learned while the copy is decoded, and matched by type id through a pointer cast. That is unsafe, misses
an enum inside an `Option`, a `Box`, a newtype or any buffered type, and would refuse a borrowed `Cow`.

## Unsaved fields and idling: not mended

- **Find the types that have one.** serde never mentions it. Comparing a struct's size with its fields' misses one that fits in padding.
- **Keep those objects in memory.** The documented uses are caches and open files, which would then never be freed.
- **Keep them until memory is short.** The same loss would then happen only under load.

Such a field is also lost at each restart and takeover, so no program can count on it.
