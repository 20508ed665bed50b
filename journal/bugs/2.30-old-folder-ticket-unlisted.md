# 2.30: a folder's listing still missed tickets with another spelling

**Found by** a model testing the operator's tools, after the fix of 2.10.

**How it showed.** A ticket that an earlier release had minted for `files/reports/` worked, and the listing of `files/reports` was empty.

**Cause.** That fix only refused such spellings in `ticket mint`. Old tickets and the library's kept theirs, and grants are indexed by spelling.

**Fix.** A folder's listing reads all of the tenant's grants, and compares the usual spelling.

**Cost.** It takes as long as the tenant's whole listing.

**Test.** `a_folders_listing_has_the_tickets_that_spell_it_otherwise`, in `grano-cli/tests/cli/targets.rs`.
