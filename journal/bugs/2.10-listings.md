# Listings missed a working ticket, broke on a far expiry, and overstated a life

**Found by** a model testing the operator's tools, and others.

**How it showed.** A ticket for `files/reports/` was not listed under `files/reports`. One expiry after the year 9999 failed all of a tenant's listings. A ticket was listed as outlasting its parent.

**Cause.** Grants are indexed by the name as typed, the date's formatter panics beyond that year, and a listing gave a grant's own expiry.

**Fix.** `ticket mint` takes only the one spelling of a folder. Tickets that have another go on working, and are listed under it and in the tenant's whole list. A far expiry is shown as the end of 9999. A grant's expiry is the earliest among it and its ancestors.

**Test.** `grano-cli/tests/cli/targets.rs`, `a_folder_has_one_name_and_it_holds_no_ticket` and `a_far_expiry_is_listed`, and `grano/tests/durable/grants.rs`, `a_grant_is_listed_as_ending_with_the_first_of_its_ancestors_to_expire`.
