"""Every message between peers. A change of a tag or of the field order raises `WIRE_VERSION`.

Any message may be lost, repeated, delayed or reordered. The side that needs a result repeats its
request until it has the result.
"""
