"""An HTTP request that is no upgrade gets an error response (RFC 6455, 4.2.1). Without one a proxy takes the node for dead."""

import socket

from rig import CONTROL, bug, lone

UPGRADE = (
    "Connection: Upgrade\r\nUpgrade: websocket\r\n"
    "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"
)

with socket.create_connection(("127.0.0.1", lone().port)) as proxy:
    proxy.sendall(f"GET / HTTP/1.1\r\nHost: localhost\r\n{UPGRADE if CONTROL else ''}\r\n".encode())
    if not proxy.recv(1):
        bug("the node hung up with no response")
