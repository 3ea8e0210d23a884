"""The files of published tasks, and who is ready for the next one. See docs/changes.md."""
