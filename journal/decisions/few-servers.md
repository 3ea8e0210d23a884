# Fleets with few servers

Where 90 or 95% of the peers are behind NAT, `vanishing_voters` took up to 44 s. No timer for a voter caused that: the rounds waited for the servers' uplinks, which were used unevenly.
