# 4.68: a move loses the messages of a peer who was just handed the object

**Found by** a model trying to break the fixes of stops and moves.

**How it showed.** Bob, 300 ms from Carol, was handed her document and sent 20 lines. She then moved. None started, and nobody counted them.

**Cause.** By reading, a host asks only the sessions that hold its objects. The giver says nothing of the certificates that she has issued.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/move_loses_recipients_send.rs`.
