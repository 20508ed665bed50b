# 4.541: a listener or an alarm could add shares after a logout

**Fixed.** A saved argument's guard and an alarm's access named the account in place of the login. So what the listener was sent later, and the alarm's method, were behind the bare account, and could mint or save under it after the logout. A review found it by reading.

Both now name the login too, as a pass does, and end with it. A login of another ledger cannot be named, so there the save or the post is refused.

| Other option | Why not |
|---|---|
| Refuse all of them | No logged-in user could subscribe or set a reminder, even at her own node. |
| Keep them under the account, and forbid their mints | It needs a new kind of gate, in records and on the wire. |

The cost is that a reminder does not ring once its login has ended. The tests are in `crates/grano/tests/roles/logins.rs`: the two that end in `adds_no_share_later`, and `another_node_keeps_no_alarm_or_argument_that_it_could_not_end_with_her_login`.
