# 2.62: trying out a backup pays a real payee twice

**Found by** a model testing the operator's tools.

**How it showed.** A backup held an alarm that pays another node's tenant by a post. It rang. The manual's drill then rang it again, and the real payee took the second post too.

**Cause.** Every term starts posts and alarms, and saved references carry their own addresses. So leaving `keepers` and `fleet` out of the drill's configuration isolates nothing.

**Fix.** `dial = "nobody"` refuses every address, even a keeper's or a seed's, and the manual's drill sets it. Posts then wait in the copy. Nothing else tells a drill from a recovery at a new address, so a drill that follows the old manual must add that line.

Holding posts until a grant is reopened would stall real recoveries, and drills reopen too. A network namespace works, but not wherever grano runs.

**Test.** `the_manuals_drill_sends_nothing_to_the_receiver_of_a_post`, in the command's `posts.rs`, runs the manual's own lines and listens at the receiver's address.
