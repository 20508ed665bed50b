# 11.9: closing an idle OCapN session destroyed its last messages

**Found by** a model testing the clients and connectors.

**How it showed.** A program dialled one host more than `max_connections` while another was paused, and lost 286 of 300 accepted sends.

**Cause.** "Idle" looked at the tables alone. Messages still in the writer or the sockets died in the reset that followed the close.

**Fix.** A session is idle only once a ping sent after its last call has been answered. The dial asks again every 100 ms, since the first question only starts that ping. The cost: a dial can fail with "all of max_connections are in use" while every idle peer is paused.

**Tests.** `a_session_is_not_idle_until_its_host_has_read_everything` in `crates/grano-ocapn/tests/slow_hosts.rs`.
