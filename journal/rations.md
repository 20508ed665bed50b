# Turns and rations on a full node

## The problem

An open loop of 100 peers called 20 tenants on a host with one core. At 1.2 times what fits, the share p99 was 5.9 s, and at 5 times 12.9 s. Beside one greedy peer, 63% of the bystanders' calls were refused.
A tenant had one queue, which took everything until its 65th message was 1.75 s old. Five further rules patched that for bursts, one-way messages and senders' own queues.

## The mailbox

| Option | Why not, or the outcome |
|---|---|
| A queue for each sender | A recipient could pass his giver's write. Hand-offs, drains and parking all rest on each object's order. |
| A queue for each object, taking turns ([832e36d](object-queues.md)) | Whoever has most objects gets most turns, and a busy object gets one in a round of thousands. Every message pays for it. |
| **One ring while the tenant keeps up. After 5 ms, object queues that stand in the line of their first message's sender** | Chosen. Order is as before, and the plain path has no table. |

In a sender's line the oldest goes first, so a busy object keeps its place, and after 16 another object has a turn.
A hand-off's head start is bounded by count, at 16 for each sender. A bound of 100 ms would leave it behind a backlog of seconds.
With equal visits, the most popular of 20 tenants gets 5% of a node beside a peer who floods them all, and its bystanders need 8%. So a tenant has a visit for each waiting sender, up to eight.
That shrinks the share of a tenant that only runs tasks, as the benchmark's generator does.

Sorting took about 5% of a busy node's samples in `rush-hour`. A one-way message took 11,914 instructions just after this change and 12,370 a little before, with other changes in between.

## The rule

We meant to shrink the windows to 50 ms of work. But once senders take turns, a long queue harms only its owner, and a share gets its head start only at the host. So the windows stay as the bound on memory, and a *ration* bounds what the sender accepts.

A burst and an overload both have a long wait, so no limit on the wait tells them apart. Only an overload goes on growing. A ration therefore refuses nothing until the backlog has set new peaks for `queue_delay`.
These figures are on virtual time, with the rig's shape, from one seed (`4578f24a`). *Timely* is the calls answered within 1 s, as a part of what fits.

| `queue_delay` | 0 (`a441fee6`) | 0.3 s | **0.5 s** | 1.75 s |
|---|---|---|---|---|
| Share p99, the worst of 1.2, 2 and 5 times | 5 ms | 5 ms | 5 ms | 5 ms |
| Timely at 5 times, seconds 4 to 7 | 96% | 85% | 79% | 2% |
| The same, seconds 41 to 44 | 99% | 99% | 99% | 93% |
| Accepted calls' p99 then | 298 ms | 301 ms | 302 ms | 330 ms |
| Refused, for 100,000 calls in 0.1 s and half load after | 36,916 | 0 | 0 | 0 |
| The same in 0.4 s | 62,440 | 25,893 | 0 | 0 |
| Refused, at twice what fits for 1.5 s | 26,557 | 21,528 | 17,722 | 0 |
| Refused after an outage of 4 s | 123 | 0 | 0 | 0 |

Shares do not care, so only the greedy pay for patience. We took 0.5 s, since a slow machine needs that long to make a burst, and a refusal costs a program more than a wait. It misses the goal of 85% in the first seconds, which 0.3 s meets.

## Wrong guesses

- **Heavy means a long backlog.** At one flooded object, the flooder's backlog drained once she was refused, and then her bystanders' were the longest. It now means getting half of an equal share of the starts.
- **Each sender can be judged alone.** A steady sender outgrows her share while others work off a burst. So the node's whole backlog must grow too, and senders report what waits with them. The old rule for slow paths then refused 1,746 of her calls, so it now yields to a ration.
- **Three calm ticks end a ration.** At one message a tick that happened by chance, to 11 of 400 senders a second, and each then had a new half second. The p99 was 1.2 s. It now takes ten, and the ration doubles in each.
- **Growth means more load.** The short audit on a busy machine had 22 needless refusals within three seconds, and its processes were short of cores. Half a second of that looked like an overload, where the old rule had waited for 1.75 s.
  A slowed node's backlog grows no faster than the node used to work. So one that grows at under four fifths of its best recent pace gets 5 s. A load of up to 1.8 times what fits is therefore refused later. The table above was made before this.

## Costs, and what is left

- A surge of a second or two is refused where it used to wait. Side by side on four crowded cores, `rush-hour-small` had 354,000 errors and 1.91 million deliveries, against 121,000 and 2.12 million. Bob's p99 wait for his reply fell from 5.6 to 1.1 s.
- What a sender gets in during her first half second can wait very long: about 20 s at 28 times her share.
- A sender who asks for just her share is not refused, and waits up to a second.
- A share of a flooded object waits behind that object's backlog.
- The host sheds nothing for its age, so only quotas stop a crowd of new peers with one call each.

This closed 9.10, whose accepted calls now take 2.6 s where they took over 8, and 9.20: messages that wait for a ledger aim at 16 s of work, which lets a burst in and still keeps promise 4.

The audit's last step needs a host that sheds calls and is then killed. With rations it once found none, so that host now has inboxes of about 100 calls.
