# Clients: closes, forks and stalled sockets

Three faults showed when the packages were used from the manual, with Node, Python and Chromium against three nodes.

## A close lost one-way messages

`oneway(kept.get()).append(x)` and then `close()` succeeded, and none of 500 messages arrived. The same through `open` worked.
A drain waits only for promises that belong to a peer, and those that the client made for a reply belonged to none. They now do.

The close also ignored what its drain had given up on, and a promise that broke meanwhile, as when a ticket does not open.

| Option | Verdict |
|---|---|
| Count a broken promise's messages in the vat | It would change what every node's stop reports. Not built. |
| Flush every reference that has had a one-way message | The client would have to hold them all, and so their objects. Not built. |
| Hold such a promise until the tick after it settles, and look at those when the drain ends | Chosen. A piped message could be counted twice, so the error no longer gives a number. |

As at a node, what was lost before the close began is not reported.

## Forked workers shared their keys

After one `connect()` in the parent, all four workers of a `multiprocessing.Pool` had the same node key, and two had their links ended.
The thread's generator is copied by a fork. Each new client now reseeds it. A client that a child inherits refuses all use, since it shares its parent's socket and question numbers.

## A short outage broke a page's references

TCP doubles its pause between tries, so after an outage of 4 s its next may come at 6.2 s. The page dialled again only after 8 s of silence.
It now dials a second socket after 3 s, and again every 1.5 s until one opens. The old one is still read, since on a slow path one large message can take that long.

| All of a node's TCP packets dropped for 3.95 s | Pages times outages | Breaks |
|---|---|---|
| Before | 42 | 6 |
| After | 126 | 0 |

We guessed that refused connections would break references too, through Chromium's delay after failed sockets, and so would a hidden tab's timers.
Neither did: the first for 3.9 s at a time, and the second imitated by letting `setTimeout` fire once a minute.

An outage in the page's direction alone still broke references, since the socket went on bringing data while its output waited for TCP's next try. The core now tells the binding when a link's datagrams have stalled.
A first try went by whether the link was overdue, and did nothing: that counts silence too.

| Only the page's packets dropped for 3.9 s | Clients times outages | Breaks |
|---|---|---|
| Before | 120 | 3 |
| After | 360 | 0 |

## A slow line broke them too

TCP passes every probe, so datagrams grew to 59 kB, and each took over 2 s at 200 kbit/s. Neither end now sends one of over 9,000 bytes on a WebSocket.
Chromium echoed 600 kB twice, with one direction slowed by a token bucket that queued for 0.5 s. Before, the link broke in all five runs at 150 to 203 kbit/s, whichever direction was slow.
With the limit it broke in none of four at 100 to 201 kbit/s upstream.

On loopback and a loaded machine, an upload of 20 MB takes about 1.0 s with the limit and 0.8 s without. A size that follows the path's rate would get that back, and was not tried.
