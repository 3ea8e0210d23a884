"""The counterpart of clients/java/examples/CommandLinePhone.java, with the same output."""

import sys
from pathlib import Path

import numpy as np

from tallynet.errors import OperatorError
from tallynet.phone import Application, Phone, RefusedError
from tallynet.voter_protocol.statements import Task


class DirectoryApplication(Application):
    def __init__(self, directory):
        self.directory, self.lines = directory, []

    def accept_labels(self, labels):
        np.savetxt(self.directory / f"labels-{labels.round_number}.txt", [labels.labels], "%d")
        self.lines.append(f"labels {labels.round_number} {labels.participant_count}")

    def compute_vote(self, round_number):
        path = self.directory / f"vote-{round_number}.txt"
        return np.loadtxt(path, np.int32) if path.exists() else None

    def discard_rounds(self, first_round):
        self.lines.append(f"discard {first_round}")

    def accept_participation(self, round_number, is_counted):
        self.lines.append(f"{'counted' if is_counted else 'not_counted'} {round_number}")

    def report_violation(self, description, certificates):
        self.lines.append(f"violation {len(certificates)}")


def run_command(_, directory, probe_count, class_count, timeout, backlog=None):
    application = DirectoryApplication(Path(directory))
    try:
        phone = Phone(directory, Task(int(probe_count), int(class_count), ""))
        result = phone.run_visit(application, float(timeout), backlog).outcome.name
    except RefusedError as error:
        result = f"REFUSED {error.code}"
    except OperatorError as error:
        result = f"ERROR {error}"
    return [*application.lines, result]


if __name__ == "__main__":
    print(*run_command(*sys.argv[1:]), sep="\n")
