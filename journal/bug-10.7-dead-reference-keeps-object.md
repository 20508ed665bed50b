# 10.7: a dead reference keeps its object in memory

**Open, and not yet tried.** Found by a model writing programs as a user would.

**How it shows.** Alice keeps a reference after its revocation. Ten minutes later the host still has the object, which nothing else holds.

**Cause.** A closed gate stops messages, but the export behind it still counts the object. Closing visits sets of gates and not references, which is what makes it cheap.

**What a fix needs.** A sweep of the export tables that puts a stand-in behind each dead row. It must wait out a certificate's life and a lease first, since a dead reference may be on its way back to be restored,
and that leaves little of the 60 s. The stand-in needs the object's identifier, by which mailboxes also go. References within the node are in no table.
The simulator and the audit take any reference in a live session to hold its object, as the promise's first sentence does, so both would change too.
