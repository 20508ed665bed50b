# Datagrams from two copies of a machine

## The problem

A resumed copy of a virtual machine has its original's keys and numbers, so each datagram of either is authentic. The hashes in batches catch a whole batch from the wrong copy.
They did not catch a batch made from both, and a value was delivered that neither had sent. There were three ways to make one: a parity from one copy with members from the other,
pieces of one batch number from each, and a TCP stream that the copy continues in the middle of a record. A test that delivers every mixture of two copies' datagrams showed the first two. The third was found by reading.

## Parity

| Option | Why not |
|---|---|
| XOR whole sealed datagrams, and open the result | A full datagram is padded so that it can leave in a train, and its parity would be larger than the path allows. |
| A hash of each member | It would cost time for every protected datagram, at both ends. |
| **The XOR of the members' tags and lengths** | Chosen. The tags exist already, and AES-GCM-SIV gives the same tag for the same body. It takes 18 bytes of each full datagram, and one encryption for each rebuild. |

## Pieces

A checksum in the last piece would find the mixture only after all of it had been acknowledged. So each piece has 8 bytes that name its batch's content, and the receiver only compares them.
That lets the sender key the hash with a secret, so nobody who writes part of a batch can aim for a collision. A batch that fits in one datagram needs none, and is 2 bytes shorter than it was.

Keeping both versions until one is complete would let a stranger hold any number of them. A piece of a second version is refused instead, and the link lapses if the first is never completed.

## TCP

A batch's record ends in a checksum. It stops the accident. It does not stop someone on the path who has seen both copies use one nonce, since none of TLS's own ciphers survives that. [A private suite](bugs/13.4-copies-of-memory.md) came later.
