"""Fails unless each of the README's known issues links to tests that are expected to fail.

A link's title names the test, unless the whole file is one. Each such test must be linked too.
A line whose bug has yet to be given a test must say so.
"""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# A Rust test expects a panic, and a Python test asserts the fault.
MARKED = {
    "crates/**/*.rs": r"#\[should_panic\b.*\n(?:\s*#\[.*\n)*\s*(?:async )?fn (known_issue_\w+)",
    "tests/redis-clients/*.py": r"def (test_known_issue_\w+)",
}
# tests/known-issues/run fails unless each of these shows its bug.
SCRIPTS = ["tests/known-issues/*.py", "tests/known-issues/by-hand/*.py"]
UNTESTED = "It has no test yet."

tests = {str(path.relative_to(ROOT)) for pattern in SCRIPTS for path in ROOT.glob(pattern)} | {
    f'{path.relative_to(ROOT)} "{name}"'
    for pattern, mark in MARKED.items()
    for path in ROOT.glob(pattern)
    for name in re.findall(mark, path.read_text())
}
section = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1]
complaints = ["The known issues must end the README."] if "\n## " in section else []
for line in section[section.index("\n### ") :].splitlines():
    links = re.findall(r"\[(?:Test|\d)\]\(([^)]+)\)", line)
    if line and not line.startswith("### ") and not links and not line.endswith(UNTESTED):
        complaints.append(f"This line links to no test: {line}")
    complaints += [f"This is no test that must fail: {it}" for it in links if it not in tests]

# The journal has the tests of what no design can prevent.
journal = (ROOT / "journal/bugs.md").read_text()
unlisted = (it for it in sorted(tests) if f"({it})" not in section and f"/{it})" not in journal)
complaints += [f"No known issue links to this test: {it}" for it in unlisted]
if complaints:
    sys.exit("\n".join(complaints))
