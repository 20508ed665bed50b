# 2.78: a guest that nobody can reach says that it is ready

**Found by** a model testing the core under faults.

**How it showed.** After its relay's tenant had moved, or its UDP had been blocked, a guest's tickets no longer opened. Its `/readyz` still succeeded.

**Cause.** `stay` reported success once it was attached, and then only waited for a break. It followed the move to a node that its tickets do not name, and its link went over to TCP with no break.

**Fix.** A guest attaches again every 10 s, and the relay looks for its datagrams each time. It is ready only if some relay that has it is at an address which it advertises. It can still dial out through one that is not.

**Cost.** One call to each relay every 10 s. A guest also says that it is not ready if the relay has a new name, and its old one still leads there.

**Tests.** `a_guest_is_not_ready_while_its_relay_is_where_its_tickets_do_not_lead`, in the command's `relays.rs`, and `so_is_one_whose_udp_is_blocked_after_it_has_attached`, in `links/relays.rs`.
