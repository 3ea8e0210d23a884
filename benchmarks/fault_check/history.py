"""A history whose registry, settings and tasks follow from its decisions, and which has phones."""

import math
from collections import defaultdict
from dataclasses import replace
from functools import cached_property
from pathlib import Path

import msgspec

from benchmarks.fault_check.chain import Chain, Outcome
from benchmarks.fault_check.clocks import remove_offset
from benchmarks.fault_check.scenarios import Scenario
from benchmarks.fault_check.tasks import Task
from benchmarks.harness.history import Event, Exchange, History, Run, read_history_files
from benchmarks.harness.workload import Workload, compute_acceptor_quorum


class FleetHistory(History):
    @cached_property
    def chain(self) -> Chain:
        genesis, *decisions = (bytes.fromhex(event["content"]) for event in self.events["chain"])
        chain = Chain.from_genesis(genesis)
        for decision in decisions:
            chain.add_decision(decision)
        for decision in chain.decisions:
            decision.proposed_time = self.correct_time(decision.proposed_time)
        return chain

    def correct_time(self, peer_time: float) -> float:
        return remove_offset(peer_time, self.events["run"][0]["time"])

    def get_quorum_time(self, round_number: int) -> float:
        """Without a record, it is the time of the decision."""
        time = self.records.get(round_number, {}).get("quorum_time")
        return self.correct_time(time or self.chain.finals[round_number].proposed_time)

    def list_abort_times(self, round_number: int) -> list[float]:
        decisions = [d for d in self.chain.decisions if d.round_number == round_number]
        return [d.proposed_time for d in decisions if d.outcome is Outcome.ABORT]

    def get_servers(self, round_number: int) -> set[int]:
        decisions = [d for d in self.chain.decisions if d.round_number == round_number]
        return {peer for d in decisions for peer in d.acceptors if self.scenario.is_server(peer)}

    @cached_property
    def scenario(self) -> Scenario:
        return msgspec.convert(self.events["run"][0]["scenario"], Scenario)

    def get_task(self, round_number: int) -> Task:
        return Task.from_settings(self.chain.get_settings(round_number))

    def get_workload(self, round_number: int) -> Workload:
        return self.get_task(round_number).build_workload()

    def get_registered_peers(self, round_number: int) -> set[int]:
        return set(self.chain.finals.get(round_number, self.chain).registered)

    def has_quorum(self, round_number: int, peers: set[int]) -> bool:
        registered = self.get_registered_peers(round_number)
        percent = max(60, self.chain.get_settings(round_number)["quorum_percent"])
        return 100 * len(peers & registered) >= percent * len(registered)

    def has_acceptor_quorum(self, round_number: int, peers: set[int]) -> bool:
        acceptors = self.chain.finals.get(round_number, self.chain).acceptors
        return len(peers & acceptors) >= compute_acceptor_quorum(len(acceptors))

    def select_phone_requests(self, route: str) -> list[Event]:
        return [event for event in self.events["phone"] if event["route"] == route]

    def select_certified_requests(self, *kinds: str) -> list[Event]:
        return [e for e in self.events["phone"] if e.get("certificate", {}).get("kind") in kinds]

    @cached_property
    def submissions(self) -> dict[tuple[int, int], list[Exchange]]:
        """They include the phones' votes. After a 503, such a vote may still take effect."""
        submissions = defaultdict(list, super().submissions)
        requests = [e for e in self.select_phone_requests("vote") if not 400 <= e["status"] < 500]
        for event in requests + [e for e in self.events["java"] if e["call"] == "vote"]:
            time = event.get("request_time", event["time"])
            vote = Exchange(event["voter"], "vote", event["round"], time)
            vote.variant, vote.digest = event["variant"], event["digest"]
            submissions[vote.round, vote.peer].append(vote)
        return dict(submissions)

    @cached_property
    def first_use_times(self) -> dict[int, float]:
        """By round, when a peer or a phone first saw it as final, or had a later vote admitted."""
        times = defaultdict(lambda: math.inf, self.final_times)
        uses = [(vote.round - 1, vote.reply_time) for vote in self.select_replies("vote")]
        for event in self.select_certified_requests("FINL", "RCPT"):
            certificate = event["certificate"]
            uses.append((certificate["round"] - (certificate["kind"] == "RCPT"), event["time"]))
        for number, time in uses:
            times[number] = min(times[number], time)
        return dict(times)

    def compute_last_possible_round(self, time: float) -> int:
        """No later round can have been decided at `time`, since it lacked a vote."""
        return max((n for n in self.records if self.get_last_submit_time(n) <= time), default=0)


def load_history(directory: Path) -> FleetHistory:
    exchanges, faults, events = read_history_files(directory)
    (event,) = events["run"]
    scenario = msgspec.convert(event["scenario"], Scenario)
    links = scenario.list_links()[: scenario.peer_count]
    workload = replace(Task(0, 0, "").build_workload(), links=links)
    run = Run(event["name"], scenario.peer_count, event["seed"])
    return FleetHistory(run, workload, exchanges, faults, events)
