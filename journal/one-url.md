# One URL for a whole fleet

An Ingress in front of one Service gives every node the same `wss://` URL, and deals sockets among them at random. Most pages then failed (11.79). These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| Warn, and ask for a path for each node | The proxy's rules must then change with every node that is added. |
| The wrong node refuses, and the page or nginx tries again | It takes as many tries as there are nodes, and Chromium slows a page that fails often. Other balancers do not retry. |
| The wrong node forwards single datagrams, as a relay does | A datagram does not name its node. The node would try each key of its fleet, and keep a table of connections. |
| The page names the node as a subprotocol | It would spare proxies that match the whole target. But the page's patience with hung sockets goes by URL, and fewer balancers can route by it. |
| **The page names the node in the query, and the wrong node copies the stream** | |

The name is 16 digits of the key, since a hint has 120 bytes and a guest's hints must name its relay. It only routes: Noise still proves the whole key.
The node dials only addresses that its operator gave it, and drops the query, so a socket is passed on once at most.

**Cost.** With *n* nodes, all but one in *n* sockets take two more descriptors and a hop, and break if the node in the middle dies. The link outlives that, as it does a restart of the proxy.
One thread copies all of a node's, and its speed was not measured. A balancer that routes by the parameter avoids all this.
