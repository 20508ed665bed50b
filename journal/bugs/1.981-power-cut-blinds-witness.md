# 1.981: a power cut blinded the witness

**Found by** a model testing the ledger on bad disks.

**How it showed.** A node with no keepers revoked a ticket, and lost power within 30 s. Its data volume was put back to a snapshot before the next start. The ticket worked again.

**Cause.** The witness's count of writes was never synced, and the copy in memory ends with the boot.

**Fix.** With no keepers, the witness is synced before a write is acknowledged.

**Cost.** A third sync for each batch of writes, on nodes with no keepers. It [runs beside the second](../gates-and-tickets.md#the-fixes-costs). Syncing only for writes that end an access would be cheaper, but the store does not know which those are.

**Test.** `with_no_keepers_a_write_counts_only_once_its_witness_is_synced`.
