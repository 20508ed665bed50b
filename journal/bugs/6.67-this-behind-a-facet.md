# 6.67: a reference put back through a facet was borrowed on one node, and not on two

**Found by** a model comparing the same programs on one node and on three.

**How it showed.** Carol's facet forwarded to Dave's folder, which returned `grano::this()`. Alice put that into the folder, through the facet. That worked until Dave moved to Carol's node, and then failed as "only borrowed". Giving it to the facet's own method did the opposite.

**Cause.** `this()` is the reference that the forward came on. Across nodes that records that it went out through Carol's share. Within a node it had no record, so Dave took it for one that had come out of his own.

**Fix.** A forward to a neighbour's object makes the same record.

**Not traced.** Of 589 random programs, two others still differed between one node and three. In one, a reference was borrowed only on one node, after two such forwards. In the other, `path()` named one more first-contact grant on three.

**Cost.** One allocation and a hash for each forward through a share to a neighbour.

**Test.** `a_target_keeps_its_own_reference_that_comes_back_through_another_s_facet`.
