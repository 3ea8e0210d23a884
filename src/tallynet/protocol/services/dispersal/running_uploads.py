"""Lets an upload outlast a checkpoint, so that a slow voter need not send its vote again.

The attempt and its codec continue, so the delegate disperses the vote at the new height. The voter
relies on that if its delegate is a holder of its new cell, with as many slices; see
`Uploader.continue_upload`.
"""

from msgspec.structs import replace

from tallynet.protocol.chain.history import History
from tallynet.protocol.messages.dispersal import Upload, UploadPart

AnyUpload = Upload | UploadPart


class RunningUploads:
    def __init__(self, index: int, history: History) -> None:
        self._index = index
        self._history = history
        # The last ones of the current height, by voter and by the lowest index of a part.
        self._uploads: dict[tuple[int, int | None], AnyUpload] = {}

    def record_upload(self, voter: int, upload: AnyUpload) -> None:
        index = min(upload.fragments) if isinstance(upload, UploadPart) else None
        self._uploads[voter, index] = upload

    def renew_upload(self, voter: int, upload: AnyUpload) -> AnyUpload | None:
        """Return `upload` for the current height, if it is of the one that a checkpoint ended."""
        epoch = self._history.epoch
        if not epoch.attempt_height <= upload.height == epoch.height - 1:
            return None
        cell = epoch.layout.get_cell(voter)
        if cell is None or self._index not in cell.rule.members or voter in epoch.ledger.voters:
            return None
        if isinstance(upload, UploadPart):
            is_fitting = upload.slice_count == cell.slice_count
        else:
            is_fitting = not upload.split and len(upload.slices) in (1, cell.slice_count)
        return replace(upload, height=epoch.height) if is_fitting and voter != self._index else None

    def take_uploads(self) -> list[tuple[int, AnyUpload]]:
        """Call it after the height has changed. Return those that go on, with their voters."""
        uploads, self._uploads = self._uploads, {}
        renewed = ((voter, self.renew_upload(voter, item)) for (voter, _), item in uploads.items())
        return [(voter, upload) for voter, upload in renewed if upload is not None]
