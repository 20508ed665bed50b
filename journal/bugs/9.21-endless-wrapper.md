# 9.21: an argument that serde reads can overflow the stack

**Found by** a model fuzzing the readers of values.

**How it showed.** Bad input for a `struct Chain(Option<Box<Chain>>)` inside a tagged type ended the process.

**Cause.** Serde buffers a tagged type, and then recurs on that buffer without reading anything. None of grano's code runs between two levels.

**Fix.** In a call, serde may not buffer. The decoder knows serde's buffer by the name of its visitor, which is the only sign, so a test pins all four forms. The derive reads those forms with no buffer.
A program that must leave one to serde vouches for it, with `Buffered<T>` or `#[data(serde, buffered)]`. Saved state is the program's own, and is read as before.

The prototype only returned an error. A lenient `Deserialize` would have swallowed that, and arrived as its default, so the reader remembers the refusal.

**Cost.** Programs with such a type must change, though few hold a chain. One that vouches wrongly can still be ended.

**Test.** `serde_buffers_a_message_only_where_the_program_has_said_so`.

These cures would have broken no program, and none works:

| Option | Why not |
|---|---|
| Limit the input's depth | One number at that place is enough. |
| Probe each place with a stand-in first | One read for each place, and an untagged enum hides the answer. |
| Have the derive probe the fields of a tagged type | It misses a `Vec<Chain>`, and every other crate's type. |
| Instantiate `Serialize` with a serializer that counts wrappers in its type, and fail to compile at a limit | It also refuses sound types that recur through `Option`, such as dynamic values, and a `Chain` that is not buffered and may already be saved. |
| Catch the overflow's signal | Leaving arbitrary code that way is unsound, and a library would own the process's handler. |
| Read in a child process | A fork for each argument. |
