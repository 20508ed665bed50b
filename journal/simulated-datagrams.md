# The transport in the simulator

## The problem

The simulator's network carried whole batches, and stood in for a transport. So the handshake, acknowledgements, parity, the window and the path's size were judged only by the transport's own tests, which have two connections and no vats.

## What was built

A third of the worlds run one real `Transport` for each machine. The rest keep the old network, which can hold back or swap one batch and so is harder on the protocol.

| The datagrams meet | How |
|---|---|
| Loss | None, or 0.1% to 10%, singly or in bursts of 3 or 16. At most three bursts come in a row. |
| Jitter and repeats | Up to 20 ms each way, and copies up to 2 s late. |
| A path's size | 1,280 to 65,535 bytes, changed at any moment with no notice. |
| A NAT | A new port, and every fourth time a new address too. |
| A bottleneck | 400 Mbit/s with a short queue. As a fault, 2 or 10 Mbit/s. |
| Mallory on the path | She replays, truncates, damages and extends datagrams, forges Resets and Cookies, floods Initiations, and gets copies there first from other addresses. |

None of those but the narrow bottleneck excuses a failure. A run also fails if one of Mallory's addresses is sent more than three times what came from it.
The runtime's choice of when to dial is not simulated, and nor is TCP: the simulator dials every 150 ms while a link is silent.

Noise's ephemeral keys come from the system, so the bytes of a replayed seed differ. Their lengths and times do not.

## What it found

| Found | How often | Fix |
|---|---|---|
| **Amplification.** A copy of an Initiation that came first became the connection's address, and a proof from anywhere counted for it. Reading found this too. | 10 in 3,000 seeds | Each address gets its own answer and keys. |
| **A healthy link ended.** After crossed dials, the stamp of an offer was echoed on the other connection, and looked made up. | 2 in 12,000 | An offer's stamp counts as sent. |
| Reordering by more than a round trip looked like heavy loss. 4.8 MB took 10.8 s with 20 ms of jitter on a 1 ms path. | 2 in 30,000 | The allowance for reordering can grow to 40 ms, and it takes 0.8 s. |
| Pieces in falling order each copied all that lay after them. | By reading | Only the part at the start takes in others. |

The first guess for the jitter was that it passed for a queue. Discounting it changed nothing, to the nanosecond. Round trips are measured on the datagrams that pass the others, so they hid how late the rest were.

## Where the worlds were wrong

The first bursts lost everything for 5 ms after each loss, which made a nominal 10% far more on a busy path. Bursts now start less often, so that the total is as stated.

Most worlds shorten the lease to 2 or 3 s and certificates to about 3 s, which suited a network with no limit on its speed. With heavy loss or jitter a few megabytes take that long, and a share behind them expired as documented.
For a while, worlds with over 1% loss or 20 ms of jitter kept the default times, and bottlenecks ended when a world healed. Neither is needed once the bursts are right, and both were undone.
