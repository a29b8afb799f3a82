"""A wall clock for one process, which a stage can set wrong while that runs."""

from pathlib import Path

from rig import replace_file


class Clock:
    def __init__(self, file: Path) -> None:
        self.file = file
        self.set_error(0)
        # These words go before the process's command.
        self.prefix = [
            "env",
            "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
            f"FAKETIME_TIMESTAMP_FILE={file}",
            "FAKETIME_CACHE_DURATION=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
        ]

    def set_error(self, seconds: float) -> None:
        """It takes effect within two seconds."""
        replace_file(self.file, f"{seconds:+}\n")
