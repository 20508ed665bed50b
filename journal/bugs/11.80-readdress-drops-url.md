# 11.80: `readdress` drops a node's URL

**Found by** a model that moved a node behind nginx to another address. Pages could not open the tickets minted afterwards.

**Cause.** The command replaces all of `advertise`. It accepts a URL, but its help names only `HOST:PORT`.

**Fix.** It keeps the URLs, unless it is given one.

**Test.** `a_node_that_moves_keeps_its_url_unless_it_is_given_another`.
