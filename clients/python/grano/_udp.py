"""Datagrams, on one socket for each family of addresses."""

import asyncio
import contextlib
import socket
from collections.abc import Callable
from typing import Any
from urllib.parse import urlsplit

Place = tuple[str, int]

_BUFFER_BYTES = 2 << 20
# About as many as that buffer holds. A flood must not keep the loop from all else.
_DATAGRAMS_PER_PASS = 2048


async def resolve(hint: str) -> list[Place]:
    """Where a node's hint leads. A URL is for browsers."""
    if "://" in hint:
        return []
    address = urlsplit(f"//{hint}")
    found = await asyncio.get_running_loop().getaddrinfo(
        address.hostname, address.port, type=socket.SOCK_DGRAM
    )
    return [(str(place[0]), int(place[1])) for *_, place in found]


class _Receiver(asyncio.DatagramProtocol):
    def __init__(self, bound: socket.socket, receive: Callable[[Place, bytes], None]) -> None:
        self._socket = bound
        self._receive = receive

    def datagram_received(self, data: bytes, addr: tuple[Any, ...]) -> None:
        self._receive(addr[:2], data)
        # asyncio reads one in each pass, so in a busy program a heartbeat could wait out its lease.
        for _ in range(_DATAGRAMS_PER_PASS):
            try:
                data, addr = self._socket.recvfrom(1 << 16)
            except OSError:
                return
            self._receive(addr[:2], data)


class Udp:
    def __init__(self, receive: Callable[[Place, bytes], None]) -> None:
        self._receive = receive
        self._transports: dict[socket.AddressFamily, asyncio.DatagramTransport] = {}

    async def open(self) -> None:
        await self._open(socket.AF_INET, "0.0.0.0")
        # The machine may have no IPv6.
        with contextlib.suppress(OSError):
            await self._open(socket.AF_INET6, "::")

    async def _open(self, family: socket.AddressFamily, anywhere: str) -> None:
        bound = socket.socket(family, socket.SOCK_DGRAM)
        try:
            # Some systems refuse a size over their limit, and others give what they can.
            with contextlib.suppress(OSError):
                bound.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
            bound.bind((anywhere, 0))
        except OSError:
            bound.close()
            raise
        self._transports[family], _ = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: _Receiver(bound, self._receive), sock=bound
        )

    def send(self, place: Place, datagram: bytes) -> None:
        transport = self._transports.get(socket.AF_INET6 if ":" in place[0] else socket.AF_INET)
        if transport is not None:
            transport.sendto(datagram, place)

    def close(self) -> None:
        for transport in self._transports.values():
            transport.close()
