# 1.182: a rollback passes where a folder has never had a witness

**Found by** a model staging what [1.47](1.47-lost-witness-hides-rollback.md) does not cover.

**How it shows.** A node with no keepers has its folder directly in the system's temporary folder. That is rolled back to a snapshot, and the machine is rebooted. A revoked ticket works again.
By reading, so it does for any folder whose snapshot is from before 0.6.0 and so lacks the file `witnessed`, if the witness is lost too.

**Cause.** Anybody could plant a witness in the temporary folder, so the node keeps none. An old snapshot looks just like a folder that is being upgraded.

| Option | Verdict |
|---|---|
| Refuse to start | It would stop every test that gives a node a temporary folder. Not built. |
| **Keep the witness in a folder of the user's own inside the temporary one** | Chosen. Nobody can plant one there. |

**Fix.** The witness of `/tmp/data` is `/tmp/grano-UID/data.witness`. If somebody else has made that folder, the node asks for a named witness.
Two objections had kept this from being built: each temporary folder would leave a file behind, and a program that empties a fixed one between runs would be refused. One rule answers both. A node that starts there removes the witnesses of the folders that are missing or empty.
That revives nothing. An empty folder has no grants, and a snapshot that comes back has its note `witnessed`, so it is refused.

**Cost.** One look at each such folder at a start. A folder there that is renamed, or whose witness a cleaner has removed, is refused as any other is.

**What no fix can reach.** Take a folder of 0.5.0 with no witness. In one history it is the latest, and is being upgraded. In another it ran on under 0.6.0, revoked a ticket, and was put back on a machine that has lost the witness and been rebooted.
A node with no keepers reads the same bytes in both, and has nobody to ask. It must open the first with its grants, so it opens the second. The same holds for a snapshot of the whole temporary folder. Both are assumption 13.1.

**Test.** `a_folder_in_the_temporary_one_notices_a_rollback_and_starts_afresh_once_it_is_emptied`.
