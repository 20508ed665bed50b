# One budget for the node

## The problem

Each quota was for one peer, and generous: 1 GiB of inbox and 50 million exports. Two hundred tenants could ask for far more than any machine has, and replies, promises and names were not counted at all.

## Options

Neither of the first two was built.

| | |
|---|---|
| Divide a budget by the number of tenants | Brindlewood's largest tenant has over a hundred times the objects of its smallest. An equal share either refuses it or protects nothing. |
| One shared pool | The first greedy tenant takes it all. |
| **A peer may grow while it holds less than is still free** | This is how switches share a buffer between ports. One tenant gets half, and *n* greedy ones get 1/(*n*+1) each, which leaves as much again for a newcomer. |

There are two pools, so that a tenant at its limit of rows can still receive the calls that would free them. What one remote peer has caused counts twice, which applies the same rule inside a tenant's share.
The old quotas remain as further limits. Links have accounts too, for what a stranger can make a node keep.

Rows are charged at round figures near their real size. The arguments of running async methods are charged, and an object's own state is not.

## Replies

A call's size says nothing of its reply's. So a lane with 4 MiB of replies unsent starts no further call, and a reply that finds no room at all is replaced by an error. Setting calls aside could let the recipient
of a hand-off pass the giver's write, so opening a barrier exempts the calls under it.

## What the first version missed

A second reading found four uncharged things: messages parked on a promise, barriers of references passed home, rows made by a host's word that a lane is busy, and signatures to check in one batch.
Still loose: a stranger can cause dials by piping certificates on a call to a root, up to an eighth of the free links, and a pending gift is charged about a third of its real size.
