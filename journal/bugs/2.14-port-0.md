# A node on port 0 came back where no ticket looked

**Found by** a model using the product.

**How it showed.** After a restart its tickets named the old port.

**Cause.** The port was picked afresh at each start.

**Fix.** A node with a data folder saves it in `node.port`. If that port is busy it refuses to start, unless its folder is a copy, which may be running beside the original.

**Test.** `grano/tests/durable/peers.rs`, `a_node_on_port_0_comes_back_where_its_tickets_look`.
