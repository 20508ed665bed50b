# 6.63 A facet whose restore function listed holders never opened

**Found by** a model that tried to break the fix of [6.55](6.55-holders-omits-unopened-facet.md). No release had it. Each open failed after 25 s.

**Cause.** The list restored every unknown facet, and so waited for the one that had called it.

**Fix.** In a restore function the list restores nothing, and includes every unknown facet. Passing over only the caller would leave two such facets waiting for each other.

**Cost.** There the list may have unopened tickets that lead elsewhere. A restore function that awaits a list which another task or method makes still times out, unless its facet is named after the object.

**Test.** `a_restore_function_can_list_holders`, in `durable/holders.rs`.
