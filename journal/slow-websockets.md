# Slow and deaf WebSocket peers

## The problem

Two reports, both reproduced against `ocapn_desk` on loopback, one run each:

| | Before | After |
|---|---|---|
| 3 s of pings from a peer that never reads | 13.5 MB to 932 MB | 13.3 MB to 13.5 MB |
| 4 MB from Endo at 100 kB/s | cut off as silent | arrives in 41 s |
| 4 MB to Endo at 100 kB/s, through a relay that buffers it all | cut off after 33 s | arrives in 41 s |

The third row was not reported. It has the same cause as the second: the silence limit counted whole messages, and the ping that
would have brought one waited behind the transfer.

## Options

For the pongs, which tungstenite buffers as it reads:

- **Its `max_write_buffer_size`.** That must exceed the largest message, so 256 connections could hold 4 GiB outside every budget.
- **Ending the session at 1,024 unsent pongs.** A grano peer pauses its reading for up to 2 s when an inbox is full, and can send
  that many pings meanwhile now that they come with the data.
- **Not reading at 1,024, chosen.** A peer that reads late loses nothing, and one that never reads meets the silence limit.

For output:

- **Counting written bytes as a sign of life.** A kernel or a reverse proxy takes megabytes at once, and then shows nothing.
- **A ping after each 64 KiB, chosen.** Its pong comes from the far end, whatever buffers lie between. Pings now carry a number,
  because [releases](ocapn-release-timing.md) wait for the pong of one particular ping.

Only the chosen ones were built. With fragments, the public suite still passes 24 of 24 in both dialects, and the Endo hand-offs pass.
