from collections.abc import Callable, Sequence
from typing import final

@final
class Core:
    def __new__(cls, deliver: Callable[[bytes], None], public_only: bool, relays: Sequence[str]) -> Core: ...
    def command(self, command: bytes) -> bytes: ...
