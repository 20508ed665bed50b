"""An OCapN client that also hosts objects."""
import asyncio, types
from collections.abc import Callable
from typing import Any
from ocapn import Broken, Client, theirs
from syrup import Rec, Sym

OCAPN = '\n[ocapn]\nlisten = "127.0.0.1:750{node}"\n'


class Peer(Client):
    @classmethod
    async def to(cls, node: int) -> "Peer":
        return await cls.dial(types.SimpleNamespace(ocapn_port=7500 + node))

    def offer(self, method: Callable[..., Any]) -> Rec:
        return self.host(method)

    def send(self, to: Rec, method: str, *args: object) -> None:
        self.op(Rec("op:deliver", theirs(to), [Sym(method), *args], False, False))

    async def message(self) -> Rec:
        while True:
            m = await super().message()
            target = m.label.startswith("op:deliver") and self.objects.get(m.fields[0].fields[0])
            if not callable(target):
                return m
            result = target(*m.fields[1])
            if m.label == "op:deliver" and m.fields[3]:
                self.send(m.fields[3], "fulfill", result)

    async def serve(self) -> None:
        try:
            await super().serve()
        except AttributeError:  # A hosted object has no call to fail.
            pass
