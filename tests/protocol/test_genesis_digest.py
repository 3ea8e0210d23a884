from tallynet.protocol.genesis import Genesis, Settings
from tallynet.simulation.scenario import build_member


def test_integer_timeout_keeps_the_digest_through_decoding():
    genesis = Genesis(Settings(straggler_timeout_seconds=30), bytes(32), (build_member(0),))
    assert Genesis.decode_record(genesis.encoded).compute_digest() == genesis.compute_digest()
