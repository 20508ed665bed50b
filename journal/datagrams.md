# Noise or QUIC, and parity

## The problem

With three regions and 1% loss, the main job's share p99 was 166 ms above the travel time. [A spare TCP connection](transport-under-loss.md) had mended quiet links, but on a busy one both connections
were stalled at once. A first meeting cost three round trips. Any repair that waits to hear of a loss costs a round trip, and one share in 30 loses a packet, so the repair has to be on its way already.

## The two candidates

Both were built, on the same core, and both use XOR parity, a congestion controller of our own and a first call in the third packet.

- **QUIC** on quinn-proto (`0ee83db`). Small batches go in QUIC's datagrams with parity, and large or damaged ones in streams. The dialler's hello rides in the server name.
- **Noise IK** over UDP, with our own acknowledgements, loss detection and probing of the path.

Three alternating runs on a quiet 32-core AMD EPYC virtual machine, with new seeds, cut to 18 to 25 s. The last three workloads ran at the same time. Times are in ms, and each cell has all three runs.

| | Noise | QUIC |
|---|---|---|
| `federation`: excess p99 | **2.8, 3.2, 2.4** | 9.9, 4.6, 4.2 |
| Excess p99.9 | **13, 9.0, 3.6** | 29, 29, 28 |
| Call p99 | 55, 56, 55 | 57, 56, 56 |
| Cores, with the relay | **8.6, 8.7, 8.2** | 9.3, 9.2, 9.3 |
| Packets a second | 153,000 | **132,000** |
| `brindlewood`: share p99 | 1.5, 1.7, 1.5 | 1.7, 1.6, 1.6 |
| Cores | 6.4, 6.7, 6.2 | 7.0, 6.8, 6.9 |
| `write-then-share`: excess p99 | 2.2, 2.2, 2.0 | 2.6, 2.3, 2.2 |
| Cores | **1.9, 1.9, 1.8** | 2.3, 2.2, 2.1 |
| `first-meetings` with 1% loss: new links' p99 | 44.5 three times | 46.6, 45.6, 45.6 |
| `micro bulk`, MB/s | 76, 78, 78 | 73, 72, 75 |

QUIC would have stayed had it been within 10%. It was on most rows, but not on the one that matters most, nor on quiet links' cores. The first QUIC run met a busy hypervisor.

**The comparison is not pure.** QUIC's parity waited 2.5 ms and covered up to 8 pieces, where Noise's waits 1 ms and covers 4. That explains much of the gap in the tail, and QUIC's fewer packets. A shorter wait was tried only on
a loaded machine, where it was lost in the noise. It would add packets to a build that already cost more, since quinn takes about 5 µs for each.

Three things could not be done in quinn: a packet that needs no acknowledgement, an acknowledgement that waits 40 ms, and a cap on the back-off of probes, which a 4 s outage needs. It does not say whether a datagram arrived, either.
Against that, Noise left us the cookies, the checks of new addresses and the reassembly. A review and the simulator found faults in all three within minutes: a copied initiation could aim a connection at another address,
crossed dials could echo a stamp that the link had not sent, and pieces in falling order cost 16 MB of copying each. QUIC would have had none of the first and last.

Streams alone, with no parity, gave QUIC a p99 of 52 ms on six nodes of a shared machine. So ending the stall is worth about a factor of three, and parity the rest.

## Choices within it

| Choice | Why |
|---|---|
| Parity for all messages, not repeats of hand-offs | A share also waits for names, and for the write under its barrier. Parity covers those without knowing of them, and gave calls a p99 of the longest round trip plus 5 ms. On a quiet link it is a repeat anyway. |
| Datagrams have numbers of their own | The design hoped that Noise would avoid a second set. But a sealed batch cannot change, may span many datagrams, and needs an acknowledgement itself, so its own could not drive loss detection. The second set costs about 12 bytes. |
| Acknowledgements wait 40 ms, not 5 | With parity, few losses need them. At 5 ms nearly every packet on a quiet link would draw another. The sender asks for 1 ms when it needs it. |
| IK, with an offer | The host must know who dials to name the link in its reply, but that dial may be a replay. Making the link at once would let a replay plant a dead one. So the nonce is only reserved. |
| AES-GCM-SIV | A resumed copy of a virtual machine repeats nonces. Shaking hands again after a pause needs a clock that noticed it. The cipher takes about 3% of a node's CPU on `federation`. |

## The fallback, and two wrong guesses

TCP was to be tried only when a link was overdue, after 3.5 s. The outside check then blocked UDP just before a harmless 4 s pause, which made 7.5 s and a takeover. It is now tried after half a second with no answer.

With the switching between Reno and BBR gone, the fallback kept Reno. A busy node behind a firewall, at 1% loss, then had 9,294 errors and 2,520 broken references, where release 0.1.0 had none. It now asks for BBR,
and pays with BBR's pause every 10 s on a clean path.

## Left

Bursts of loss take the parity along with the data: with 20 ms bursts for 2% of the time the p99 was 131 ms, against the release's 195. At 10% loss it was 72 against 356. A NAT's new port costs two round trips.
Those are single runs of nine nodes on a loaded machine. A path so slow that one batch takes 3.5 s is dialled again, and the batch starts afresh.
