# A participation target above the quorum

Where votes trickle in over hours, a round closes at exactly 60%, with the peers that woke first.
That can leave out a time zone. `Settings.target_participation_percent` and `target_timeout_seconds`
are stored in the genesis for this purpose.
