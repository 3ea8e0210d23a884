"""Every message between peers. A new tag or field order needs a new version; see versions.py.

Any message may be lost, repeated, delayed or reordered. The side that needs a result repeats its
request until it has the result.
"""
