# 5.60: a keyed call ran twice after a folder on its way had changed nodes

**Found by** a model checking clients' records against the promises.

**How it showed.** Carol's folder held Dave's, which held her till. A guest paid through both. Dave then came to Carol's node, by a move or a takeover, and the repeat paid again.

**Cause.** A key belonged to the last of the host's own grants that the reference had passed. A grant that another node has put on does not count for that, so it was the till's while Dave was away, and the folder's afterwards.

**Fix.** That of [5.44](5.44-keys-shared-by-guests.md): the owner depends only on the set of the grants. Its first version still asked for the last one if that accounted for the rest, which left the bug for links with no ticket, and for forwards.
A model trying to break that found that a repeat was `Invalid` if a facet had passed the key on. The receipt was found, but the arguments' hash had the key's text, which starts with the last grant. It now has the key's lasting name.

**Test.** `a_key_holds_when_a_folder_between_two_of_its_hosts_objects_moves`.
