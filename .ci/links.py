"""Fails if a Markdown page links to a file or a heading that the repository does not have."""

import re
import sys
from functools import cache
from pathlib import Path

# Pages beside the sources are rustdoc's, which checks their links itself.
PAGES = ("*.md", "docs/*.md", "journal/**/*.md", "crates/*/*.md", "clients/*/*.md")


@cache
def prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"\]\(.*?\)|[^\w\- ]", "", heading).lower().replace(" ", "-") for heading in headings}


def resolves(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or target.suffix != ".md" or anchor in anchors(target))


def broken_links(page: Path) -> list[str]:
    links = re.findall(r"\]\(([^)\s]+)\)", prose(page))
    return [link for link in links if "://" not in link and not resolves(page, link)]


if __name__ == "__main__":
    pages = [page for pattern in PAGES for page in Path().glob(pattern)]
    broken = [f"{page}: {link} leads nowhere" for page in pages for link in broken_links(page)]
    sys.exit("\n".join(broken) or None)
