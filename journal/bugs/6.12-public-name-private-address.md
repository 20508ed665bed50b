# 6.12: a public node whose name mapped to its inside address dialled private addresses

**Found by** a model reading the records: [the choice](../own-name-on-loopback.md) that mended loopback names had left this case. Nobody has reproduced it on separate processes.

**How it showed.** A node advertised `bob.example.com`, which resolved to 10.0.0.1 on its own machine, as is usual behind NAT. With `dial = "auto"` it dialled 10.0.0.2 for a holder's certificate.

**Cause.** The node believed what its own name resolved to. That is the same for a public node with split DNS as for a private node with a public-looking name.

**Fix.** A name that the internet's DNS could serve makes the node public, and is not looked up. Letting such a node dial only names of its own domain was dropped: a stranger could name `db.example.com`.

**Cost.** A private cluster with such names must advertise addresses or inside names, or choose `anywhere`. Until then its hand-offs fail with an error that names the policy. Keepers are still dialled.

**Test.** `a_public_name_stays_public_when_it_maps_to_the_inside_address`, in `grano-runtime/src/address.rs`. One line of `an_inside_name_stays_inside` asserted the bug, and now uses an inside name.
