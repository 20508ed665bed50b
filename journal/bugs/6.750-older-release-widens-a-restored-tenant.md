# 6.750: an older release widened the tickets of a restored tenant

**Fixed before any release.** 0.5.0 refused a folder and a node's backup of format 7, but took a tenant's backup. It dropped the fields that it did not know. So after `grano tenant restore` and `ticket reopen`, a viewer's ticket could append, and so could her login, which a restore should end. A tester found it with both programs, by trying each way of going back.

A tenant's backup had a number of its own in its header, which stayed at 6 when the records' format went to 7. The header now takes the ledger's number, so that there is no second one to forget. Backups of formats 5 and 6 still restore.

The test is `a_tenants_backup_has_the_format_of_its_folder_and_a_later_one_is_refused`.
