# 10.721: a large crowd's storm fed itself

**Found by** `bench crowd` with 100,000 clients over UDP, on 32 cores. It was never released.

After a restart, or when twice too many came, links that were already in broke, and their clients joined those who dialled. [The journal](../crowd-storms.md) has the causes, the fixes and their tests.
