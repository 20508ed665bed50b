# 1.46: a node with keepers kept its key on the disk whose loss they are for

**Found by** a model reviewing the defaults.

**How it showed.** By reading. After the loss of its folder such a node makes a new key, which its keepers do not know.

**Fix.** With keepers, a node starts only with `.key(..)`, or with the new `.key_file(path)` outside its folder. The refusal says to move `node.key` there, which is all that an existing folder needs.
A missing key file is made only for a new node, as the one in the folder was.

Moving the key by itself was rejected: only the operator knows a place that outlasts the disk.

**Test.** `a_node_with_keepers_must_keep_its_key_outside_its_folder`.

**Seen failing.** With the fix taken out, the node starts.
