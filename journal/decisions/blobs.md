# Blobs and their keepers

## Problem

A stored sum has 4 to 120 MB. It must survive the loss of 30% of the always-on peers, on 5 servers and on 1,000, without a fan-in that grows with the fleet.

## Decision

A sum is cut into blobs of up to 256 KB that are named by their SHA-256. A blob's hash selects one of 4 groups of up to 32 keepers, and any quarter of a group rebuilds it.
