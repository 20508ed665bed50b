# The workspace's page

## The problem

The packages had tests, but nothing that a person could open. Nobody had tried whether a page can share, list holders, revoke and outlast its host with the example's own methods.

## Choices

| Question | Chosen | Otherwise |
|---|---|---|
| Where is the page's ticket? | After the `#` of its link, which no server sees. An invitation is then a link too. | A field to paste it into is one more step for each visit. |
| How does the bot get the document? | By an invitation, as a person does. It then has a grant of its own, which can be listed and revoked, and opened again after a takeover. | A live reference counts as its giver's grant, and ends with the first break. |
| How does the page know its role? | From `$describe`. | Trying `append` would write. |
| How does it write through a break? | One line at a time, each with a key that it repeats. | With several in flight, a repeat could land after a later line. |
| When does it say that it is reconnecting? | When a call that it makes every 2 s has waited for 2 s. | The first version waited for the break. Its test passed, but a screenshot after the kill said "Live", as the page would for a whole lease. |

The page needed no change to the packages or to the example's Rust.

## The test

`clients/js/test/page.test.ts` runs the newcomer's own command, and uses only the keyboard. It waits for states and never for times. A status can come and go while a busy test is not looking, so the page records them.
It took 29 s on a machine with a load of about 100, and runs beside the other tests of the packages.

## What is left

Writing pauses for a lease after a kill, though a keeper serves sooner. A client takes a refused WebSocket for silence, since a browser does not say who refused it.
