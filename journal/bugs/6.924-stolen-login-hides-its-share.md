# 6.924: a share that was made with a stolen login hid from every listing, and then worked

**Found by** a model testing roles and logins.

**How it showed.** The thief passed Alice's document through a share of her own node, and minted under both. She revoked her share while the operator looked, so `ticket tree`, `ticket list` and `holders` left the ticket out. Then she restored her own tenant, and wrote.

**Cause.** A listing dropped a grant on a remote parent's word, and deleted nothing. The sweep only took a hidden grant out of the index, so that could open again too.

**Fix.** A listing runs the sweep's ending step, and leaves a grant out only once that has committed. If it cannot write, it lists the grant. A hidden grant that is kept for its receipts does not open. `revoke_under` tries this ledger's ancestors first, and says that there is no such grant only if it has ended here. A reference that is saved through a login is written after its listed share has been, and after the login has been checked again, so no crash leaves one that came after a logout.

**Test.** `what_a_listing_has_left_out_on_a_strangers_word_never_opens_again` and `a_silent_stranger_does_not_keep_a_user_from_revoking_what_is_under_her_account`, in `access/listings.rs`.

**Cost.** A listing may write. A parent's restore no longer brings back a child that a listing has seen ended, where before only the hourly sweep did that. A save through a login takes two writes at its host. At first they ran in turn, and the test that counts a share's writes caught that. The first now runs beside the holder's own.
