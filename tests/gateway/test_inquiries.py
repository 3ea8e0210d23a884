"""A vector that the servers have denied having is not stored afterwards."""

from tallynet.protocol.messages.dispersal import StoreFragments
from tallynet.protocol.messages.gateway import PhoneUpload
from tallynet.protocol.services.dispersal.vote_quota import MAX_VECTORS_PER_VOTER
from tallynet.voter_protocol.statements import Inquiry
from tests.gateway.simulated import NETWORK_ID, Fleet
from tests.simulation.support import count_sent_messages, deliver_message


def test_delegate_ignores_an_upload_that_arrives_after_its_denial():
    fleet = Fleet(server_count=9, phone_count=18, holders_per_cell=3)
    simulation, phone, delayed = fleet.simulation, fleet.phones[0], []
    holders = simulation.chain.epoch.layout.get_cell(phone.index).holders
    gateway = min(set(fleet.servers) - set(holders))

    def delay_uploads(_, delegate, frame):
        delayed.extend((delegate, item) for item in frame if type(item) is PhoneUpload)
        frame[:] = [item for item in frame if type(item) is not PhoneUpload]

    simulation.hooks.on_send.insert(0, delay_uploads)
    assert fleet.send_request(phone, gateway, fleet.build_vote(phone, 1)).code == "unavailable"
    delegate, upload = delayed[0]
    inquiry = Inquiry(NETWORK_ID, 1, phone.index, upload.vote_id)
    request = phone.build_signed_request("inquiry", inquiry)
    assert fleet.send_request(phone, gateway, request).code == "200"
    counts = count_sent_messages(simulation)

    deliver_message(simulation, gateway, delegate, upload)
    fleet.advance_time(10)

    assert not counts[StoreFragments]


def test_servers_remember_a_bounded_number_of_denials_for_each_phone():
    fleet = Fleet(server_count=4, phone_count=12)

    def send_inquiry(phone, number):
        inquiry = Inquiry(NETWORK_ID, 1, phone.index, number.to_bytes(20))
        return fleet.send_request(phone, 0, phone.build_signed_request("inquiry", inquiry)).code

    codes = [send_inquiry(fleet.phones[0], i + 1) for i in range(MAX_VECTORS_PER_VOTER + 2)]

    assert codes == ["200"] * MAX_VECTORS_PER_VOTER + ["202"] * 2
    assert send_inquiry(fleet.phones[0], 1) == send_inquiry(fleet.phones[1], 1) == "200"
