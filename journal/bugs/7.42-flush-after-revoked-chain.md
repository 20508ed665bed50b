# 7.42: a flush through two facets succeeded, though nothing had started

**Found by** a model testing the core under load.

**How it showed.** Of two facets in a row, the second one's share was revoked while its forwards waited at a busy document. None of ten one-way messages started, yet the sender's `flush` succeeded and her reference worked.

**Cause.** The second facet reported the loss, but a revoked share withholds every answer as `Failed`. The first facet took that for the error of a method that had run.

**Fix.** That of [7.40](7.40-forward-on-failed-promise.md): every error is a loss, a withheld answer's too. The finder suggested letting a loss through the revoked share. That is needless, and would have left the guess in place.

**Cost.** As for 7.40.

**Test.** `a_forward_is_lost_if_the_next_facet_is_revoked_after_passing_it_on`.
