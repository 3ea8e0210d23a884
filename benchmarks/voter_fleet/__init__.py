"""A fleet of sleeping phones against real servers; see README.md in this directory."""
