# When a connection is replaced

## A path that loses only full datagrams

On a path of 1,124 bytes a link fell back to TCP, and returned as soon as any small datagram was acknowledged. Calls stalled for over 400 ms every second or two.

Sending smaller datagrams there would need a smaller handshake, whose size is what prevents amplification. Letting only the end that dialled TCP close it fails when the narrow direction is that of a host, and its client is behind NAT:
the host cannot dial, and the client sees nothing wrong. So a stalled sender pads everything, acknowledgements too. Both ends then stall, and any acknowledgement proves both directions.
In 12 s on such a path, none of 153 calls took over 400 ms, and no further connection was made.

## New keys

Hashing each key into the next would disturb nothing, but a key that had leaked would give all later ones. A new handshake mends that, and the transport already made one after 2³¹ datagrams.
It would have cost a busy link its window every three minutes, so the new connection takes over the old one's measures of the path. TLS has only the first kind, and uses it.

## A crowd behind one address

A host could have 64 initiations waiting, and the rest were dropped. An address that had never answered was sent datagrams only in rounds 1, 2, 4 and 8, and given up after 2 s if it refused TCP. So 440 of 1,000 nodes gave up.
A higher limit would let one host fill the queue. Hosts now take turns in it, and a Cookie counts as an answer. On two cores some diallers still gave up, because the host was too busy even for a Cookie.
So a refusal of TCP now counts only if the address refuses a datagram too. At 500 handshakes a second, about 5,000 nodes can get in within a lease.
