# Prior work

## What was read

| work | opened | not opened |
| --- | --- | --- |
| Achanta and Reed, *TallyTrain: Communication-Efficient Federated Distillation*, arXiv 2607.00173v1 | the abstract and the first paragraphs of the introduction | the rest of its 27 pages: protocol, topology, experiments and the bridge's parameters |
| Abourayya et al., *Little is Enough: Boosting Privacy by Sharing Only Hard Labels in Federated Semi-Supervised Learning* (FedCT), arXiv 2310.05696v4 | the abstract, the start of the introduction, the README of `kampmichael/federatedcotraining`, and the README of a Flower implementation that restates its algorithm | the method, the proofs and the experiments |

Only excerpts of the papers were available. tallynet reproduces no result of either, and nothing here
claims that a paper lacks a feature.

**TallyTrain** has each peer send its top class per probe, in ceil(log2 C) bits. It reports that on
non-IID data a majority vote can beat averaged soft labels, because it discards the confident errors of
weak peers, with up to 1,000 times less traffic. A bridge variant adds sparse parameter merges, and is
reported to dominate the tested settings of FedAvg, FedProx and FedDF.

**FedCT** has clients send hard labels for a public unlabeled set to a server, which returns a consensus.
Clients train on it together with their private data. It reports better empirical privacy than sharing
parameters or soft labels at similar accuracy, and admits models without gradients, such as trees. The
authors' README names a convergence result, and differential privacy through an XOR mechanism.

## Adopted

- One class index per public probe as the vote, and the most frequent class as the label (both).
- Training on the labels together with private data, with no assumption about the model (FedCT). The
  protocol sees only class indices.
- ceil(log2 C) bits a probe (TallyTrain), but as the worst case and with one more value for abstention.
  Compression brings a `keyboard` vote to 2.6 bits a probe; see `codec.md`.
- The bridge as an option only (TallyTrain). In the one setting that the project's learning study
  tried, sparse merges left global accuracy at 18.0% and cost 0.8 to 3.4 MB of download.

## Rejected

- FedCT's server: the requirements allow no coordinator.
- A vote on every probe. In the learning study, peers without evidence outvote those that have it, and
  one class takes 63% of the labels. Voters may abstain.
- Noise for differential privacy. A voter can add it before submitting, but tallynet adds none and
  claims no privacy guarantee: holders see slices of individual votes.
