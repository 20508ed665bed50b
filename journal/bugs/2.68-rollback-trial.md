# 2.68: the trial before a rollback passes a backup that is then refused

**Found by** a model testing the operator's tools.

**How it showed.** `tenant restore` said that the backup was sound, and to remove the tenant first. After the removal it refused the backup, whose type the program no longer migrated.

**Cause.** `PeerRestore::begin` returns when it finds the tenant present, before it checks types and room.

**Fix.** The check of types has a half that records nothing, and that comes first. If the tenant lives here, the restore goes on with a scratch copy, and says "remove it first" only after every other check.
Only changing the order would not do: the full check widens the ledger's types, and making room deletes the tenant's records. A try on another node now says to try at the home.

**Test.** `the_try_before_a_rollback_refuses_what_the_restore_would`, in `durable/rollbacks.rs`.
