# 4.1221: a hand-back under load can still take 40 s

**Found by** CI, where `short_audit` failed in one run of three.

**How it showed.** One hand-back took 42 s, and 15 references had one-way messages refused with "the peer is moving to another node". Nothing was lost. Other tests shared the machine.

**It is open,** and not traced. [4.1110](4.1110-own-sends-spoil-holds.md) ended one cause of failed holds, and names two that are left.
