"""Components that several roles use. No service imports another."""
