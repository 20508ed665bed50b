# 5.54: after a failed migration trial, neither release serves

**Found by** a model testing saved state, posts and streams.

**How it showed.** A release raised two types' versions, and one failed its trial. Somebody created the first object of the other. The earlier program then refused to start, even after that object was deleted.

**Cause.** A type has no record until its first use. So `prepare` does not take it for raised, judges it alone, and records the new version.

**Fix.** A type with no record and a version above 1 now waits for the trial of the raised types too.

**Test.** `nor_does_it_make_the_first_object_of_the_other`.
