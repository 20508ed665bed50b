# 2.951: a restored home refused the keepers that its file named

**Found by** a model that ran the script of [2.922](2.922-restored-node-spoils-its-keepers.md) again, after [the fix for former keepers](../former-keepers.md).

**How it showed.** Its backup named two former keepers, and its file the present ones. It said `catching up` for ever.

**Cause.** A home whose records name no configured keeper was taken to have gone on alone, so it forgot every member that its start had heard.

**Fix.** It forgets only those that it has not heard.

**Test.** `a_home_whose_folder_names_only_retired_keepers_catches_up`, with old records, in `grano/tests/durable/virtual_time/retirements.rs`.

**Cost.** None.
