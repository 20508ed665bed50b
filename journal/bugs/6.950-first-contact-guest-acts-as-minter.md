# 6.950: what came out of a first-contact re-share passed for its minter's own

**Found by** the model that fixed 6.920, by reading.

**How it showed.** Alice minted a first-contact ticket under her account. A guest took a document out of it, and that document's `unshare` revoked her other shares and her login.

**Cause.** A first-contact gate does not spread, but its parents do. So the guest's document was behind exactly Alice's account.

**Fix.** A first-contact grant's parents are only claimed.

**Test.** `what_comes_out_of_a_first_contact_ticket_is_not_its_minters_own`, in `access/strangers.rs`.

**Cost.** `grant()` is `None` for such a document, and what is minted from it counts against that object's quota.
