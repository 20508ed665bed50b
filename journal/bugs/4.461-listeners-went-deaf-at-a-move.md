# 4.461: a program that subscribes again after each break went deaf at a move

The manual's loop subscribes whenever `keep_open` says `Opened`. If the ticket's object follows a move, it never says that again. So any listener or stream that did not follow stays dead, and nobody is told.

A saved type followed by default unless it had an `Unsaved` field or took a reference. Three programs passed that rule and went deaf:

| Program | What the rule missed |
|---|---|
| `lobby.room().subscribe(listener)` | The lobby keeps nothing, but returns an object that does. |
| Reading `chat.follow(after)` until it fails | A returned stream breaks at a move. |
| A method that opens its listener's ticket, and keeps that in an `UntilRestart` | That field is saved as its contents are, so it did not count as unsaved. |

**Fix.** Results count as parameters do, and so does a plain reference in the saved state.

**Found again by** a model testing the suspects that a reading had left. Listeners that came as tickets still went deaf, if they were kept in an `UntilRestart<Vec<Value>>` or in a task. The rule looked for a typed reference in the state, and not for the field.
Any `UntilRestart` field now counts, and so does a `Ticket` anywhere in an argument. It costs such a type its following, unless the program says `follows`.

**What is left.** The stock documents and shares follow, though they return streams, so their readers need `resuming`. No type shows a ticket that comes as plain text or through serde, so a type whose task holds such a listener needs `breaks_at_moves`.

**Tests.** `durable/following/listeners.rs`. Each of the three failed before. `a_saved_type_follows_by_default_only_if_it_can_have_no_listener` has the two later cases.
