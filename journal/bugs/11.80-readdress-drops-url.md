# 11.80: `readdress` drops a node's URL

**Found by** a model that moved a node behind nginx to another address. Pages could not open the tickets minted afterwards.

**Cause.** The command replaces all of `advertise`. It accepts a URL, but its help names only `HOST:PORT`.

**It is open.**
