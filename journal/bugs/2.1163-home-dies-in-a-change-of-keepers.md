# 2.1163: one death during a change of keepers stops a ledger

**Found by** a model testing the operator's commands.

**How it showed.** The home was killed just after `keeper replace` had reached the disk of the keeper that stays. No keeper took over, though both had every record. That hit 2 of 45 random kills in the command's first 0.2 s, and every aimed one. If the staying keeper died instead, the home could save nothing.

**Cause.** `change_keepers` makes the new keeper a voter before it has started, and its start must hear from every member. Each majority of the new members then needs the dead one or that keeper.

**It is open,** and no fix was tried. To try: let the new keeper start as a learner, and make it a voter only then. `keepers/home_dies_in_a_change_of_keepers.py` shows it.
