"""Threads for looking names up. A `ThreadPoolExecutor` takes no work once the main thread has ended."""

import ipaddress
import threading
from collections import deque
from collections.abc import Callable

# Strangers choose the names.
_MAX_THREADS = 32


class Lookups:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._waiting: deque[tuple[str, Callable[[str], None]]] = deque()
        self._threads = 0

    def start(self, hint: str, look_up: Callable[[str], None]) -> None:
        if not _has_name(hint):
            return look_up(hint)
        with self._lock:
            self._waiting.append((hint, look_up))
            if self._threads == _MAX_THREADS:
                return
            self._threads += 1
        try:
            threading.Thread(target=self._work, name="grano", daemon=True).start()
        except RuntimeError:
            # Some versions of Python start no thread then either.
            self._work()

    def stop(self) -> None:
        with self._lock:
            self._waiting.clear()

    def _work(self) -> None:
        while True:
            with self._lock:
                if not self._waiting:
                    self._threads -= 1
                    return
                hint, look_up = self._waiting.popleft()
            look_up(hint)


def _has_name(hint: str) -> bool:
    try:
        ipaddress.ip_address(hint.rpartition(":")[0].strip("[]"))
    except ValueError:
        return "://" not in hint
    return False
