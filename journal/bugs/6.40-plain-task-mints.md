# 6.40 A ticket that a plain task asked for outlived its share

**Found by** a model that reread the manual's warnings, and ran each.

**How it showed.** A shared method did `tokio::spawn(async move { helper.mint().await })`. The helper minted under `access()`, as the manual advises, and got an access that never ends.
[6.5](6.5-ticket-outlives-share.md) had called that ticket a gift, but nothing in the program said so.

| Option | Verdict |
|---|---|
| Mark every message of a plain task as made for an unknown share | Every client inside a web server is such a task, and none could ask for a re-share any more. |
| Mark every local call from outside any peer | `main` and tests could not call their own objects' minting methods. |
| **Mark a spawned task's local calls that pass no share** | Chosen. `tokio::task::try_id` tells a task from `main`. It is asked at the send, since a message on a promise is queued by another thread. |

That left calls through a ticket or to another node, threads, and `peer.spawn` from such a task. Each does step for step what a client does. But it acts in the name of a tenant that serves shares, and a client does not.

| Option | Verdict |
|---|---|
| A tokio runtime for shared methods | It would show their tasks exactly, but no thread, and a test's paused clock would not reach it. Not built. |
| Mark the handles that a shared method clones | One in an `Arc` escapes. Not built. |
| **Once a tenant has served a share, mark all that plain tasks and threads send or spawn in her name** | Chosen. The body of `main` and the code that started the node are older than any method, and are exempt. |

A subscriber whose listener only hears from shared methods has served no share.

**Cost.** A web handler that acts as a sharing tenant, and calls a method which mints under `access()` or sets an alarm, now gets `Invalid`. It must make that call in `peer.spawn_own`, which is new. A message in memory is 16 bytes larger.

**The rest, in 0.6.0.** A task could still act as another tenant, who shares nothing. We had called that impossible to fix, since refusing her refuses every client. That was wrong: it refuses only the clients in a sharer's process, and they have `spawn_own`.

| Option | Verdict |
|---|---|
| Pass the access as a value | The mint already has one, and it is the other tenant's true access. |
| One flag for each node | The expected failure uses a second node of the process. |
| **One flag for the process** | Chosen. A method can reach every peer of its process, and no other. |

It costs a `spawn_own` in a program that is both a sharer and a client. The audit was one, and the bench's `watchers` stress another, which failed without it. The OCapN endpoint's sessions already run as their peer.
Code that starts a node, or another process, is a client of its own. So a shared method that starts one, and hands it an outright ticket, has made a gift.

**Tests.** `a_task_of_a_shared_call_has_no_access_of_its_own`, `a_clients_and_a_sharers_own_work_still_have_access`, and `sharing/plain_tasks.rs`.

## A warning that stays

A plain `Ref` in saved state comes back broken, and we considered refusing it. A type's parts are behind function pointers, so that it can hold itself, and the compiler cannot walk those.
A refused start would be easy, but subscribers and the stock bot hold live references on purpose, and earlier releases have stored such fields. Using one after a restart gives an error, and never a wrong answer.

**Seen failing.** With the mark kept for each tenant again, both tests in `sharing/plain_tasks.rs` fail: the task gets its ticket.

A second model checked the test that this changed, now `a_clients_and_a_sharers_own_work_still_have_access`. Its plain task asserted the very hole, so it now calls in `spawn_own`. The refusal without that is asserted in `plain_tasks.rs`.
