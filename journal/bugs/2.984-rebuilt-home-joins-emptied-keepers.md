# 2.984: a rebuilt home began a new history with its former keepers

**Found by** a model testing the ledger on bad disks.

**How it showed.** Both keepers had been replaced after their disks died, and were back in the fleet, empty. Their former home was rebuilt from its safe copy and a backup. It went on from the backup, and the real keepers gave way. With no backup it founded an empty ledger, and no ticket opened.

**Cause.** As in [1.980](1.980-old-home-joins-former-keepers.md). An empty node forgot at its restart that it had been told of later members.

**Fix** and **cost.** Those of 1.980.

**Left.** [2.987](2.987-empty-home-founds-again.md).

**Tests.** `a_restored_home_does_not_go_on_with_empty_keepers_that_never_heard_of_their_successors` and `an_empty_home_founds_no_ledger_with_empty_keepers_that_were_replaced`.
