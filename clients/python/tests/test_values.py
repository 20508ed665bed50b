import collections
import enum

import pytest
from desk import Desk, Site

import grano


async def test_a_map_whose_keys_would_merge_is_refused(me: grano.Client, site: Site) -> None:
    class Distinct(int):
        __hash__ = object.__hash__

    with pytest.raises(grano.Failed, match="takes for equal"):
        await me.open(site["carol"], Desk).echo({Distinct(1): "one", True: "yes"})


async def test_a_subclass_is_sent_unless_it_has_fields(me: grano.Client, site: Site) -> None:
    class Role(enum.StrEnum):
        VIEWER = "Viewer"

    class Level(enum.IntEnum):
        HIGH = 2

    class Weights(list[int]):
        unit: str

    desk, weights = me.open(site["carol"], Desk), Weights([1])
    plain = [Role.VIEWER, Level.HIGH, weights, collections.Counter("aa"), collections.defaultdict(int)]
    assert await desk.echo(plain) == ["Viewer", 2, [1], {"a": 2}, {}]
    weights.unit = "kg"
    with pytest.raises(grano.Invalid, match="Weights cannot be sent"):
        await desk.echo(weights)


async def test_a_reply_keeps_its_result_though_it_was_taken_for_a_reference(
    me: grano.Client, site: Site
) -> None:
    found = me.open(site["carol"]).echo(7)
    with pytest.raises(grano.Error, match="not a reference"):
        await found.read()
    assert await found == 7


async def test_a_flush_refuses_options_that_it_would_ignore(me: grano.Client) -> None:
    with pytest.raises(grano.Invalid, match="only to calls"):
        grano.flush(grano.with_options(me.host(object()), timeout=1))
