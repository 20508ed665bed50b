# Defaults that are safe

A review found five defaults that only a warning guarded. Each now refuses, or does the safe thing. Two had real choices. None of the options below was measured: they were ruled out by cases.

## Where a library node's witness goes

Without a witness, a rollback of the data folder revives revoked tickets ([1.45](bugs/1.45-no-witness-by-default.md)). The command keeps one beside its configuration, but the library knows only the folder.

| Option | Verdict |
|---|---|
| In the user's state folder | Every test would leave a file in her home, and a service may have none. |
| Inside the data folder | The snapshot has it too. |
| Require `.witness(path)` | It breaks every program, and most would write the next option. |
| Beside the folder, and required as the command's is | A container that keeps only `/data` loses it at each start, and would close every grant each time. |
| The same, but none if the folder is a mount of its own | Our first idea for containers. But a volume of its own is just what gets snapshotted. |
| **Beside the folder, and it may vanish** | Chosen. While it is there it shows a rollback. When it is missing, the node is as it was without one, and makes another. |

The last is also all that an existing folder needs. It missed an old folder in a new machine, so a node whose witness has vanished [now refuses to start](bugs/1.47-lost-witness-hides-rollback.md).
There is none where the node cannot write, or in a sticky folder, where anybody could plant one. At first that was a warning, which is the fault that we set out to fix, so now a node with no keepers refuses to start there.
The exception is a folder directly in the system's temporary folder. It is not meant to last, and every test that uses one would be refused.
The cost is that deleting `data` no longer starts afresh: the node refuses, and names the file.

## How a plain `Ref` in saved state fails to compile

The check must see through any depth, and a type may hold itself ([5.63](bugs/5.63-plain-ref-in-saved-state.md)).

| Option | Verdict |
|---|---|
| A marker trait, or a constant on `Data` | Either is a cycle for `struct Comment { replies: Vec<Comment> }`. |
| An auto trait such as `Send`, on a shadow of each type | Cycles are allowed, but the error would speak of threads, and each derive would need a second public type. |
| Look for `Ref` in the fields' syntax | It misses aliases and nested types, and the derive does not know whether the type is saved. |
| Walk the shape when the node starts | Exact, but later than it need be. |
| **A generic function that names its fields' own, and in `Ref` has a constant that panics** | Chosen. Functions may recur, and only `.saved::<T>()` instantiates them. |

The cost is that the error comes when code is generated, so `cargo build` shows it and `cargo check` does not. It names the saved type and the reference's type, but not the field.
