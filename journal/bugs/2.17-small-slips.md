# A key for `tenant remove`, a busy port, and a byte-order mark

**Found by** a model testing the operator's tools.

**How it showed.** `tenant remove KEY` found no tenant. A busy `listen` port exited with 1 and not 74. A name that was read from a file kept its byte-order mark, and could not be typed again.

**Cause.** `tenant remove` had a look-up of its own. The library reports a failed bind as `Failed`. The mark is neither a space nor a control character.

**Fix.** The look-up is shared, the command gives 74, and a name with the mark is refused with that cause.

**Test.** `grano-cli/tests/cli/targets.rs`, `a_tenant_is_removed_by_its_key`, `a_busy_port_is_an_error_of_a_port` and `a_name_holds_no_ticket_and_no_byte_order_mark`.
