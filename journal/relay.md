# A relay for nodes that nobody can dial

## The problem

A hand-off ends with the recipient dialling the host. A page, a script or a node behind NAT cannot be dialled, so its objects worked only for the nodes that it had dialled itself.
A page also needed one WebSocket, and over HTTPS one `wss://` address, for every node that it used. Chromium allows 255.

Proxying messages would have broken order, revocation and secrecy, which all rest on one link from sender to host. So the relay forwards datagrams, and nothing above the transport knows of it.

## Choices

Only the chosen option of each pair was built. The others lost on paper.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is a guest? | Wherever its own link to the relay has proved it to be. | A single-use token that binds a socket, which was the plan. It would have needed its own heartbeats, its own proof of a new port, and its own way to follow a new WebSocket. The link has all three. |
| How does the transport name a relayed end? | An address and a label of 16 bytes. Ends keep no table, and reply to the label that they heard. | Made-up IP addresses, below the transport. That touches less code, but any stranger's envelope would add a row, and the handshake queue would no longer take turns by real host. |
| Does the relay remember who dialled in? | Yes: a row for each path, which is proved by a Knock and its Echo. | A return address sealed into the label, with no rows. One forged packet would then let a guest send to a bystander for ever. The Knock travels beside the first datagram, so it adds no round trip. |
| How does it prove an address for a page? | With a handshake of its own that has an empty hello. | With a link of its own. That link may exist already by a keeper's exempt address, or because the other node dialled in, so the dial policy would not have applied. A guest could also have used up the relay's links. |
| How does a revocation stop it? | Each datagram checks the gates that the attaching call came through. | An object that the guest holds, or a long poll. The first ends some time after `revoke` has returned, and the second holds up a stop. |
| Where are the quotas? | In the ticket's name. | In the configuration file. Tickets could not differ, and each keeper would need the same file. |

A guest stays for 10 s after its link has ended. A stopping node ends all its links at once, so the one to its relay may end before the others have said goodbye.

## What it costs the direct path

Instructions under callgrind, by `grano-instructions`, in three runs each.

| | Before | After | In the transport's own functions |
|---|---|---|---|
| A call | 12,248 to 12,348 | 12,272 to 12,344 | 2 more |
| A share | 71,484 to 71,837 | 71,670 to 71,786 | 8 more |

No direct datagram has changed. A relayed one has 17 bytes more.

## With real clients

Python, Chromium, Node and a `grano` node each ran behind a NAT of its own with random ports, and handed each other's objects on through two relays. The page opened WebSockets to the relays only.
These are single runs of unoptimised builds on a loaded machine, so they only steer.

| | |
|---|---|
| Six hand-offs at once, just after a kill of the relay that carried them | 0.6 to 1.5 s each, and none failed |
| 1 MB to a guest with `bytes_per_second=200000` | 4.9 s, and the relay dropped about 2,200 datagrams |
| `close` while a relay is dead | 6.8 s, since it waits for that link's lease, as for any dead node's |

The quota was a policer, and on a round trip of under a millisecond the sender loses far more to it than the usual fifth. It has since been given [a queue](bugs/relay-quota-underused.md).

## Losing a relay

A stalled connection used to be dialled again only once its link was overdue, since a new one on the same path does no better. A relayed one is now dialled at the stall.
These are the longest calls while the relay in use was cut off, in six losses each, on a loaded machine. No reference broke either way.

| A relayed link is dialled again | Longest call |
|---|---|
| When it is overdue | 4.2 to 5.3 s |
| When it has stalled | 0.6 to 1.3 s |

## What went wrong

- A node with a relay could not be administered. Its admin file lists its hints, and the command did not parse `via:`. Only the test with real processes showed that.
- The first test of revocation saw a call succeed afterwards. The caller had an address of its own, so the guest had dialled it back directly, as it should. Both are now behind NAT.
- The first test of expiry passed with the check taken out, because the idle link ended anyway. It now dials as soon as the guest has heard of the expiry.
- A relay can meet its guest through another relay. The guest then attaches over that link, and the relay never learns where it is. So a guest treats such a connection as worn out, and dials directly.

## Under faults

A model that had not written the relay ran Python, Node, Chromium and Rust, each behind its own NAT, beside one public node. They handed each other's objects on at random through two relays whose links kept moving among four workers.
Every call, delivery, revocation and free was logged, and checked against the promises.

| Faults | Calls | Result |
|---|---|---|
| One relay killed, paused or restarted; new NAT ports; an outage of 3.9 s; 5% loss | 57,624 | No break, and no violation |
| Both relays killed or paused; parties killed, paused or cut off | 89,380 | Breaks, and no violation |

Nothing was delivered after a relay's ticket had been revoked or had expired, or its tenant had been removed. These did go wrong:

- A guest whose UDP was blocked attached over TCP, and was told that it could be reached. Attaching now waits for a proved address.
  The transport looks that up only when asked, since a table of all direct links would cost every node something, and the tick would have added up to 100 ms to each client's start.
- A `grano` node had to advertise an address of its own, so its tickets led to `127.0.0.1` first. When it was not attached, callers heard only that this address had refused.
- A `grano` node that no relay had attached said that it was ready. It now fails `/readyz`, even if it also advertises an address, since whoever needs the relay cannot reach it.
- Small quotas were [underused](bugs/relay-quota-underused.md) on a path of under a millisecond. On a loaded machine 4 MB took 24 s at 200,000 bytes a second, 500 kB took 37 s at 20,000, and 100 kB took 91 s at 5,000.

## Not built

Hole punching, a relay for nodes whose UDP is blocked, and forwarding a train of datagrams in one write. A relay's own throughput has not been measured.
