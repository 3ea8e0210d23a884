"""An application that keeps the labels of each final round in a file."""

import io
import zipfile
import zlib
from pathlib import Path

import numpy as np

from tallynet.errors import OperatorError
from tallynet.phone.interface import FinalLabels, LabelStore
from tallynet.runtime.directory import STATE_NAME
from tallynet.runtime.files import create_private_directory, replace_file, sync_directory

ARCHIVE_NAME = "labels"


class LabelArchive(LabelStore):
    """Writes `state/labels/ROUND.npz` in `phone_directory`, with the fields of `FinalLabels`."""

    def __init__(self, phone_directory: Path, retained_count: int | None = None) -> None:
        """With `retained_count`, the labels of a round delete those that are that much older."""
        self._directory = phone_directory / STATE_NAME / ARCHIVE_NAME
        self._retained_count = retained_count

    def accept_labels(self, labels: FinalLabels) -> None:
        create_private_directory(self._directory.parent)
        create_private_directory(self._directory)
        replace_file(self.get_path(labels.round_number), _encode_labels(labels))
        for number in self._list_rounds() if self._retained_count else ():
            if number <= labels.round_number - (self._retained_count or 0):
                self.get_path(number).unlink()

    def discard_rounds(self, first_round: int) -> None:
        for round_number in range(self.find_last_round(), first_round - 1, -1):
            self.get_path(round_number).unlink(missing_ok=True)
        if self._directory.exists():
            sync_directory(self._directory)

    def find_last_round(self) -> int:
        return max(self._list_rounds(), default=0)

    def read_labels(self, round_number: int) -> FinalLabels | None:
        if not (path := self.get_path(round_number)).exists():
            return None
        try:
            with np.load(path) as arrays:
                fields = {name: a if a.ndim else a.item() for name, a in arrays.items()}
            return FinalLabels._make(map(fields.get, FinalLabels._fields))
        except (ValueError, EOFError, zipfile.BadZipFile, zlib.error) as error:
            raise OperatorError(f"{path} is damaged ({error}); delete it to skip it") from error

    def _list_rounds(self) -> list[int]:
        stems = (path.stem for path in self._directory.glob("*.npz"))
        return list(map(int, filter(str.isdecimal, stems)))

    def get_path(self, round_number: int) -> Path:
        return self._directory / f"{round_number}.npz"


def _encode_labels(labels: FinalLabels) -> bytes:
    """`numpy.savez_compressed` has a fixed level, which takes six times as long to save 7%."""
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        for name, value in labels._asdict().items():
            if value is not None:
                with archive.open(f"{name}.npy", "w") as file:
                    np.save(file, value, allow_pickle=False)
    return content.getvalue()
