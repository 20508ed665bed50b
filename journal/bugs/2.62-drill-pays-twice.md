# 2.62: trying out a backup pays a real payee twice

**Found by** a model testing the operator's tools.

**How it showed.** A backup held an alarm that pays another node's tenant by a post. It rang. The manual's drill then rang it again, and the real payee took the second post too.

**Cause.** Every term starts posts and alarms, and saved references carry their own addresses. So leaving `keepers` and `fleet` out of the drill's configuration isolates nothing.

**It is open.** Its expected failure is `grano-known-issues/scripts/drill_repeats_payment.py`. A fix needs a mode in which a node dials nobody.
