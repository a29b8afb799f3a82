"""The stage `deep-pipelines`."""
