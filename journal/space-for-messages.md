# A host never grants more bytes than it will admit

## The problem

Flow control judged parts. A lane could have 8 MiB at its object, a session 128 MiB, and a link's credit counted messages of any size. None of those knew the host's memory, so enough senders who kept to all of them filled a tenant's share. The host then turned a one-way message away, which breaks its session ([9.921](bugs/9.921-polite-senders-break.md)).

## Options

These were judged by reading. Only the last was built.

| Option | Trouble |
|---|---|
| Divide the upload window among lanes | It is sent once, and each lane may always start one message. Small messages fill an inbox too: each session has 1 MiB unasked. |
| Withhold sessions' credit when the inbox is short | The same first MiB, times the number of sessions. |
| Leave a batch unacknowledged until there is room | It stops the whole link, with its leases and replies. |
| Ask for every large message | A round trip more for each, and no bound on small ones. |
| Credit in bytes for a link | One full tenant keeps it all, and stops its neighbours. |
| That, and a message that finds none asks for its own | Chosen. |

## The design

A link's *space* is what its host admits whatever its budget says by then. It comes back at once while the message's tenant has plenty of room, so a host that keeps up pays a comparison and a sum for each message. A tenant that is short keeps it. The link's other messages then ask, and pay a round trip, but are not stopped.

A message that asks is charged before it leaves. The last of a tenant's room goes only to lanes with little waiting, so an idle object is still reached. Grants are by the message's number. A sum for each lane needed both sides to agree on which messages had used it, across cancels, breaks and reordering.

All links' space is bounded: 64 KiB each, an equal part of a thirty-second of the pool when a link begins, and loans from as much again. A link earns a loan by asking while its tenant has room, and gives it back after an idle second.

## Limits

- A quota of `inbox_bytes` still refuses. Space stops coming back at half of it, so that takes many links. A quota of under 4 MiB is not shared out at all.
- If so many links use their first 64 KiB at once that messages take one and a half times their pool, the rest are refused. With the default budget that takes over 8,000.
- Replies, redemptions and a node's own senders take no space.

## Cost

Six more kinds of frame. A message that is larger than its link's space takes one more round trip: over 64 KiB as a link's very first. After that a link has 32 MiB over its host's number of links, with the default budget, until it earns a loan.
