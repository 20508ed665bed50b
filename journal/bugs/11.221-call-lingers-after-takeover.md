# 11.221: `grano call` lingers after a keeper has answered

**Found by** a test that timed the whole command after a kill. The keeper served after 2.4 s, and the command exited after 4.9 s. That test now times the answer.

Each later call does the same while the home is down: in a debug build it answers after 0.6 s, and exits 1.5 to 2.4 s later. The release build before the quicker takeover does too.

**Cause,** by reading. The open asks the home first, and that question stays on its link when a keeper answers. The command's node then stops in good order, and `Link::leave` waits for any link with an unacknowledged message.

**It is open.** A link cannot tell an abandoned open from a call that should be delivered. The open should withdraw its other questions.
