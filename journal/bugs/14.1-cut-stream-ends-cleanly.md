# 14.1 A producer's panic stored a cut file over the whole one

**Found by** a model testing saved state. A task fed `Stream::from(receiver)` and panicked at its fourth line of ten. The upload succeeded, and replaced a whole file by three lines.
A model that reviewed the find saw that `Stream::new(stream)` of a stream that had failed stored an empty file.

**Cause.** Both took absence for the end: dropped senders, and a `futures` stream with nothing more to give.

**Fix.** The channel carries `Result<Option<T>>`. Only `Ok(None)` ends it, and dropped senders are `Failed`. A channel of plain items no longer compiles, and the error says what to send.
A failed stream gives its error again when it is passed on, wrapped in `Stream::new`, or first read as a `futures` stream.

| Option | Why not |
|---|---|
| Keep the plain channel, and ask whether the thread is panicking | The receiver cannot see that, and `?` or an aborted task drops a sender too. |
| A sender type with `finish` and `fail` | A new public name, and the unsafe `From` would still have to go. |
| Repeat the error for ever as a `futures` stream | `collect`, `select_all` and any loop that logs an error and goes on would never end. |

That at first left a twin: if the program took the error as a `futures` stream, and then passed on an *adapter* of what was left, that was an empty stream.
A stream now remembers inside which other stream it has told its error, through a thread-local, and tells it again to a new one. An adapter that deals with the error itself still ends cleanly.
A pipe, or a plain channel inside `Stream::new`, ends with no sign of why.

**Cost.** Programs that use `Stream::from(receiver)` must be edited. Commit `f32cc6db` has that edit for the outside checks, as a patch.

**Tests.** In `api/streams.rs`, `a_channel_ends_only_when_its_producer_says_so` and `a_failed_stream_that_is_passed_on_fails_again`. `misuse/calls.rs` has the compile error.
