"""A build with changes that are not in a release does not call itself by that release's version."""

import re
from pathlib import Path

from rig import bug, grano, must

version = must(grano("--version")).split()[1]
headings = re.findall(r"(?m)^## (.*)", (Path(__file__).parents[3] / "CHANGELOG.md").read_text())
if any(heading.startswith(version) for heading in headings[1:]):
    bug(f"this build calls itself {version}, as an earlier release did")
