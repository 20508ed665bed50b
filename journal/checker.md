# Checking 20 million deliveries without paying for it

## The problem

The generator and the checker count towards Brindlewood's 4 cores and 3 GiB, and towards share time. Their records must
survive SIGKILL. On a thousand machines each may leave only 50 KiB. A log of every operation, judged afterwards, meets
none of that: `--history` wrote 1.0 GB for a storm with under 2 million deliveries, and Brindlewood has 20 million.

## What was chosen

Only this design was built. The others below were rejected on paper.

- **Order is judged by a chain, not by a counter in each object.** A counter for each handle needs a map in every shared
  object, and an allocation for each share. Instead a node numbers its messages to each other node, and a message names
  its predecessor on the same reference. The host keeps two bytes a number: unseen, overtaken, or the time of delivery.
  That one table catches repeats and swaps at once, and later answers "was this delivered after its sender saw the break?"
  Its blind spot: 3 before 1 goes unseen if 2 is never delivered at all.
- **Claims wait until the drain is over.** Whether a free was early or late depends on what every holder saw. Sending that
  as it happens would add about 45,000 messages a second, and on many machines nearly each would be its own packet. Holders
  log 12 bytes to a shared ring that spills to a file. Afterwards the supervisor, or the machines themselves, carry the
  claims to the hosts. One audit serves both modes.
- **Lost operations are found by subtraction.** A share that never arrives is seen by nobody. The start and the end of each
  bystander operation are counted by scheduled second, wherever they happen. The difference is infinite latency and errors.
- **One Poisson process for each node and kind**, with the peer drawn by weight, on the node's own workers.

In a 10 s profile of one Brindlewood node, the largest of the harness's symbols were the object's method (1.7%, its cache
miss included), picking a slot (0.8%), the generator's loop (0.5%) and judging deliveries (0.5%).

## What it found

A broken session's exports linger for 32.5 s. If the link then broke too, they took the link's later deadline. Storm showed a
reclaim of 57.9 s; with worse timing it would have passed 60 s. The simulator's random seeds had not reached it. It is fixed, and
is now one of the scripted races.

## Wrong guesses

- On many machines a killed node's claims can be lost, so that an object's count of holders reaches zero by accident: the
  lost share cancels the lost holder. The first answer restarted every object's 60 s at every fault, which let a late free
  pass. Now a recipient also claims the share, by giver, and only an object whose shares do not match gets that slack.
- Likewise a peer that stayed slow turned off all counting of leaks. Now each wait for such a peer is claimed, and only
  an object with a wait still open is excused.
- The checker first assumed that a share between two peers of one node makes no certificate. It makes one if the host
  is elsewhere. Storm reported 302 late frees, the slowest at 72 s: a 30 s hold for the certificate, then the gifter's
  node failed, then 32.5 s of lingering. The history showed the same-node share behind each of the four that were traced. The clock
  for reclaiming starts at a certificate's expiry, so the checker was wrong, and was corrected.
- A broken reference was charged to the latest fault on either end. A 3 s pause was then blamed for 47,418 references, and for
  none once faults that can break a reference came first.
- Holding a node still for `restore`'s copy seemed harmless for a 7 MB ledger. The journal is a 64 MiB sparse file, and
  copying its hole put that second's p99 excess at 109 ms in storm and 369 ms in stale-restore. The copy now skips holes.

[Lifetimes under load](lifetimes-under-load.md) has two more.

All figures are from single runs on a shared 32-core machine.
