from collections.abc import Callable
from typing import final

@final
class Core:
    def __new__(cls, deliver: Callable[[bytes], None], public_only: bool) -> Core: ...
    def command(self, command: bytes) -> bytes: ...
