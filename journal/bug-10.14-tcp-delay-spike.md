# 10.14: round trips of over 2 s break a link over TCP (open)

**Found by** a model testing the clients.

**How it shows.** With UDP blocked, a download on a 2 Mbit/s path broke when its round trip rose to between 2.0 and 2.4 s for 12 s, five times in five. 1.8 s held, and so did UDP.

**Likely cause, not traced.** Since 10.3 a dialler ends a connection that has gone unacknowledged for a quarter of the lease, which is 2.5 s. No new one connects within `CONNECT_DEADLINE`, which is 2 s.

**No fix has been tried.** A longer timeout would bring 10.3 back. A dialler could instead keep the old connection until a new one works, or give later dials longer.

**Test.** The expected failure `tcp_delay_spike.py`.
