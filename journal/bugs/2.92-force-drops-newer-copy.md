# 2.92: a force drops the newer copy after the older was removed

**Found by** a model trying to break the fixes of retirements and restores.

**How it showed.** A restored node kept Carol's newer copy, and logged that a force serves it if she has no home. The operator removed the older one with `--for-restore`, and forced. Both were gone.

**Cause.** `force_arrival` took any removal for a claim, also one from another line of her history. The roll call, a source's word and a force each had a rule of their own.

**Fix.** One rule: a removal speaks only for its own line. `LeaderTerm::removals` gives a ledger's, its own and inherited ones alike, and `covers_copy` says whether one ends a copy. A source's word and a force both use those.
A force that serves a copy first has every other removal deleted, so that no node calls her gone.

Reading the force against the roll call showed two more gaps, each of which gave two homes. It served a copy while she was between two other homes, and it excused a silent last home of a copy that no move had brought. It now refuses both. A force or a restore also asks again if she may have moved past its questions.

**Rejected.** Refusing the force would keep the copy, with no way to serve it. Sparing it only from withdrawals would still lose it when the operator leaves `--for-restore` out.

**Cost.** To be rid of such a copy once she is removed, the operator must force it and remove it. A restored copy's lost last home must be taken out of the fleet files before a force, as the manual already said.

**Tests.** `a_force_serves_a_newer_copy_once_the_older_has_been_removed` and `a_force_serves_no_copy_while_the_tenant_is_between_two_other_homes`, in `moves/tests/forks.rs`.
