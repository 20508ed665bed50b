# 9.21: an argument that serde reads can overflow the stack

**Found by** a model fuzzing the readers of values.

**How it showed.** Bad input for a `struct Chain(Option<Box<Chain>>)` inside a tagged type ended the process.

**Cause.** Serde buffers a tagged type, and then recurs on that buffer without reading anything. None of grano's code runs between two levels.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/endless_wrapper.rs`. [Declared values](../declared-values.md) has the forms that are refused.

These cures were thought through, and none was built:

| Option | Why not |
|---|---|
| Limit the input's depth | One number at that place is enough. |
| Probe each place with a stand-in first | One read for each place, and an untagged enum hides the answer. |
| Have the derive probe the fields of a tagged type | It misses a `Vec<Chain>`, and every other crate's type. |
| Instantiate `Serialize` with a serializer that counts wrappers in its type, and fail to compile at a limit | It also refuses sound types that recur through `Option`, such as dynamic values, and a `Chain` that is not buffered and may already be saved. |
| Catch the overflow's signal | Leaving arbitrary code that way is unsound, and a library would own the process's handler. |
| Read in a child process | A fork for each argument. |
