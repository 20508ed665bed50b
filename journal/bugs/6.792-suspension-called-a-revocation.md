# 6.792: a mint under a suspended grant was told of a revocation

**Fixed before any release.** A model found it by testing [suspensions](../one-instance-at-a-time.md) beside other features. A facet's method that ran on past a deletion got `Revoked` from its mint, though its caller's ticket opened again afterwards.

Only an ancestor's gate was expected to close without a revocation. The mint now gives the reason for which its own was closed, too.

The test is `a_mint_meanwhile_is_not_told_of_a_revocation`.
