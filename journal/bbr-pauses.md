# BBR's pauses

## The problem

With [its links on several workers](bugs/10.921-tcp-links-keep-one-worker.md), a node on TCP still had a share p99 excess of about 200 ms in some seconds, also in calm ones. They came ten seconds apart.
BBR then cuts its window to four segments for 200 ms, to drain its queue and see the path's round trip. [That was known](network-conditions.md), and had been accepted, since Reno [collapses at 1% loss](datagrams.md).

## Options

| | |
|---|---|
| Reno or Cubic, and BBR once loss starves the link | [It was tried](transport-under-loss.md). A lossy link still pauses, and suffers before the switch. |
| Two connections that take turns | Their pauses fall together in time, by design. |
| Go idle before the pause, which BBR then skips | It takes a whole round trip with nothing in flight, which is a pause too. |
| **Start BBR afresh every 4 s, unless the connection fills its path** | Chosen. Setting another algorithm and then BBR again restarts its ten seconds, and keeps the window. |

The pause serves to drain a queue that the connection itself has made. One whose socket had nothing waiting at most looks makes none, so nothing is lost, to it or to other flows. One that fills its path is left alone, and still pauses.

## What it gains

`no-udp` cut down to five nodes, one of them on TCP, at 37% of the rates, on twelve cores. One `--release` build had a switch for this (81fdc6fb), and each ran once with seed 72100.

| Share p99 excess, ms | Pauses | None |
|---|---|---|
| The whole run | 172 | 11 |
| Its three worst seconds | 217; 205; 182 | 16; 16; 15 |
| Cores | 4.6 | 4.4 |

It costs three system calls for each busy connection in 4 s. The unit test covers when it restarts. That the kernel then does not pause is shown only by these runs.
