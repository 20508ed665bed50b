# Arguments and results are declared

## The problem

Up to 0.3.1 an argument was any serde type. Serde hides a type's shape: an untagged variant writes exactly what its content does, and a tagged, untagged or flattened type is read through a private buffer that the decoder never sees.
So grano guessed. It started each type's `Deserialize` on made-up input to learn whether the type might hold such an enum, read suspects back, compared type names, and read a value again with a stand-in for each wide number.
Each fix left a corner, and the last ones made bugs of their own:

| Issue | What happened |
|---|---|
| 5.7 | A debit arrived as a credit, if the enum was in an `Option` or a `Box`. |
| 5.24 | The seventeenth wide number became an infinite `f32`. |
| 5.34, 5.38 | The checks refused good values. |
| A lenient list | The probe failed every item of an endless list, so a visitor that skips bad items never returned. |

## Must a 0.3.1 program's messages break?

Saved state had to break in any case. For messages we looked for a way out.

| Option | Why not |
|---|---|
| Keep serde, and patch again. | `Debit(5)` and `Credit(5)` make the same calls on a serializer. Nothing outside the type can tell them apart, wherever it looks. |
| Use the derive if the type has it, and plain serde if not. | That leaves 5.7 open in every program that has not changed, which is all of them. |
| The same, but read back and compare by `==` if the type has no derive. | It is right, but a type with a reference in it has no `==`, and those are the types of the main job. The others would pay for a decode at each send without a word. And choosing by trait works only in a macro, for a concrete type. It fails in `Reply<R>`, in generic objects, and for a `Vec` that mixes the two kinds. |
| A `Ref` with an `==`, to make that work. | That is issue 7.28 again. |

So they break, by a compile error that names its cure, and the bytes stay. In this repository the compiler's errors were enough to port all but a handful of types: a script added the derive wherever they pointed.

## A hand-written `Deserialize` beside the derive

The derive does not run one. We first thought that this could not be caught, and warned of it in bold. Then a `Percent` whose `Deserialize` refused anything over 100 reached its method as 200, after an upgrade that did only what the compiler had asked.

| Option | Verdict |
|---|---|
| Keep the warning. | A check of a stranger's input, or a `Serialize` that hides a secret, is lost in silence. |
| Use serde's traits wherever a type has them. | Most such types derive them, and would get back the faults that `Data` removes. |
| Refuse only hand-written ones. | A derive sees neither the others in its list nor any `impl`, and serde's derive leaves no mark. |
| **Refuse any type that has either trait, until it says `serde` or `ignore_serde`.** | The macro cannot see an `impl`, but the code that it writes can: an inherent function with the bound hides a trait's function of the same name. It cost 50 marks in this repository. |

A generic type is tried with parameters that have both traits. That missed an `impl` that needs more, such as `T: Ord`. So the derive also gives it `impl`s of its own that never apply, and that conflict with any other.

## Choices within the derive

**A module, not a crate.** The writer holds the message's references itself, so it needs the vat's `Cap`. That replaces a thread-local and its `unsafe` line.
`Ref` and `Value` lose their serde impls, so no reference can hide in what serde writes, and the collector sees all that a derived type holds.

**`Data` does not implement `Trace`.** If it did, every type that derives both would get "conflicting implementations", which names no cure. The object macro's probe tries `Trace`, then the derive, and then requires plain data.
Whether a type can hold references cannot be a constant, since a recursive type's would be a cycle. It is a walk of the shapes, done once. A generic type is assumed to hold some.

**What serde writes is read back.** The prototype let any value that is not equal to itself pass, for the sake of NaN. Then a twin variant with a NaN in it got through.
Refusing would have broken "floats travel bit for bit". Such a value is now compared by its sorted `Debug` lines, at the price of a `Debug` bound.

**Wide numbers.** Derived code reads an `f32` itself, so the check is exact. Inside serde's buffer the cast is still out of sight. If the input has a number that is too wide, the value is written again, and refused if one has gone and an infinite `f32` has come.
That has no limit on the count, and is linear. A value with a true infinity that also ignores a wide number looks the same, so before a refusal the input is read once more with every wide number narrowed.

**`skip_serializing_if`.** The prototype refused to compile it unless the default was blank, which rules out the common `default = "yes", skip_serializing_if = "is_true"`. A skipped value is now compared with the default as it is written.

**`Value` has no `==`.** Merely deleting the impl gives an error that suggests deriving it. An impl with a bound that nothing meets carries our own message.

## What it costs

Instructions for each operation, by callgrind, as the difference between runs of 4,000 and 2,000, in a release build with fat LTO. A call is local, and includes the test network's scheduling, which is about 9,000.

| | Serde, with the checks | Derived |
|---|---|---|
| A call with no arguments | 9,047 | 8,966 |
| Text and a number, and a number back | 9,584 | 9,334 |
| One reference | 10,127 | 9,815 |
| 100 bytes, there and back | 12,064 | 9,486 |
| A struct of five fields, there and back | 15,712 | 14,147 |
| A tagged enum, there and back | 52,856 | 11,244 |
| Writing 100 of those structs | 70,545 | 55,144 |
| Writing and reading them | 385,515 | 317,971 |

## What failed

- **Forced inlining overflowed the stack of an unoptimised build.** Each copy of the MessagePack reader took kilobytes of its caller's frame, and 512 nested `Some`s ended a worker thread. It is now forced only in optimised builds.
- **`Data::write` hid objects' own methods.** With the trait in scope, `doc.write(..)` on a `Ref<Doc>` found it first. The trait's functions now take no `self`.
- **The derive knows `Rest` by its name,** and the first test that we ported had a struct of that name. A flattened one is now left alone, and any other gets an error that says to rename it.
- **A check inside a function's body is skipped by `cargo check`.** They are all in the type's shape now, which a constant evaluates. A generic type's still wait for `cargo build`.
- **`struct Chain(Option<Box<Chain>>)` has no shape.** It can recur without reading a byte, so the derive refuses it, and serde's path limits it to 512. Inside a tagged type that serde itself buffers, bad input makes it recur for ever, as in any serde format. Fuzzing found that, and grano cannot see it: no code of its own runs between two levels. So calls now [refuse that buffer](bugs/9.21-endless-wrapper.md).
