# 11.992: an OCapN listener went deaf after a second login

**Found by** a model testing OCapN with roles and proxies.

**How it showed.** She subscribed through two logins, and the first was revoked. When the object's node restarted, her session stayed open.

**Cause.** The key of a watch on another node's object lacked its gates. So the second watch was dropped as a repeat, and the first ended with its login.

**Fix.** The key has the reference's path and its guard. The one watch that stands for all beyond the limit now ends the session however it ends.

**Test.** `a_listener_is_still_watched_when_one_of_its_two_shares_is_revoked`.
