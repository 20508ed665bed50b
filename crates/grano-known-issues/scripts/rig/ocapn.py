"""A small OCapN client, which can also do what no library would."""

import asyncio
import base64
import hashlib
import os
import struct
from typing import Any, Protocol, Self

from .syrup import Rec, Sym, dec, enc

# Ed25519 signatures, by RFC 8032.
_P, _L = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _P) % _P
_X, _Y = (
    15112221349535400772501151409588531511454012693041857206046113283949847762202,
    4 * pow(5, -1, _P) % _P,
)


_Point = tuple[int, int, int, int]


def _add(p: _Point, q: _Point) -> _Point:
    a, b, c, d = (
        (p[1] - p[0]) * (q[1] - q[0]),
        (p[1] + p[0]) * (q[1] + q[0]),
        2 * p[3] * q[3] * _D,
        2 * p[2] * q[2],
    )
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % _P, g * h % _P, f * g % _P, e * h % _P


def _times_base(n: int) -> bytes:
    total, point = (0, 1, 1, 0), (_X, _Y, 1, _X * _Y % _P)
    while n:
        total, point, n = _add(total, point) if n & 1 else total, _add(point, point), n >> 1
    z = pow(total[2], -1, _P)
    return (total[1] * z % _P | (total[0] * z % _P & 1) << 255).to_bytes(32, "little")


class Key:
    def __init__(self) -> None:
        self.a = int.from_bytes(os.urandom(32), "little") % _L
        self.q = _times_base(self.a)
        self.syrup = [
            Sym("public-key"),
            [Sym("ecc"), [Sym("curve"), Sym("Ed25519")], [Sym("flags"), Sym("eddsa")], [Sym("q"), self.q]],
        ]
        self.designator = base64.b32encode(self.q).decode().strip("=").lower()

    def sign(self, value: object) -> list[object]:
        r = int.from_bytes(os.urandom(64), "little") % _L
        big = _times_base(r)
        s = (r + int.from_bytes(hashlib.sha512(big + self.q + enc(value)).digest(), "little") * self.a) % _L
        return [Sym("sig-val"), [Sym("eddsa"), [Sym("r"), big], [Sym("s"), s.to_bytes(32, "little")]]]


class Broken(Exception):
    pass


def theirs(ref: Rec) -> Rec:
    """How to name, in a message to the node, a reference that came from it."""
    return Rec("desc:export", *ref.fields) if ref.label.startswith("desc:import") else ref


class Server(Protocol):
    ocapn_port: int


class Client:
    """One OCapN session over WebSocket."""

    LISTENER = Rec("desc:import-object", 1)
    """An object of the client's own, whose one-way messages `notes` counts."""

    task: asyncio.Task[None]

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.r, self.w, self.key, self.next = reader, writer, Key(), 1
        self.objects: dict[int, asyncio.Future[Any]] = {}
        self.ended: str | None = None
        self.notes = 0

    @classmethod
    async def dial(cls, node: Server) -> Self:
        return await cls(*await asyncio.open_connection("127.0.0.1", node.ocapn_port)).start()

    async def start(self, own_url: str | None = None) -> Self:
        self.w.write(
            b"GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: "
            + base64.b64encode(os.urandom(16))
            + b"\r\n\r\n"
        )
        await self.r.readuntil(b"\r\n\r\n")
        self.op(Rec("init:peer-auth", os.urandom(32)))
        await self.message()
        where = Rec(
            "ocapn-peer", Sym("websocket"), self.key.designator, {"url": own_url} if own_url else False
        )
        self.op(
            Rec("op:start-session", "1.0", self.key.syrup, where, self.key.sign(Rec("my-location", where)))
        )
        await self.message()
        self.task = asyncio.create_task(self.serve())
        return self

    def frame(self, opcode: int, data: bytes) -> None:
        n = len(data)
        size = (
            bytes([128 | n])
            if n < 126
            else b"\xfe" + struct.pack(">H", n)
            if n < 65536
            else b"\xff" + struct.pack(">Q", n)
        )
        if not self.w.is_closing():
            self.w.write(bytes([128 | opcode]) + size + bytes(4) + data)

    def op(self, value: Rec) -> None:
        self.frame(2, enc(value))

    async def message(self) -> Rec:
        parts = []
        while True:
            first, n = await self.r.readexactly(2)
            if n > 125:
                n = int.from_bytes(await self.r.readexactly(2 if n == 126 else 8), "big")
            data = await self.r.readexactly(n)
            if first & 15 == 9:
                self.frame(10, data)
            elif first & 15 == 8:
                raise EOFError("closed")
            elif first & 15 != 10:
                parts.append(data)
                if first & 128:
                    message: Rec = dec(b"".join(parts))[0]
                    return message

    async def serve(self) -> None:
        try:
            while True:
                m = await self.message()
                if m.label == "op:abort":
                    raise EOFError("op:abort: " + m.fields[0])
                if (
                    m.label in ("op:deliver", "op:deliver-only")
                    and m.fields[0].fields == self.LISTENER.fields
                ):
                    self.notes += 1
                elif m.label == "op:deliver":
                    to, (how, value), _, _ = m.fields
                    result = self.objects.pop(to.fields[0])
                    if how == "fulfill":
                        result.set_result(value)
                    else:
                        result.set_exception(Broken(value.fields[0] if isinstance(value, Rec) else value))
        except (EOFError, OSError) as why:
            self.ended = str(why) or repr(why)
            for target in self.objects.values():
                if not target.done():
                    target.set_exception(Broken("the session ended: " + self.ended))

    def host(self, target: asyncio.Future[Any]) -> Rec:
        self.next += 1
        self.objects[self.next] = target
        return Rec("desc:import-object", self.next)

    def call(self, to: Rec, method: str, *args: object) -> asyncio.Future[Any]:
        result = asyncio.get_running_loop().create_future()
        if self.ended:
            result.set_exception(Broken("the session ended: " + self.ended))
        self.op(Rec("op:deliver", theirs(to), [Sym(method), *args], False, self.host(result)))
        return result

    def fetch(self, ticket: str) -> asyncio.Future[Rec]:
        return self.call(Rec("desc:export", 0), "fetch", ticket.encode())
