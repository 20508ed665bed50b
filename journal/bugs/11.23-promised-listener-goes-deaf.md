# 11.23: a subscriber whose listener was a promise went deaf

**Found by** a model testing the clients and connectors.

**How it showed.** After a drain, an OCapN subscriber heard nothing more, and its session stayed up.

**Cause.** The fix of [11.1](11.1-deaf-subscriber.md) watched an object only if a message had given it one of the peer's own objects. A promise was not followed.

**Fix.** A promise among the arguments is followed until it settles. The first version kept the object alive meanwhile. Now it is only watched.

**Cost.** While such a promise is pending, an object on another node is asked for a witness.

**Test.** `a_peer_that_gave_its_listener_as_a_promise_hears_of_the_object_s_break`, which fails without the fix. The finder's script is lost.
