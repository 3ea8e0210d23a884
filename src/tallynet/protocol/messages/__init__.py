"""Every message between peers. Tags and field order are the wire format: never change them.

Any message may be lost, repeated, delayed or reordered. The side that needs a result repeats its
request until it has the result.
"""
