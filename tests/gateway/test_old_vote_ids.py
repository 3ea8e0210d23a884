from tallynet.protocol.roles.gateway import old_vote_ids
from tallynet.protocol.roles.gateway.old_vote_ids import OldVoteIds


def build_admissions(voters):
    return {voter: voter.to_bytes(20) for voter in voters}


def test_least_recently_used_closed_set_is_evicted(monkeypatch):
    monkeypatch.setattr(old_vote_ids, "MAX_ID_COUNT", 6)
    ids = OldVoteIds()
    ids.add_ids(1, build_admissions([9, 3, 5]))
    ids.add_ids(2, build_admissions([3, 4]))
    assert ids.find_vote_id(1, 9) == (9).to_bytes(20)

    ids.add_ids(1, build_admissions([4, 7]))

    assert [voter for voter in range(12) if ids.find_vote_id(1, voter)] == [3, 4, 5, 7, 9]
    assert ids.find_vote_id(2, 3) is None
