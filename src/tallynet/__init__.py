"""Serverless, exact plurality voting on labels, for federated distillation."""
