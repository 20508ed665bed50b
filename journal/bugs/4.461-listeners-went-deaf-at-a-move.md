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

**What is left.** The stock documents and shares follow, though they return streams, so their readers need `resuming`.

**Tests.** `durable/following/listeners.rs`. Each of the three failed before. `a_saved_type_follows_by_default_only_if_it_can_have_no_listener` has the two later cases.

## Tickets that come as text

No type shows a ticket that comes as text or through serde. But it has to be opened. So an object that follows only by default now *drops out* when its code opens a ticket: its method, a task that this has spawned, or any thread that has its `Peer::current()`.

Its holders have been told that their references follow, and would go on taking one-way messages during a move. So a Shut no longer spares a session that holds a dropout. An object that begins to forward stopped following in the same way, and had that loss.

| Option | Why not |
|---|---|
| No type follows by default | Every plain type would refuse one-way messages in a move, and break. |
| `keep_open` says `Opened` after each move | Whoever watches `broken()` would stay deaf. |
| Refuse the open, until the program chooses | It breaks each method that only calls a service by its ticket. |
| Any open stops all its tenant's objects following | One ticket in `main` would do that. |

**Cost.** An object that only calls a service also stops following, unless its type says `follows`. If its first open comes after a move's Shut, the messages that its holders have kept are lost, and counted.

**Tests.** `a_listener_whose_ticket_came_as_text_subscribes_again` and `an_object_that_has_stopped_following_loses_no_message`.

**Still open** if the method puts the text in a channel or a static, and other code opens it with a `Peer` of its own. Nothing then ties the open to the object, and only the first or the last option above would cover it. `listener_in_a_registry_goes_deaf.rs` is the expected failure.
