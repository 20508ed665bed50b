# 1.32 Two clean stops beside a dead keeper need a force

**Found by** a model testing the operator's tools.

**How it showed.** With one keeper dead, the home was restarted with SIGTERM, and again before it was ready. It then waited for the dead keeper, and `/readyz` said that the other one served.

**Cause,** by reading. The first start uses up the farewell that lets one keeper vouch for the home. A member that stops while it is starting or behind leaves no new one.

**Open.** No fix has been tried. It touches the rule that keeps an old disk from voting, so it needs the simulator's storms.

**Test.** The expected failure `restart_twice_beside_dead_keeper.py`.
