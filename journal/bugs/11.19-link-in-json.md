# 11.19: `grano call` sent an `ocapn://` link in a JSON argument as text

**Found by** a model testing the clients.

**How it showed.** A ticket inside a JSON argument became a reference, but its link reached the callee as text, with the secret in it.

**Cause.** Strings in JSON were tested only for a ticket's prefix.

**Fix.** A link whose Swiss number is a ticket is opened too. Any other link stays text.

**Test.** `a_link_in_json_is_passed_as_a_reference`, in `grano-cli/tests/cli/arguments.rs`.
