"""Datagrams, on one socket for each family of addresses."""

import asyncio
import contextlib
import socket
from collections.abc import Callable
from typing import Any
from urllib.parse import urlsplit

Place = tuple[str, int]
Receive = Callable[[Place, bytes], object]

_BUFFER_BYTES = 2 << 20
# About as many as that buffer holds. A flood must not keep the loop from all else.
_DATAGRAMS_PER_PASS = 2048


def resolve(hint: str) -> list[Place]:
    """Where a node's hint leads. A URL is for browsers."""
    if "://" in hint:
        return []
    address = urlsplit(f"//{hint}")
    found = socket.getaddrinfo(address.hostname, address.port, type=socket.SOCK_DGRAM)
    return [(str(place[0]), int(place[1])) for *_, place in found]


def _read_all(bound: socket.socket, receive: Receive) -> None:
    for _ in range(_DATAGRAMS_PER_PASS):
        try:
            data, address = bound.recvfrom(1 << 16)
        except OSError:
            return
        receive(address[:2], data)


class _Receiver(asyncio.DatagramProtocol):
    def __init__(self, bound: socket.socket, receive: Receive) -> None:
        self._socket = bound
        self._receive = receive

    def datagram_received(self, data: bytes, addr: tuple[Any, ...]) -> None:
        self._receive(addr[:2], data)
        # asyncio reads one in each pass, so in a busy program a heartbeat could wait out its lease.
        _read_all(self._socket, self._receive)


class Udp:
    """Any thread may send and read."""

    def __init__(self, receive: Receive) -> None:
        self._receive = receive
        self._sockets: dict[socket.AddressFamily, socket.socket] = {}
        self._transports: list[asyncio.DatagramTransport] = []

    async def open(self) -> None:
        await self._open(socket.AF_INET, "0.0.0.0")
        # The machine may have no IPv6.
        with contextlib.suppress(OSError):
            await self._open(socket.AF_INET6, "::")

    async def _open(self, family: socket.AddressFamily, anywhere: str) -> None:
        bound = socket.socket(family, socket.SOCK_DGRAM)
        try:
            # Some systems refuse a size over their limit, and others give what they can.
            for buffer in socket.SO_RCVBUF, socket.SO_SNDBUF:
                with contextlib.suppress(OSError):
                    bound.setsockopt(socket.SOL_SOCKET, buffer, _BUFFER_BYTES)
            bound.bind((anywhere, 0))
        except OSError:
            bound.close()
            raise
        bound.setblocking(False)
        transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: _Receiver(bound, self._receive), sock=bound
        )
        self._sockets[family] = bound
        self._transports.append(transport)

    def send(self, place: Place, datagram: bytes) -> None:
        if bound := self._sockets.get(socket.AF_INET6 if ":" in place[0] else socket.AF_INET):
            # The core finds that out as it does any loss.
            with contextlib.suppress(OSError):
                bound.sendto(datagram, place)

    def read_now(self, receive: Receive) -> None:
        for bound in self._sockets.values():
            _read_all(bound, receive)

    def close(self) -> None:
        for transport in self._transports:
            transport.close()
