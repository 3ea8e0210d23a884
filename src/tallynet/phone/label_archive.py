"""An application that keeps the labels of each final round in a file."""

import contextlib
import functools
import hashlib
import io
import os
import zipfile
from pathlib import Path

import numpy as np

from tallynet.errors import OperatorError
from tallynet.phone.interface import FinalLabels, LabelStore
from tallynet.runtime.directory import CONFIG_NAME, STATE_NAME, load_peer_config
from tallynet.runtime.files import (
    create_private_directory,
    is_existing_path,
    replace_file,
    sync_directory,
)

ARCHIVE_NAME = "labels"
_CHECKSUM_LENGTH = 64  # the ZIP comment is the hexadecimal SHA-256 of all bytes before it
_END_RECORD_SIGNATURE, _END_RECORD_BYTES = b"PK\5\6", 22


class DamagedLabelsError(OperatorError):
    def __init__(self, path: Path, cause: Exception) -> None:
        super().__init__(f"{path} is damaged ({cause}); a visit of a learner fetches it again")
        self.path = path


class LabelArchive(LabelStore):
    """Writes `state/labels/ROUND.npz` in `phone_directory`, with the fields of `FinalLabels`."""

    def __init__(self, phone_directory: Path) -> None:
        self._config_path = phone_directory / CONFIG_NAME
        self._directory = phone_directory / STATE_NAME / ARCHIVE_NAME
        self._first_void_round: int | None = None  # until the files from it on are deleted

    def accept_labels(self, labels: FinalLabels) -> None:
        """It applies `retained_label_rounds`, but keeps the rounds that a learner still needs."""
        create_private_directory(self._directory.parent)
        create_private_directory(self._directory)
        replace_file(self.get_path(labels.round_number), _encode_labels(labels))
        if self._retained_count is not None:
            first_kept_round = labels.round_number - self._retained_count + 1
            if (learned_round := self.get_last_learned_round()) is not None:
                first_kept_round = min(first_kept_round, learned_round)
            for number in self._list_rounds():
                if number < first_kept_round:
                    self.get_path(number).unlink()

    def discard_rounds(self, first_round: int) -> None:
        self._first_void_round = first_round = min(
            first_round, self._first_void_round or first_round
        )
        for round_number in sorted(self._list_rounds(), reverse=True):
            if round_number >= first_round:
                self.get_path(round_number).unlink(missing_ok=True)
        if is_existing_path(self._directory):
            sync_directory(self._directory)
        self._first_void_round = None

    def find_last_round(self) -> int:
        return max(self._list_rounds(), default=0)

    def read_labels(self, round_number: int) -> FinalLabels | None:
        """Raise `DamagedLabelsError` if the file is damaged or unreadable."""
        if self._first_void_round is not None and round_number >= self._first_void_round:
            return None
        path = self.get_path(round_number)
        try:
            labels = _decode_labels(path.read_bytes())
            if labels.round_number != round_number:
                raise ValueError(f"its round_number is {labels.round_number}")
        except FileNotFoundError:
            return None
        except (OSError, ValueError) as error:
            raise DamagedLabelsError(path, error) from error
        return labels

    def get_path(self, round_number: int) -> Path:
        return self._directory / f"{round_number}.npz"

    @functools.cached_property
    def _retained_count(self) -> int | None:
        """Without a readable `peer.json`, it keeps every round."""
        with contextlib.suppress(OperatorError):
            return load_peer_config(self._config_path.parent).retained_label_rounds
        return None

    def _list_rounds(self) -> list[int]:
        """`Path.glob` would take an I/O error for an empty directory."""
        names = os.listdir(self._directory) if is_existing_path(self._directory) else []
        stems = (name.removesuffix(".npz") for name in names if name.endswith(".npz"))
        return list(map(int, filter(str.isdecimal, stems)))


def _decode_labels(content: bytes) -> FinalLabels:
    """Raise `ValueError` for damage. A file of release 0.3.0 has only the CRCs of its members."""
    end_record = content[-_END_RECORD_BYTES:]
    has_checksum = not end_record.startswith(_END_RECORD_SIGNATURE)
    if has_checksum and content != _append_checksum(content[:-_CHECKSUM_LENGTH]):
        raise ValueError("its checksum does not match")
    try:
        with zipfile.ZipFile(io.BytesIO(content)) as archive:
            # `numpy.load` can stop before the end of a member, where its CRC is checked.
            members = {Path(name).stem: archive.read(name) for name in archive.namelist()}
    except Exception as error:  # each decompressor that a damaged header selects has its own type
        raise ValueError(repr(error)) from error
    if not has_checksum and len(members) != int.from_bytes(end_record[10:12], "little"):
        raise ValueError("its ZIP directory is incomplete")
    arrays = {name: np.load(io.BytesIO(member)) for name, member in members.items()}
    fields = {name: array if array.ndim else array.item() for name, array in arrays.items()}
    return FinalLabels._make(map(fields.get, FinalLabels._fields))


def _append_checksum(content: bytes) -> bytes:
    return content + hashlib.sha256(content).hexdigest().encode()


def _encode_labels(labels: FinalLabels) -> bytes:
    """`numpy.savez_compressed` has a fixed level, which takes six times as long to save 7%."""
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        archive.comment = bytes(_CHECKSUM_LENGTH)
        for name, value in labels._asdict().items():
            if value is not None:
                with archive.open(f"{name}.npy", "w") as file:
                    np.save(file, value, allow_pickle=False)
    return _append_checksum(content.getvalue()[:-_CHECKSUM_LENGTH])
