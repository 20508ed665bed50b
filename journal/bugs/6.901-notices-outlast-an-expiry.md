# 6.901: with a dead host, notices started long after an expiry

**Found by** a model that read the manual and the journal for faults.

**How it showed.** A host with a backlog of notices for Alice's listener was killed a second before her ticket expired. They went on starting for 7.7 s after that, where a quarter of a lease is promised.

**Cause.** Only the sender knew of the expiry, and it had to be alive to recall them.

**Fix.** A guard that expires needs a warrant, as one with a held gate does, and no warrant runs for more than a quarter of a lease past the expiry.

**Test.** `notices_have_a_quarter_of_a_lease_after_an_expiry_though_their_sender_is_dead`, in `access/listeners.rs`.

**Cost.** One small frame each quarter of a lease for each such guard that has notices on their way. That includes logins.
