# A stop counts the messages on a promise that breaks

**The problem.** A reader of the drain saw that a token is dropped alike whether its message was delivered or failed. Three staged cases confirmed it: `shutdown()` left those messages out.

| Case | Dropped | Reported before |
|---|---|---|
| The call behind a promise fails during the stop | 4 | 0 |
| The promise's host is cut off, and two messages are too large to be piped | 3 | Only the piped one |
| A reference breaks while a message on it waits for a save | 1 | 0 |

**The root.** Five places send on an accepted message that has been waiting, and each threw the result away. They now all go through `Message::send_on`, which counts a failure.
It counts whatever broke the promise. The stop itself can be the cause, by refusing a call that the answer needed, and the node cannot tell.

The other option was to count every token that is dropped without being marked as done. A message takes a new token at each place where it waits, and calls hold them too, so every success would have needed a mark.

## Simulator seed 33376

The fault was the model's. A handle had two possible paths, and the real one was behind a guard that had been revoked. Its holder saw it break, and then passed it on, so it rightly arrived as revoked.
The model drops a path that cannot be passed on. With no other path it falls back on the giver's, but here one was left, so it forgot the revoked gate. It now keeps the dropped path for a handle that has never settled.
