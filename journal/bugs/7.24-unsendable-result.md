# 7.24: an OCapN call whose result cannot be sent did not say that it ran

**Found by** a model testing the clients and connectors.

**How it showed.** `subscribe` on a document of over 16 MiB failed as too large, yet the client was subscribed.

**Cause.** The method had run. The error was the one that an unsendable argument gets.

**Fix.** It now says that the method ran. The subscription is not undone: the document cannot know which wires its result will cross.

**Test.** `an_unreadable_result_breaks_only_its_call`, which now asks for those words.
