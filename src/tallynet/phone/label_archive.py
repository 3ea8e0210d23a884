"""An application that keeps the labels of each final round in a file."""

import io
import zipfile
import zlib
from pathlib import Path

import numpy as np

from tallynet.errors import OperatorError
from tallynet.phone.interface import Application, FinalLabels
from tallynet.runtime.files import replace_file, sync_directory

ARCHIVE_NAME = "labels"


class LabelArchive(Application):
    """Writes `labels/ROUND.npz` in `phone_directory`, with the fields of `FinalLabels`."""

    def __init__(self, phone_directory: Path) -> None:
        self._directory = phone_directory / ARCHIVE_NAME

    def accept_labels(self, labels: FinalLabels) -> None:
        fields = {name: value for name, value in labels._asdict().items() if value is not None}
        np.savez_compressed(content := io.BytesIO(), allow_pickle=False, **fields)
        self._directory.mkdir(exist_ok=True)
        sync_directory(self._directory.parent)
        replace_file(self._get_path(labels.round_number), content.getvalue())

    def discard_rounds(self, first_round: int) -> None:
        for round_number in range(self.find_last_round(), first_round - 1, -1):
            self._get_path(round_number).unlink(missing_ok=True)
        if self._directory.exists():
            sync_directory(self._directory)

    def find_last_round(self) -> int:
        stems = (path.stem for path in self._directory.glob("*.npz"))
        return max(map(int, filter(str.isdecimal, stems)), default=0)

    def read_labels(self, round_number: int) -> FinalLabels | None:
        """Return None if the phone has skipped that round, or has not reached it."""
        if not (path := self._get_path(round_number)).exists():
            return None
        try:
            with np.load(path) as arrays:
                fields = {name: a if a.ndim else a.item() for name, a in arrays.items()}
            return FinalLabels._make(map(fields.get, FinalLabels._fields))
        except (ValueError, EOFError, zipfile.BadZipFile, zlib.error) as error:
            raise OperatorError(f"{path} is damaged ({error}); delete it to skip it") from error

    def _get_path(self, round_number: int) -> Path:
        return self._directory / f"{round_number}.npz"
