"""Values that are stored or hashed. Their encoding is part of the disk format."""
