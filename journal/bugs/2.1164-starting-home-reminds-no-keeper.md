# 2.1164: a starting home reminds no keeper to keep its ledger

**Found by** a model testing the operator's commands.

**How it showed.** A keeper was put back to a folder from before it became one, and its home was restored. The third member had every record, but the home stayed `starting`.

**Cause.** `remind_keepers` runs only under a lease, which needs that keeper's report.

**It is open,** and no fix was tried. `keepers/starting_home_reminds_no_keeper.py` shows it.
