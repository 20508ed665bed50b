# 2.484: retiring a lost node can strand one that it kept for (open)

**Found by** a model that added and retired nodes at random beside faults, with seeds 54101 to 54104.

A lost node can be retired while a node that it kept for is down too. The command says that the absent one will catch up. But that one may come back as `starting` and stay so, until an operator forces its ledger. Forcing recovered it, with nothing lost.

It is not traced, and has no test.
