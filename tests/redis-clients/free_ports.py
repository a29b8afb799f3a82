"""Prints the first of COUNT free loopback ports in a row, below the ephemeral range."""

import random
import socket
import sys


def is_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
        return True


def main(count: int) -> None:
    for first in random.sample(range(20_000, 30_000), 100):
        if all(is_free(port) for port in range(first, first + count)):
            print(first)
            return
    sys.exit(f"found no {count} free ports in a row")


if __name__ == "__main__":
    main(int(sys.argv[1]))
