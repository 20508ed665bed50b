# A lease on a slow path

## The problem

A stamp counted only once every earlier batch had arrived, and it was as old as its batch. So a link ended while it carried packets: when its path slowed to 20 kB/s with megabytes sealed, or when one batch took longer than a lease.

## The options

| Option | Why not |
|---|---|
| Count the stamps of early batches | Heartbeats could pass for ever while one batch never does, and nothing would end the link. A later stamp could also pass a Break and date a certificate. |
| The same, but only after progress, and seal heartbeats past the window | A heartbeat cannot be sealed ahead of full batches, and it does nothing for one slow batch. |
| **A stamp and an echo in the datagrams, echoed only after progress** | Chosen. |

Progress is a high-water mark that the link keeps. A connection's own count would let a batch that starts afresh on each new connection renew the lease for ever.

## Left

TCP has no pulses, so a batch must still arrive within a lease there.
