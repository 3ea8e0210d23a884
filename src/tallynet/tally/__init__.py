"""Vote compression, erasure coding and sparse histograms: pure functions on NumPy arrays.

The payloads are part of the disk and wire formats. Each file's docstring gives its layout:

- a vector: codec.py, whose first byte selects the mode;
- a slice of a vote, or labels without previous labels: delta.py and entropy.py;
- other labels, or a low-bandwidth voter's upload against its previous vote: changes.py;
- labels with count exponents: labels.py;
- a partial tally: tally_codec.py;
- a part of a stored tally: stored_codec.py;
- a parity fragment: erasure.py.

A slice decodes without the others. Its bytes are the same on every platform, because any peer that
has the vote may compute its parity.
"""
