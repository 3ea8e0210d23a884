# hang-420: the erasure of a large sum's votes stopped all voting

## Found

With 1,000,000 phones on nine servers. After a checkpoint had recorded a sum of about 150,000 further votes, voting stopped for 50 s, and three servers were silent for a minute.

## Cause

The decision's commit deleted all of those votes, and SQLite overwrites each deleted page twice. Every later write waited for that commit. This is an inference from the timing and from `write_stalled`; no profile covers that minute.

## Fix

`VoteEraser` deletes about 4 MB with each commit, and pauses between two. A small round still goes with its decision. After a restart it examines the retained heights, so it stores no position.

## Test

`test_each_commit_erases_a_limited_part_of_the_votes`, with and without a restart.

## Not covered

Votes that expire without a sum are still deleted in one commit, as are the blob files of an expired round. Votes that expire without a sum are paced since [limits-8](limits-8-expiry-in-one-event.md).
