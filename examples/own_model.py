"""A nearest-neighbor classifier joins a network. examples/README.md lists its input files."""

import numpy as np

from tallynet.client import Client
from tallynet.learning import FeatureLearner, Task, TrainingLoop


class NearestNeighbor(FeatureLearner):
    def fit_model(self, features, targets):
        self.rows, self.classes = features.astype(float), targets  # integers would wrap around

    def predict_classes(self, features):
        return self.classes[np.linalg.norm(features[:, None] - self.rows, axis=2).argmin(axis=1)]


task = Task(np.load("probes.npy"), class_names=np.load("class_names.npy"))
model = NearestNeighbor(**np.load("private.npz"), task=task)
TrainingLoop(model, task, Client.from_peer_directory("peer"), "checkpoint.npz").run_until(3)
