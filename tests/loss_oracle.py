"""Seeded rosters, and the losses that docs/guarantees.md tolerates. It imports no placement."""

from tallynet.protocol.genesis import Member

RATE_MIXES = (
    [0],
    [256] * 2 + [1_000] * 5 + [5_000] * 3,
    [256, 5_000, 5_000, 5_000],
    range(100, 9_000, 7),
)
DRAW_COUNT = 20  # of each kind of loss that leaves a choice


def draw_roster(random, peer_count):
    """Return members. The servers are random peers, or the fastest, and may form cohorts."""
    server_count = max(2, round(peer_count * random.choice([0.15, 0.3, 0.4, 0.45, 0.7, 1])))
    rates = random.choices(random.choice(RATE_MIXES), k=peer_count)
    cohorts = random.choices("abcdefgh"[: random.choice([1, 1, 2, 4, 8])], k=peer_count)
    if (order := random.choice(["random", "fast_servers", "equal_servers"])) == "fast_servers":
        rates.sort(reverse=True)
    elif order == "equal_servers":
        rates[:server_count] = [20_000] * server_count
    if random.random() < 0.4:
        cohorts.sort()
    return [
        Member(index, b"", "", 0, rates[index], 0, cohorts[index], index < server_count)
        for index in range(peer_count)
    ]


def draw_absent_servers(random, members):
    """Return up to 30% of the peers, but under half of the servers: adjacent ones, or any."""
    servers = [member.index for member in members if member.accepts_inbound]
    count = round(len(servers) * random.choice([0, 0.04, 0.08, 0.2, 0.45]))
    count = min(count, len(members) * 3 // 10, (len(servers) - 1) // 2)
    if random.random() < 0.5:
        return set(random.sample(servers, count))
    start = random.choice([0, len(servers) - count])
    return set(servers[start : start + count])


def list_losses(random, members, running, allows_any_servers):
    """Return sets of servers of `running`. With `allows_any_servers`, some are arbitrary."""
    servers = {m.index for m in members if m.accepts_inbound and m.index in running}
    peer_count = len(members) * 3 // 10
    limit = min(max(1, min(peer_count, len(servers) * 3 // 4)), len(servers) - 1)
    orders = [[server] for server in random.sample(sorted(servers), min(len(servers), DRAW_COUNT))]
    for _ in range(DRAW_COUNT):
        shuffled = random.sample(members, len(members))
        if len({member.uplink_kbps for member in members}) > 1:
            fastest = sorted(shuffled, key=lambda member: -member.uplink_kbps)
            orders.append([member.index for member in fastest[:peer_count]])
        if len(cohorts := sorted({member.cohort for member in members})) > 1:
            orders += [[m.index for m in shuffled if m.cohort == c][:peer_count] for c in cohorts]
        if allows_any_servers:
            orders.append([member.index for member in shuffled if member.index in servers])
    losses = (frozenset([peer for peer in order if peer in servers][:limit]) for order in orders)
    return list(dict.fromkeys(losses))
