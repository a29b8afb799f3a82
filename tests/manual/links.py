"""Fails if a page of the manual links to a file or a heading that does not exist."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def prose(page: Path) -> str:
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_broken(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return not target.exists() or (anchor != "" and anchor not in anchors(target))


patterns = ["*.md", "docs/*.md", "bench/*.md", "crates/*/*.md"]
broken = [
    f"{page.relative_to(ROOT)}: {link}"
    for pattern in patterns
    for page in sorted(ROOT.glob(pattern))
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", prose(page))
    if is_broken(page, link)
]
if broken:
    sys.exit("\n".join(["These links are broken:", *broken]))
