"""An instance's value under a method's name is callable by holders only if it wraps that method."""

import functools
from collections.abc import Callable

from grano._methods import methods_of


def test_a_callback_that_replaces_a_method_is_hidden() -> None:
    class Job:
        def __init__(self) -> None:
            vars(self)["clean_up"] = print

        def clean_up(self) -> None: ...

        def run(self) -> None: ...

    assert list(methods_of(Job())) == ["run"]


def test_a_wrapped_method_stays_though_a_base_class_annotates_its_name() -> None:
    class Base:
        count: Callable[..., int]

    class Cached(Base):
        def __init__(self) -> None:
            vars(self)["count"] = functools.cache(self.count)

        def count(self) -> int:
            return 7

    assert methods_of(Cached())["count"].bind([])() == 7
