# One worker awake, on epoll

## The problem

Waking a thread on an idle virtual core costs as much as dozens of messages. In a profile of one call at a time, two thirds of the
samples were in the kernel's wake-up and context switch. A pool that hands work between threads pays that several times for each
packet. Yet one blocking method must not hold up a node's other objects, or its leases.

So one worker reads, runs and writes, and keeps pushing a kernel timer ahead. A standby thread sleeps on that timer, and calls a
stand-in only if it fires. With 999 idle links a node used 3.8% of a core and 18 MB (one run, core and driver only).

## epoll against io_uring

The io_uring build (`81dfb13`) used multishot receives into provided buffers, and submitted all of a turn's sends in one call. It
passed the same tests. Medians and ranges of three alternating runs on an AMD EPYC virtual machine, with `brindlewood.toml` cut to
15 s and 600,000 objects on 16 cores:

| | epoll | io_uring |
|---|---|---|
| Brindlewood, cores | 6.30 (6.29-6.36) | 8.17 (7.93-8.61) |
| Brindlewood, share p99 in ms | 3.3 (3.2-3.5) | 4.4 (3.6-5.1) |
| Brindlewood without naps, cores | 6.73 (6.49-6.82) | 8.56 (8.30-9.19) |
| One call at a time, p50 in µs | 101 (98-102) | 108 (106-110) |
| 1,024 calls in flight, million a second | 1.69 (1.65-1.76) | 1.47 (1.45-1.48) |

epoll stays. Entering the kernel is a small part of what a packet costs here, so there was little to save. The likely cause of
the loss, which was not profiled, is that the kernel completes a receive on the thread that armed it, and wakes that thread even when
it is napping or parked. The build also copies each byte once more each way. io_uring's fastest mode ties the ring to one thread, which
a stand-in could not take over, and was not tried.
