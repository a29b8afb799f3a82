"""The stage `any-command`."""
