# 4.461: a program that subscribes again after each break went deaf at a move

The manual's loop subscribes whenever `keep_open` says `Opened`. If the ticket's object follows a move, it never says that again. So any listener or stream that did not follow stays dead, and nobody is told.

A saved type followed by default unless it had an `Unsaved` field or took a reference. Three programs passed that rule and went deaf:

| Program | What the rule missed |
|---|---|
| `lobby.room().subscribe(listener)` | The lobby keeps nothing, but returns an object that does. |
| Reading `chat.follow(after)` until it fails | A returned stream breaks at a move. |
| A method that opens its listener's ticket, and keeps that in an `UntilRestart` | That field is saved as its contents are, so it did not count as unsaved. |

**Fix.** Results count as parameters do, and so does a plain reference in the saved state.

**What is left.** The stock documents and shares follow, though they return streams, so their readers need `resuming`. A type whose task holds a listener that came as a ticket needs `breaks_at_moves`, and so does one with references in an `UntilRestart<Value>`.

**Tests.** `durable/following/listeners.rs`. Each of the three failed before.
