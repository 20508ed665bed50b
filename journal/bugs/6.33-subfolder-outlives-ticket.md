# 6.33: a subfolder outlived a first-contact ticket for its folder

**Found by** a model testing the clients.

**How it showed.** After the revocation, the result of `folder` still read and wrote.

**Cause.** A first-contact ticket puts no gate on results. `Share::folder` gave the new folder its own gated reference, but `Folder::folder` gave it a bare one.

**Fix.** Each stock facet is returned behind the gates of the call that made it.

**Test.** `so_does_revoking_a_first_contact_folder`, in `grano-cli/tests/cli/stock.rs`.
