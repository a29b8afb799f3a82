#!/usr/bin/env python3
"""Stands in for a sharded backup's shared directory, where no disk can hold the whole backup.

relay.py serve DIR IP PORT   Runs beside the first shard.
relay.py begin DIR URL       Gives another machine's directory the first step, after which its shards copy.
relay.py end DIR URL         Gives the first shard that machine's ranges. Each of their parts and indexes stays where it
                             is, and the first shard gets a file of zeros that has its length and takes no room.

So the first shard can add restore points, and its own slots can be restored. The server has no authentication.
"""

import json
import re
import sys
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

FIRST_STEP = "step-0000000000"
NAME = re.compile(r"(range|index|part)-\d{10}-[0-9a-f]{16}(\.age)?")


def create(path: Path, content: str | int) -> None:
    """Gives a new file this text, or this length."""
    staged = path.with_name(".staged-relay")
    with staged.open("w") as file:
        if isinstance(content, str):
            file.write(content)
        else:
            file.truncate(content)
    staged.rename(path)


def serve(directory: Path, ip: str, port: int) -> None:
    class Handler(BaseHTTPRequestHandler):
        def answer(self, body: bytes) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self) -> None:
            self.answer((directory / FIRST_STEP).read_bytes())

        def do_POST(self) -> None:
            files = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            # A range comes after its parts.
            for name in sorted(filter(NAME.fullmatch, files)):
                if not (directory / name).exists():
                    create(directory / name, files[name])
            self.answer(b"")

    HTTPServer.request_queue_size = 1024
    HTTPServer((ip, port), Handler).serve_forever()


def main(step: str, path: str, *rest: str) -> None:
    directory, call = Path(path), build_opener(ProxyHandler({})).open
    if step == "serve":
        serve(directory, rest[0], int(rest[1]))
    elif step == "begin":
        directory.mkdir(parents=True, exist_ok=True)
        create(directory / FIRST_STEP, call(rest[0]).read().decode())
    elif step == "end":
        files = {
            it.name: it.read_text() if it.match("range-*") else it.stat().st_size
            for it in directory.iterdir()
            if NAME.fullmatch(it.name)
        }
        call(rest[0], json.dumps(files).encode()).read()
    else:
        sys.exit(__doc__)


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
