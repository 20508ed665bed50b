# A one-core host that cannot keep up

## The problem

When 83 of 250 machines returned from a 14 s cut, 979 bystander operations failed with `Overloaded`. The errors that we read named three
one-core hosts. Their inboxes were seconds behind, while the machines sent up to 17,000 TCP segments a second. The tunnel that
carries their packets runs at a higher priority, and left the node about 15% of the core. So every packet saved is time for methods.

## More time for jobs

A turn spent milliseconds on sockets and at most 0.5 ms on jobs. To reproduce that cheaply, one node of 120 had a one-core machine,
shared it with busy loops, and took a burst of about 11,000 messages a second for 7 s. Share p99 in ms and errors, one run each:

| Slice for jobs | Longest hold | 3 busy loops | 5 | 7 |
|---|---|---|---|---|
| 0.5 ms at most | 32 ms | 168, 0 | 3,080, 2,150 | 1,098, 260 |
| 0.5 ms at most | 128 ms | | | 1,982, 384 |
| In proportion to the socket work | 32 ms | 160, 0 | | 1,458, 0 |
| In proportion to the socket work | 128 ms | 45, 0 | 168, 0 | 1,393, 534 |
| **As long as the hold** (`60105bd`) | 32 ms | | 233, 0 | |
| As long as the hold, up to 32 ms | 128 ms | | 598, 0 | |
| Both rules | 128 ms | | 360, 0 | |

The runs are noisy, and the variants were switches that were not committed. We chose the rule that changes nothing on a machine that keeps up.

**It was not the cure.** On 250 slower machines, saturated even before the cut, the same fault gave 23,138 errors. The cheap
reproduction had five tunnel peers where the real one has 249, and packets were far cheaper there.

## Fewer packets

On 100 such machines, with three regions, 0.5% loss, 60% of the load and the same cut. Each row adds to the one before; one run each.

| Change | Errors | Share p99 excess | p99 in the first three seconds |
|---|---|---|---|
| None; the cut was not applied in time | | | 647, 860, 344 ms |
| Space out packets when TCP's round trip grows, and dial 16 spares at a time (`0f7b508`) | 6,691 | 2.7 s | 434, 582, 352 |
| Confirm losses (`578d58c`), hold up to 256 ms, and stop repeating | 9,952 | 3.5 s | 410, 467, 221 |
| No stand-in for a worker that only lacks a core (`3944210`) | 3,142 | 2.0 s | 344, 369, 101 |

Those differences may be noise, and there is no baseline for the errors. The clearer evidence is from a clean network. At twice the load,
the third row had 3,073 errors where the first had 43,971. At the full load the median node had 130 sockets before, and 104 after, on another set: it had
taken needless retransmissions for loss and opened spares. Before the last change, a one-core node had 14 worker threads.

The round trip that TCP sees is a weak signal, because the kernel acknowledges promptly while the process starves. What is missing is a way
for a swamped host to ask its partners for fuller packets before it is 0.9 s behind and has to refuse. That needs a new frame, and was not built.

## Idle links

A link now skips the ticks between its heartbeats unless something touches it. With 999 idle sessions and two keepers on a one-core machine,
the node fell from 3.3% of the core to 2.0%, and the machine from 11.0% to 9.4%. Answering each heartbeat at once would save one packet in four,
by carrying TCP's acknowledgement. But one side's echo would then be up to 5 s old, not 3.75 s, which leaves 1 s to redial after a 4 s outage.

## First meetings

Sending the first batch right behind the TLS handshake would save one round trip of three. It cannot be done in protocol 1: a batch must echo
the host's stamp, which arrives in the host's hello. Counting the TLS handshake as that echo would need a new version, and has a second cost. The sender
does not yet know which life of the host it is talking to, so it could not resend that batch on another connection without risking a second delivery.

A lost SYN cost a second. With a second dial after 150 ms, the p99 excess of first meetings under 0.5% loss fell from 1.0 s to 0.46 s, on different machines.

## A thousand nodes

A rehearsal with 1,000 processes on 27 cores failed twice: ledgers lost their leases for want of CPU, one node's setup gave up, and its exit ended the
rest. Setup now retries, and reports the references that broke: 18,875 in the next rehearsal, and none on 1,000 machines.
