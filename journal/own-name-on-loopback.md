# A node whose own name resolves to loopback

## The problem

The `auto` dial policy resolved a node's advertised name to learn whether the node is public. Debian maps a machine's own name to
127.0.1.1. With that line in `/etc/hosts`, a node named `a.example.com` agreed to dial loopback for a stranger.

## Options

| Such a node counts as | Wrong for |
|---|---|
| whatever its interfaces are | a public node behind NAT, which is most cloud machines |
| public | a private cluster of `node1`, `node2` and so on, whose hand-offs would all fail |
| what DNS says, bypassing `/etc/hosts` | split DNS; it also needs a resolver library |
| public, unless the name cannot be a public one; then as its interfaces are | a private node with a name like `a.example.com` |

The last was built. Its mistake refuses a dial and names the policy, and one corrected line in `/etc/hosts` mends it.
A name that resolves to a private address is still believed, so a public node behind NAT whose name is mapped to its inside address
needs `dial = "public"`.
