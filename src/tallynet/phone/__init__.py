"""A phone of docs/voter-protocol.md. It runs no peer, and needs no process between its visits."""

from tallynet.phone.interface import Application, FinalLabels, Outcome, RefusedError, VisitReport
from tallynet.phone.phone import Phone

__all__ = ["Application", "FinalLabels", "Outcome", "Phone", "RefusedError", "VisitReport"]
