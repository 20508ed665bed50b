# Ending an idle link

## The problem

A node ended a link that had been idle for ten minutes by saying Goodbye. That could cross a redemption or any other new work, which then failed as *outcome unknown* with no fault. A sweep in steps of 40 ms found it in the simulator.
Evicting an idle link at 16,384 had the same race. And links that stay ten minutes make heartbeats grow with the fleet.

## The options

No exchange of messages lets both sides forget a link while either may still write to it. Somebody must hold new work, and be able to move it.

| Option | Why not |
|---|---|
| Send the failed work again | It may have run. |
| The proposer's new work opens a second link at once | If the other side has new work on the first, one object has two lanes, and a barrier covers only one. |
| The proposer puts off new work before it is written | Redemptions, roots and held gates would each need a way to wait. A held gate must be returned at once. |
| The side that agrees keeps the link for a while, in case | The same race comes back at the end of that while. |
| **The proposer writes new work and seals none. If the link ends, that begins a new one** | Chosen. It is one mechanism for every kind of work. |

One rule settles every crossing: a proposal is void if the other side has sealed a frame that it had not seen. Both sides can tell that alone.

The carried-over batches keep their numbers, since questions and lanes name them. A field in the hello could have said where they start, but an offer is made before the responder knows whether its link will be carried over. So the first batch says it, with Start.

The Goodbye can be lost in an outage, and the other side has then forgotten the link. So a refused hello and a fresh one carry the work over too.

Both sides become idle at about the same time, and proposals that cross void each other. The node with the higher key waits half a second longer.

## How soon

An idle link costs 0.8 datagrams a second. Ending it takes four, and meeting again nine, with about the processor time of four more. So the two are even after about 20 s, and ending it then costs at most twice the best choice in hindsight.
A [first flight](first-flights.md) makes the next share no slower. The next `open` of a ticket pays a round trip.

In `832e36d`, `first-meetings` ran for 150 s on 100 nodes, with 1% loss, 200 messages and 20 first shares a second. Each row is one run, with the same seed. Neither had an error.

| An idle link stays | Packets a second | Of those, heartbeats and releases | Handshakes | Meetings; slow ones |
|---|---|---|---|---|
| 600 s | 3,792 | 1,258 | 50 | 1,694; 0 |
| 20 s | 3,433 | 833 | 78 | 2,648; 2 |

The gap widens with time, since only the first row's links go on growing. A network that takes time to open a path, as some tunnels do, may pay that more often.

The end first took seven datagrams, since each Goodbye was sent twice and answered. An agreement now has an empty reason, and gets no answer.

A link that has needed TCP takes 250 ms and three round trips to make, so it stays for 600 s as before.
