# 4.30 A stop broke a promise that an accepted one-way message had as its argument

**Found by** a model testing the clients.

**How it showed.** A client sent `bot.oneway().archive(doc, share.folder("backups"), name)` without awaiting the folder, and shut down. Behind an upload, about 1 of 30 archives were made. The stop took milliseconds and told of nothing.

**Cause.** A stop waited for sends on a promise, but not for a promise that it had exported in one. It left before it could say what that had settled on, so the method started with a broken argument.

**Fix.** Such a promise counts as one with a send on it, until its resolution has been written. A move waits for it too. An OCapN endpoint waits until its peer has listened, and the promise has settled.

**Test.** `a_stop_or_a_move_first_resolves_the_arguments_of_its_sends`, and `a_stop_first_resolves_the_arguments_of_its_sends` in grano-ocapn.

**Cost.** It is waited for until 10 s after its send ([4.39](4.39-old-argument-holds-a-stop.md)). A promise that the program itself must resolve is not waited for.
