# 2.926: `fleet restart` ended a node that had passed its check

**Found by** models testing the operator's tools and the manual.

**How it showed.** A missing certificate, a witness in a missing folder, or a saved type with a new field that had no default.

**Cause.** The check was a second, shorter list of what a start reads, and could not open the data.

**Fix.** It shares the start's functions, and gives the settings and types to a throwaway node on free ports. The running node passes it the stored types, its key and its ports. Asking the node through its admin file was rejected, since deleting that file is how its secret is changed.

**Test.** `a_node_goes_on_running_if_a_new_setting_would_keep_it_from_starting`, in `grano-cli/tests/cli/restarts.rs`, and `a_release_that_cannot_start_on_the_data_is_refused`, in `grano-cli/tests/rollouts.rs`.

**Cost.** `grano node --check` by hand still cannot see the stored types, or tell whose a port is.
