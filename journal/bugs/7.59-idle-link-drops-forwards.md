# 7.59: an idle link's end dropped one-way forwards

**Found by** a model trying to break the fix of 7.55, which caused it. It was never released.

**How it showed.** Alice sent 100 slow one-way messages through a facet, and dropped her last reference to its node. Only 21 arrived.

**Cause.** Her session had gone, so the link counted as idle, and its end withdrew her [mandate](../mandates.md). Her `shutdown()` ended such a link at once too.

**Fix.** A link with a mandate is not idle. A node that stops asks for Drained on each link that has carried a one-way message.

**Cost.** A stop can wait a lease for a silent node that it has sent such a message to, though it holds nothing there.

**Test.** `one_way_forwards_start_though_their_sender_has_let_go_and_perhaps_stops`.
