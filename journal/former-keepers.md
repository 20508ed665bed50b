# Former keepers

## The problem

A start heard the members that its own records name, and the later ones that those report. That finds the present members unless both keepers have been replaced. Then an old home and its former keepers are a complete group with a consistent story. [1.980](bugs/1.980-old-home-joins-former-keepers.md), [2.984](bugs/2.984-rebuilt-home-joins-emptied-keepers.md) and [2.830](bugs/2.830-force-deposes-newer-keepers.md) are three ways in.

## Options

| Option | Why not alone |
|---|---|
| A replaced member saves who the members are, and a start hears those. | It misses a keeper that was down from its replacement until the home's rollback. |
| Every start asks the whole fleet. | One dead node would keep every other from starting, and a fleet of 500 would make 250,000 calls. |
| A start asks the fleet for 2 s, and goes on. | Safety would rest on silence. That was 2.830's first fix, and a pause of 3 s broke it. |
| A replaced member erases its copy. | An empty one is then the same as a new one, which is 2.984. |

## The choice

The first, and the second where it is rare: when the home has no proof of a clean stop or of its last promises, and a keeper cannot vouch. That is the case in which it already heard its spares, so the nodes that the fleet names become spares for that start. A force always asks.

One node may be silent. If only one keeper was replaced, the other is a member of the old copy and knows of the change, since it was needed to commit it. If both were, two other nodes know.

A first start asked nobody, because a new fleet starts in any order. That left [2.987](bugs/2.987-empty-home-founds-again.md), and it [now asks too](keepers-claim-their-ledger.md).

A home's configuration had to name one of the keepers that it called, so that a drill's copy leaves the real ones alone. That now goes by its own records, and not by what others report. Otherwise it would find the present keepers and refuse to speak to them.
