# 6.40 A ticket that a plain task asked for outlived its share

**Found by** a model that reread the manual's warnings, and ran each.

**How it showed.** A shared method did `tokio::spawn(async move { helper.mint().await })`. The helper minted under `access()`, as the manual advises, and got an access that never ends.
[6.5](6.5-ticket-outlives-share.md) had called that ticket a gift, but nothing in the program said so.

| Option | Verdict |
|---|---|
| Mark every message of a plain task as made for an unknown share | Every client inside a web server is such a task, and none could ask for a re-share any more. |
| Mark every local call from outside any peer | `main` and tests could not call their own objects' minting methods. |
| **Mark a spawned task's local calls that pass no share** | Chosen. `tokio::task::try_id` tells a task from `main`. It is asked at the send, since a message on a promise is queued by another thread. |

**Cost.** A web handler that calls a local object which mints under `access()`, or sets an alarm, now gets `Invalid`. It must make that call in `peer.spawn`.

**What is left.** A task that calls through a ticket, or to another node, does step for step what an ordinary client does. That stays a known issue.

**Tests.** `a_task_of_a_shared_call` has a direct call and one on a promise.

## A warning that stays

A plain `Ref` in saved state comes back broken, and we considered refusing it. A type's parts are behind function pointers, so that it can hold itself, and the compiler cannot walk those.
A refused start would be easy, but subscribers and the stock bot hold live references on purpose, and earlier releases have stored such fields. Using one after a restart gives an error, and never a wrong answer.
