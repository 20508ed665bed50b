# 6.50 A rollback or a move revived revoked tickets

**Found by** a model testing the operator's tools.

**How it showed.** Dave's ticket was minted under Carol's grant, on one node. She was backed up, revoked the grant, and was rolled back. With nothing reopened, his ticket wrote again.
While it was in use, her revoked ticket worked too. Moving a tenant whose grant was left closed beside its child did the same.

**Cause.** An open compared each ancestor's stamp with the generation of the tenant that was opening. Carol's closed grant had Dave's number. The gate that this made was then found by her own ticket.
Listings made the same comparison.

**Fix.** [Only a grant's host judges it](../who-judges-a-grant.md). No stamp was written wrongly, so the upgrade closes those tickets again. Nothing can tell what their holders wrote meanwhile.

**Tests.** In `durable/restores.rs`, `a_rollback_closes_a_neighbours_reshares_until_their_parents_are_reopened` and `a_move_beside_a_restored_parent_neither_opens_nor_closes_a_reshare`.
`released/restored.rs` opens a folder and three backups in which 0.4.0 had revived such a ticket.
