"""Which peer has which role, as a function of the registry and the link rates."""
