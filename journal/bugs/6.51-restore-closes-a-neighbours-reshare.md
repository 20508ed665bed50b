# 6.51 A rollback or a move closed good tickets for ever

**Found by** a model testing the operator's tools.

**How it showed.** After Carol was rolled back and reopened, Dave's tickets under her grants were refused as closed, even new ones. No `reopen` opened them. A move to a node that had once been restored did the same.

**Cause.** That of [6.50](6.50-restore-revives-a-neighbours-reshare.md). Her open grant did not have Dave's number, and neither tenant had a closed grant of its own to reopen.

**Fix and tests.** Those of 6.50, which each check a good ticket too. Such tickets work again after the upgrade.
