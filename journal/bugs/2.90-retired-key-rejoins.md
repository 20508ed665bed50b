# 2.90: a retired node that came back gave its tenants two homes

**Found by** a model trying to break the fixes of retirements and restores.

**How it showed.** A retired node was restored from its backup, or added again with its old key. While it was down, `tenant restore` elsewhere succeeded with no force. A rolling restart also took it out of every fleet file.

**Cause.** The first fix of 2.67 brought it. A census excused any key that some node called retired, and a node that started dropped such keys from its fleet. But a key can come back.

**Fix.** Both are undone, and [2.67](2.67-readdress-unheard.md) has another fix. No release had this bug.

**Test.** `a_retired_node_that_has_come_back_must_answer_before_its_tenant_is_restored`, in the command's `retiring.rs`.
