# 11.41: an OCapN client is sent to another machine's loopback

**Found by** a model testing the clients and connectors.

**How it showed.** Two copies of the manual's Endo client ran on two machines. One took the other's object out of a desk, and was told to dial `ws://127.0.0.1`.

**Cause.** `can_introduce` asks only whether the object's host has an address, and not whether the recipient can reach it.

**It is open.** Its expected failure is `grano-known-issues/scripts/ocapn_hand_off_to_loopback.py`.
