# 7.20: a gap on an OCapN promise when its forwarder dies

**Found by** a model testing the clients and connectors.

**How it showed.** A client sent one-way messages on a promise. The peer that owed it forwarded them to a busy object on a grano node, handed that object over, and died. The forwarded messages vanished, and the client's later ones ran.

**Cause.** The forwarded messages were the forwarder's, and ended with its session. The gift did not.

**Fix.** A gift, or a result that comes home, is a promise until its giver's messages to that object have started. It breaks if they never will. A goodbye drops none of them.
The first version missed a giver who had been cut off just before the gift was looked at, when her messages had already left the queue.
It also made a caller wait for that promise, so a method that was given its own object back would have waited for itself.

**Cost.** A withdrawal waits for the gifter's queue at the object. A receiver gives up if that takes longer than a certificate lives.

**Tests.** `a_gift_is_withheld_if_its_gifter_s_earlier_messages_are_lost` and `a_result_that_comes_home_breaks_if_what_the_peer_forwarded_is_lost`. Both fail without the fix. The finder's script is lost.
