# 1.47: a rollback passed if the default witness was lost too

**Found by** a model reading the fix of [1.45](1.45-no-witness-by-default.md).

**How it showed.** A library node with no keepers was started on an old snapshot of its folder, in a new container. Its witness had gone with the old one, so it made another, and a revoked ticket worked again.

**Cause.** An old folder with no witness has the same bytes as the latest had then. The node cannot tell them apart, and it guessed the latest.

| Option | Verdict |
|---|---|
| Close the grants, as for a named witness | A container that keeps only the folder would do so at each start, and waiting posts would be given up after 30 s. |
| Go by what the seal remembers | Seals of format 2 seem to remember a witness that they never had. That closed grants at an upgrade once. |
| **Refuse to start, by a note in the folder** | Chosen. It loses nothing, and the operator knows what the node cannot. |

**Fix.** A folder that has had a default witness holds an empty file, `witnessed`. With that, no keepers and no witness, the node refuses, and says how to go on. A copied folder still starts with its grants closed, and one from an earlier release with them open.

**Cost.** A container that keeps only `/data` fails at its second start, until both are in one volume or the witness is named.
A folder directly in the system's temporary folder still had no witness, since anybody could plant one there. That was [1.182](1.182-temporary-folder-hides-rollback.md).

**Test.** `a_folder_takes_a_new_default_witness_only_when_told_to_and_keeps_its_grants`. It used to assert that the witness is made again unasked.
