# A gateway's worker processes
