# hang-421: keepers listed all shares for each request

## Found

In the same run as [hang-420](hang-420-erasure-stops-the-votes.md). During the fold of 607,000 votes, `BlobStore.list_indices` took 80% of every server's event loop, for minutes.

## Cause

Each `StoreBlob` built the index of all shares of its round, to read one entry.

## Fix

The store keeps that index for four rounds. A deletion or a damaged row discards it.

## Test

`test_keeper_lists_its_shares_once_until_one_is_lost`.

## Not covered

A read of a blob still scans the names of its round. Reads of blobs use the index since [limits-8](limits-8-expiry-in-one-event.md).
