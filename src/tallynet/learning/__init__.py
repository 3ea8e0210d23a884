"""Models that vote and distill, and the loop that connects them to a peer."""

from tallynet.learning.bridge import Bridge
from tallynet.learning.feature_learner import FeatureLearner
from tallynet.learning.learner import Learner
from tallynet.learning.task import Task
from tallynet.learning.training_loop import TrainingLoop

__all__ = ["Bridge", "FeatureLearner", "Learner", "Task", "TrainingLoop"]
