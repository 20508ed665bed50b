# 2.922: a restored node wrote retired keepers over its right ones

**Found by** a model testing the operator's tools.

**How it showed.** It started beside an up-to-date `grano.toml`, and from its second start on waited for two retired nodes.

**Cause.** Old retirements were news again, and `relieve` saved the backup's members as its trial write.

**Fix.** One function saves keepers, and it reads them only from a leading home with no change under way.

**Test.** `a_home_with_old_records_saves_no_old_keepers`, in `grano/tests/durable/virtual_time/retirements.rs`.

**Cost.** None.
