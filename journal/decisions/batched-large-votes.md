# Large votes in a burst

## Problem

A medium holder sent its own large vote in 100 frames, over connections that it opened only for that. A traced round of 1,000 peers had 96,000 frames of fragments.

## Design

Fast delegates disperse those votes too, several in each frame (`placement/delegation.py`, `services/dispersal/vote_batch.py`).
