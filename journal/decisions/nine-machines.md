# A million phones on nine machines

## The question

Do nine servers of 8 cores, in three zones, serve 1,000,000 phones exactly, at 1,000 visits a second, also while the leader is killed or a zone is cut off?

One machine of 32 cores cannot answer that. The servers alone have 72 cores, the phones' TLS and signatures need about 30 more, and on loopback neither the
servers' links nor their separate disks show. The smallest cluster for it is the nine servers and four load machines of 8 cores each.
