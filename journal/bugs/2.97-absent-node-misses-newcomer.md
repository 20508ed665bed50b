# 2.97: a node that was down never hears of a newcomer

**Found by** a model that added a node to a fleet of 40, of which one was down. Thirty seconds after that one's return, the newcomer's `ticket tree` failed, and a move there was refused.

**Cause.** `fleet add` tells each node once, and nobody tells an absent one later. The command says to repeat it, which never succeeds in a fleet that always has a node down.

**It is open.** Membership could be a versioned log at the seeds, which nodes pull.
