# CN522: the default `model_id` omits the experts' activation

## Found by

Independent testing of the connectors.

## Symptom

Processes with equal weights and different `hidden_act` served one step. The logits had a relative error of 0.49.

## Cause

The id hashed only the weights.

## Fix

The id also hashes the classes and public attributes of each experts module and its activation. Versions are still named after the hash of the weights alone, so stored ones stay readable.

## Cost

The default id changes, so all processes of a job upgrade together.

## Test

`test_models_that_differ_in_the_activation_serve_no_sum_together` in `tests/pytorch/test_python_torch_model_families.py`.
