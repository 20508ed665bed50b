# A link is a hash-chained log, and is never silent

## The problem

A 4 s outage must break nothing, so a link has to outlive a TCP connection. Resuming is dangerous: a copy of a node's memory can have the same counters as the
original and different frames behind them. Two nodes also dial each other at once whenever a cluster starts. And at 1% loss, TCP alone gives a p99 near 200 ms, so the transport would have to change later.

## Options

1. Resume with a handshake that compares a running hash, and break ties between crossed dials by key.
2. Number every batch, keep it until acknowledged, and put two marks (number and hash) in each: the sender's previous batch, and the last one that it accepted.

The first was dropped on paper. A hello can be stale by the time that it is read, as happens with crossed dials, and then its hash names a batch that has already been freed and cannot be checked.

## Why the second

Every batch checks the history, so a hello needs no proof and there is no tie to break: both connections serve one link, and repeats are ignored. That same property let the network layer repeat
urgent batches on a spare connection with no change to the core. It costs 32 bytes a batch and one XXH3 pass on each side, 1.5% of CPU in the call and one-way microbenchmarks.

## Links are never silent

The design let a link with no sessions go silent, and proposed to carry the host's stamp in the certificate, under a MAC, to wake it without a round trip. Instead an empty link keeps its
heartbeat for ten minutes and is then closed. There is no third state and no MAC, and a share over an empty link costs nothing extra. The price is the heartbeats, which a node with live sessions pays anyway.
One race is left: a first message that crosses the closing of an idle link fails as broken.

## A certificate's expiry

Stamp plus lifetime would shorten every certificate by the stamp's age, up to 2.5 s, and one workload has a lifetime of 4 s. The gifter therefore adds the time since the stamp arrived, capped at one heartbeat and
discounted for drift. The host lingers one heartbeat longer to cover it.

For a session that breaks alone, the design had the notice overtake later stamps. Counting the lingering from the *confirmation* of the break needs no such priority: after confirming, the gifter signs nothing more.
