# Measurements of 0.3.0

**Question:** With 1,000 peers, how long does the main job take on the released protocol, beside the previous release, the first working version and both baselines? Where does its time go, and which workloads does it still handle badly?
Each run needs 32 idle cores for three to five minutes, and the development machine is busy with the checks. So the runs are divided between two borrowed machines of that size. Only runs on the same machine are compared.
