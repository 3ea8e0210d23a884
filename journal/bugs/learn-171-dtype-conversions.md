# learn-171: `TorchLearner` changed the meaning of its inputs by converting them

- **Found by:** the tester of the clients, a model, on real processes.
- **Symptom:** With a module that scales only uint8, float rows with uint8 probes gave 76% right labels, and the reverse 10%, against 96%.
  An int8 first parameter truncated all features. A learner without rows was refused on integer probes, uint16 token ids failed in round 1, and a sparse buffer raised an error without its name.
- **Cause:** learn-101 inferred the input dtype from the private rows. Floats got the first parameter's dtype. A fit concatenates rows and probes, which promotes one of them.
- **Fix:** The module decides. Integers keep their dtype, as in 0.2.0; only if the module fails on it, they become int64, or else floats.
  Floats get the dtype of the first parameter that is not quantized. If the promotion changes the logits of a batch (of any row, since learn-210), the constructor refuses the mix; `TrainingLoop` repeats that check on the fitted module.
  Such a program was already wrong in 0.2.0, which gave the same values to the module in both dtypes. Sparse and quantized tensors are refused by name.
- **Rejected:** Separate batches for each dtype. They suit a module that scales only uint8, but not one in which `x - 128` wraps around, and the adapter cannot tell the two apart.
- **Cost:** Up to three more forward passes of one batch for each call with integers.
- **Test:** `tests/learning/test_module_inputs.py`. Its assertion that a learner without rows is refused contradicted the manual; it now requires that learner to abstain and distill.
