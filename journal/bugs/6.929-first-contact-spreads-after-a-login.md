# 6.929: a first-contact ticket spread once it was saved through a login

**Found by** a model testing roles and logins.

**How it showed.** Alice handed Bob a folder that she had by a first-contact ticket, and he saved it. Revoking that ticket ended what he had taken out and minted. Anybody who had the ticket could `unshare` his invitations.

**Cause.** `list_share` made the listed share a membrane under every parent, the first-contact one too.

**Fix.** The listed share is under the membranes alone. First-contact grants stay parents of the hidden grant.

**Test.** `a_first_contact_ticket_that_is_saved_through_a_login_still_spreads_to_nothing`, in `access/putting_back.rs`.

**Cost.** Such a save asks the makers of its gates twice. Shares that 0.6.0 listed keep their parents.
