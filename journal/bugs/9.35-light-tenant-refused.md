# 9.35: a light tenant was refused while others were flooded

**Found by** a model stressing a busy node.

**How it showed.** A hundred peers offered 20 tenants twice what their node's one core could do. Another tenant, whose one caller made 325 calls a second, had 60% refused.

**Cause.** A tenant's turn was 0.1 ms for each waiting sender, up to eight, and its last method could overrun that. So the light tenant had a 161st of the core or less, where an equal share is a 21st.
Its caller's backlog then grew on a full node, which is what an overload looks like.

**Fix.** No turn is shorter than the mean of the latest turns that were used up, overruns included. A tenant therefore gets at least half of an equal share. The extension itself is left out of the mean, which would otherwise only grow.

**Not taken.** Equal turns for all would refuse the bystanders of a popular tenant, beside one peer who floods every tenant: see [rations](../rations.md).

**What went wrong on the way.** Longer rounds delayed the last 64 of a dead holder's objects, which waited for their tenant's ordinary turn. The line for freeing now finishes those too.

**Cost.** A round of all busy tenants can take up to twice as long, and a popular tenant's share is smaller by as much.

**Test.** `a_crowd_that_floods_other_tenants_gets_no_call_to_a_light_one_refused` and `nor_do_other_tenants_longer_methods`, in `grano-vat/tests/overload`.
The case on real nodes passed three times of three. On cores that other work had swamped, where the light tenant probably needed more than its share, two runs of three still had 7% and 15% refused.
