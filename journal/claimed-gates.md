# Claimed gates restrict, and never entitle

## The problem

A gate's name lets any node add it to a reference. That is how a share spreads across nodes, and it was taken to be harmless, since a gate only adds a condition.
But gates had come to say who a caller is: for `revoke_under`, `user()`, `grant()`, `path`, the quota's root and a call key's owner. Every node that Alice calls learns her gate's name. Bugs 6.920 to 6.923 are four ways of using it.

0.6.0 had a mark for such a gate, and two readers heeded it. Eight places took a set apart and built it again without the mark.

## The design

- Each row of a set is `Proven` or `Claimed`. `Gates::proven` gives a type of its own, and whatever entitles takes that.
- In a union, a proof wins. Before, the result depended on which set was the larger.
- A set is taken apart only by `outline` or `part`, which keep the proofs. `outline` has more than the innermost gates: if Mallory adds Bob's gate to her own, which is its parent, hers is the only proven one.
- `SavedAccess` is the one saved form, and `SavedAccess::rebuild` the one way back. It lists the proven parents, so a form that does not say gives none.
- A held gate is proven if the giver's node is its maker. So a maker must not name a gate that it has only as a claim, or Mallory could wash it through a folder there. It names the stand-in, whose id has a bit that says so.
- A maker could still answer for a gate of its own with Alice's voucher, which it has had since her call. So a voucher has the tenant's signature of its node's key.

## Options

| Option | Verdict |
|---|---|
| Require one unclaimed grant in `revoke_under` | It misses held gates. It also passes a holder of Alice's narrowed reference who adds a viewer's gate. So the proven grants must have all her roles, and the target must be under all her grants. |
| Claim every saved guard | Honest listeners lose `user()`. Only rows from before format 8 are read so. |
| A stand-in for each claimed held gate | Every honest share across three nodes would be held twice, and its revocation would take two terms. |
| Check a voucher by asking its tenant | An alarm is set in a turn, which cannot wait. |
| Own a key by its proven grants alone | All the guests of a guest would share keys, and a partner's move would change the owner, so a repeat would run twice. |
| Give every repeat the answer that is filed under the other spelling | A stranger who guesses a key and its arguments would read Alice's answer. So a claimed repeat fails. A proven one gets the answer, as it did before. |
| Leave claimed grants out of `path` | Built first. An honest chain that leaves a node and comes back then lost its first grants, though `path` promises all. They are marked instead. |

A first try left `revocable_part` as it was, which made a claimed gate proven in any forward to another node. An existing test counted one gate too many, and so showed it.

## The searches

`simulate --visitors` has holders keep a visitor's gates and put them on whatever they have, among the other deeds of the search for growing authority. 20,000 seeds pass, and each of the five rules about claims is caught within 600 when it is taken out.
At first the holders also kept the references that the visitor had called. Those lead to their own objects, which an owner rightly gets back whole, so the search saw roles come off. They now keep only the gates.

The simulator has no ledger. So `access/impostors.rs` plays the same game with real tenants, logins, saved guards and a restart, and judges `revoke_under`, `user()`, `path`, call keys, the quota and the tree. Its first seed found that `path` took every ancestor of another node's proven grant for proven. Now only a proven gate leaves its grant unmarked.

## What remains

A key keeps its usual owner if the claims came with a proven share of the node that made them, since nobody else has that share. So two holders of the very same ticket of another node's, one of whom has been called by the other's guest, can meet in that guest's keys.
Keys that rest on a claim alone are kept apart by their [routes](routes-of-claims.md).
A stranger who guesses both a key and its exact arguments can make that call first, and Alice's then counts as its repeat, or fails as one that may have run. An honest partner's first try is the same bytes.
The ids in a held gate's lineage, and other nodes' entries in `path`, are still their makers' word. They cannot spell the owner of a call that came through the host's own grant alone.
