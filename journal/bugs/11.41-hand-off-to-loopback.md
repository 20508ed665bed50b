# 11.41: an OCapN client is sent to another machine's loopback

**Found by** a model testing the clients and connectors.

**How it showed.** Two copies of the manual's Endo client ran on two machines. One took the other's object out of a desk, and was told to dial `ws://127.0.0.1`.

**Cause.** `can_introduce` asks only whether the object's host has an address, and not whether the recipient can reach it.

**Fix.** An object at a loopback address is relayed, unless both its host and the recipient are known to be on this machine. That is so for a peer that grano has dialled on loopback, and for all callers of an endpoint that advertises loopback.
A caller's own address was not used, since behind a proxy every caller seems local. The cost: two local clients of a public endpoint are relayed too.

**Test.** `a_peer_on_another_machine_is_not_sent_to_loopback`.
