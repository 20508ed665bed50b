# A client's stream owns its source from the first item

**The problem.** Three fixes (14.3, 14.11, 14.12) each marked one way in which a source could have lost its start: closed, cancelled, or discarded by Node. Each left another: half read, read to its end, or drained by a listener. An upload then succeeded with a tail or nothing, and replaced the good file.

**The rule.** A stream claims its source at the first read, and fails if it cannot. The question is no longer how the source was harmed, only whether anybody has read it.

| Who can have read it | How that is seen |
|---|---|
| Another stream | A table of the iterators that streams have read |
| Anybody, for a Node stream, a web stream, a `readline` or a Python file | `readableDidRead`, `new Response(stream)`, a hook on `emit`, and `tell()` |
| Anybody, for a Node stream behind a generator | A hook on `on`, while the stream's source runs |
| An earlier try of `retry`, behind any wrapper | The try must begin with the bytes that the same call took before |

The last is needed because `iter(lambda: file.read(n), b"")` is a new iterator over an old file, and is how Python programs upload.

| Option for wrappers | Why not |
|---|---|
| Look into generators' frames and closures for files | It is more guessing: it misses globals and attributes, and refuses a generator that seeks first. |
| `retry` never repeats once a stream has been read | It is sound, but every upload that opens its file anew would fail at the first fault. |
| Take only functions, which promise to open their source | Every program must change, and a function around an old file is as silent as before. |
| Compare items of every kind | A live feed is rightly different in its second try. Bytes are files. |

**What it costs.** An upload whose bytes differ in each try, as with a random salt, fails at its first fault where it used to be repeated. A source that the program has half read on purpose needs a wrapper. Each upload keeps 64 KiB for each try.

**What no library can see.** A wrapper around an old source passes if the program repeats in a loop of its own, or if the file's bytes at the cut equal those at its start, as in a file of zeros. The stream then gives exactly what the program's iterable does.

The rule is in each binding, since only they see sources.
