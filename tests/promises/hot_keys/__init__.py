"""The stage `hot-keys`."""
