# Where the manual contradicted itself

- **Problem:** The list of promises, by a model, and the tester of a pilot named statements that another page, or the product, contradicts.
- **Decision:** Where the exception is a stated bound of the guarantees, the shorter statement now names it, and links there. No guarantee was weakened.

  | statement | what holds |
  | --- | --- |
  | An acknowledged vote counts; a restored peer detects it; a failure never costs a right answer. | Each has its bound in the guarantees. |
  | Rounds stop above 40% of losses. | Small networks and restarts stop earlier, and non-voting servers count among the 40%. |
  | Timeouts affect speed only. | They decide whether a late vote counts. |
  | A repeated vote gets its answer for ever. | A gateway answers for three decided rounds. |
  | A majority makes a result final. | It is the lower limit. |
  | Any request registers an expired phone. | It must be signed. |
  | An imported phone needs only its index. | Both libraries take a ticket. |
  | An enrollment key runs only `membership sign`. | It also issues tickets and imports phones. |
  | `cluster init` needs no option of the task. | Keyboards need those of `learn build`. |
