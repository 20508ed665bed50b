# 9.35: a light tenant is refused while others are flooded

**Found by** a model stressing a busy node.

**How it showed.** A hundred peers offered 20 tenants twice what their node's one core could do. Another tenant, whose one caller made 325 calls a second, had 60% refused.

**Cause.** Not traced. By the manual, a tenant's turn is 0.1 ms for each waiting sender, up to eight. That would leave it a 161st of the core, where an equal share is a 21st.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/light_tenant_refused.rs`.
