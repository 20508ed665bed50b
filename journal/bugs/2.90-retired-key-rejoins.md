# 2.90: a retired node that came back gave its tenants two homes

**Found by** a model trying to break the fixes of retirements and restores.

**How it showed.** A retired node was restored from its backup, or added again with its old key. While it was down, `tenant restore` elsewhere succeeded with no force. A rolling restart also took it out of every fleet file.

**Cause.** The first fix of 2.67 brought it. A census excused any key that some node called retired, and a node that started dropped such keys from its fleet. But a key can come back.

**Fix.** Both are undone, so that half of 2.67 is open again. No release had this bug.
A sound fix must tie a retirement to one life of a ledger, or clear every record of it before that key serves again.

**Test.** None in the suites, since the code is gone. The finder's two scripts hold.
