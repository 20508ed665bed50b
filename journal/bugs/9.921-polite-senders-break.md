# 9.921: senders who await `ready()` have their sessions broken

**Found by** a model testing the runtime's threads.

**How it showed.** Five clients sent 1 MB one-way messages to 16 slow documents, and awaited `ready()` before each. Within a second the host broke most of their sessions for want of memory, and accepted messages were lost.

**Cause.** No credit knew of the host's memory. Each lane and session had a fixed window, and together they passed the tenant's share.

**Fix.** Bytes leave only against [space](../space-for-messages.md) from the account that admits them. A method's start is also no longer refused because its own inbox is full.

**Tests.** `senders_who_await_ready_lose_nothing_whatever_the_size_of_their_messages`, `a_full_inbox_holds_up_neither_its_idle_objects_nor_its_neighbours_on_the_link` and `space_that_was_asked_for_is_free_again_once_its_message_is_cancelled_or_its_sender_goes`.

**Cost.** New frames, and a round trip for a message that is larger than its link's space. A caller who floods a full inbox now waits at her own node, and is refused there.
