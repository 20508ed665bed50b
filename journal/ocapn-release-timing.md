# Releasing only after a ping

## The problem

The public suite passed, and hand-offs with Endo gave right answers, but objects were not freed. With Endo as receiver,
96 of 100 documents were still alive at a grano exporter after a second of forced collections, and the script's 60 s
limit ran out. With three objects instead of 100, nothing leaked.

## Wrong guesses

First that Endo's finalizers were not running; then that the driving script held the answers. It did hold some, but
collecting there still left 84 documents. A heap snapshot showed used resolvers in Endo's export table, each holding its
result. That suggested lost releases, but a trace showed that all had been sent.

## The cause

The trace also showed gaps in Endo's export numbers. Endo delivers a message one microtask after reading it. If the
release of the target came in the same read, the export is gone by then, and looking the target up exports it afresh with
no count. Nobody can release that. Our releases followed their replies by at most 20 ms, and a busy Endo read both at once.

## Options

1. A longer delay. Not built: any delay fails once Endo is that far behind.
2. Send a WebSocket ping, and release when the pong arrives. Whatever is sent after the pong is in a later read than
   anything sent before the ping. Chosen; the same ping is the sign of life.

With it, the same run frees all 100 in 79 ms. Releases come one round trip later. The testing netlayer has no ping, so
it keeps the plain delay.

## A second leak, not ours to fix

With Endo as both gifter and exporter, 72 of 100 documents stayed, and 46 with Endo in all three roles. When a withdrawal
overtakes its deposit, Endo keeps the waiter and so the gift. Giving Endo a gift table that drops the waiter freed
everything in all eight mixes, three runs out of three.
