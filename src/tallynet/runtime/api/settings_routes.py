"""The routes about what the operator's orders change: the settings of each round."""

from collections.abc import Sequence

from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.settings_history import apply_changes, decode_changes
from tallynet.runtime.api.bodies import RoundSettings
from tallynet.runtime.api.diagnosis import explain_status
from tallynet.runtime.api.endpoints import Endpoint
from tallynet.runtime.api.exchange import ApiError, Request, Response, build_json_response
from tallynet.runtime.api.parameters import parse_query_number
from tallynet.runtime.api.router import Route
from tallynet.runtime.driver import Driver


class SettingsRoutes:
    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._peer = driver.peer

    def list_routes(self) -> list[Route]:
        return [Route(Endpoint.GET_SETTINGS, self.get_settings)]

    async def get_settings(self, request: Request) -> Response:
        open_round = self._peer.last_final_round + 1
        round_number = parse_query_number(request, "round", open_round)
        if not self._driver.is_ready:  # it may lack the newest orders
            explanation = explain_status(self._driver.get_status())
            raise ApiError(503, "catching_up", f"the peer is catching up: {explanation}")
        if round_number > open_round:
            raise ApiError(404, "round_not_open", f"round {round_number} is not open yet")
        history = self._peer.keyring.settings
        settings, announced = history.get_settings(round_number), None
        if history.announced_task is not None:
            announced = apply_changes(history.newest_settings, history.task_orders[-1][0].changes)
        return build_json_response(RoundSettings(round_number, settings, history.orders, announced))


def check_last_order(driver: Driver, orders: Sequence[KeyOrder]) -> None:
    """Refuse a signed settings order that would have no effect, before a decision records it."""
    keyring, order = driver.peer.keyring, orders[-1]
    for earlier in orders[:-1]:  # no `Final` judges signed reads, unlike the other settings
        is_new = earlier.sequence > keyring.sequence
        if is_new and (reason := _explain_signed_reads_refusal(driver, earlier)):
            message = (
                f"the earlier order {earlier.sequence} requires signed reads: {reason}. Repeat "
                "`tallynet settings set --signed-reads`, which withdraws a refused order"
            )
            raise ApiError(422, "invalid_order", message)
    if order.action != "configure":
        return
    if order in keyring.orders:
        message = f"order {order.sequence} is replayed: a decision has already recorded it"
        raise ApiError(409, "replayed_order", message)
    if reason := driver.requests.find_order_refusal(keyring.select_orders(orders)):
        raise ApiError(422, "invalid_order", reason)
    if reason := _explain_signed_reads_refusal(driver, order):
        raise ApiError(422, "invalid_order", reason)


def _explain_signed_reads_refusal(driver: Driver, order: KeyOrder) -> str:
    is_required = driver.peer.keyring.settings.newest_settings.requires_signed_reads
    if order.action != "configure" or is_required or not driver.peer.registry.phones:
        return ""
    if not decode_changes(order).get("requires_signed_reads"):
        return ""
    if (gateway := driver.peer.gateway) is None:
        return "only a listed gateway knows which phones sign their reads; submit the order there"
    return gateway.access.explain_order_refusal()
