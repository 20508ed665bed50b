# 6.31: a document that was put back was lost, if its folder had left memory meanwhile

**Found by** a model testing the core.

**How it showed.** Alice took a document from a saved folder, and put it back through the same ticket 30 s later. `put` was saved, and the owner's only reference then failed as "only borrowed". A restored facet needed no wait.

**Cause.** A reference remembered the object that handed it out by its identifier, which is new for each instance.

**Fix.** A saved or restored object gives under a keyed hash of its name. One that is named later, by `mint_for`, still takes back what it gave before.
Keeping the instance in memory would have needed word from other nodes of when their copies go.

**Cost.** A look-up in a map for each message that a named object sends, and each call to it through a share.

**Test.** `what_one_instance_handed_out_comes_back_to_the_next`.
