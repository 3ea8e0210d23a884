"""A model whose parameters are one matrix."""

import numpy as np

from tallynet.learning.bridge import Architecture


class Matrix:
    def __init__(self, rows, changes):
        self.rows, self.changes = np.array(rows, np.float32), np.array(changes)

    def describe_architecture(self):
        return Architecture("matrix", *self.rows.shape, "")

    def measure_row_changes(self):
        return self.changes

    def get_rows(self, indices):
        return self.rows[indices]

    def set_rows(self, indices, rows):
        self.rows[indices] = rows
