# 10.14: round trips of over 2 s broke a link over TCP

**Found by** a model testing the clients.

**How it showed.** With UDP blocked, a download on a 2 Mbit/s path broke when its round trip rose to between 2.0 and 2.4 s for 12 s, five times in five. 1.8 s held, and so did UDP.

| Cause | Fix |
|---|---|
| A dialler ended a connection that had gone unacknowledged for a quarter of the lease. No new one could connect within its 2 s. | It dials again, and keeps the old connection until another opens. |
| The socket held what had lately left in 400 ms, about 80 kB. BBR keeps its window, so the rate fell to 14 kB/s, and then lower while it probed the round trip. Echoes waited behind all that. | The socket gets what has lately left in 100 ms, and less [behind a queue](10.4-upload-breaks-its-link.md#a-deep-queue-over-tcp). |

**Wrong guess.** That the first cause was the only one. With just its fix, the script that showed the bug still did. The kernel's figures for the connection, read each second, showed the second.

**Cost.** Below about 10 Mbit/s, writes and chunks over TCP are a quarter of the size. Throughput on fast paths was not measured again.

**Tests.** `a_tcp_connection_that_is_not_heard_is_kept_while_no_other_opens` and `an_upload_over_tcp_outlives_a_path_that_slows_to_a_crawl`, in `grano/tests/links/routes.rs`.
