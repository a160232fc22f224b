# Which models `parallelize` accepts

## Problem

A process computes an expert with its own copy of Transformers' experts function, since it has only single experts' tensors. `parallelize` accepted any module with the experts interface.
Transformers 5.27 added a flag for a norm after each expert, and two families then had errors of 50% and 78% (CN402). Tied experts (CN520) and subclassed models (CN521) were accepted in the same way.

## Options

| Option | Result |
|---|---|
| Reject the new flag | Fixes two families, and misses the next flag and users' own experts. Not built |
| Apply the norm | Both norms have parameters, which would be outside the experts' digests, versions and gradients. Not built |
| List the accepted classes | Rejects each new family, although 58 of the 74 classes in 5.27 have the same attributes and flags. Not built |
| Compare with the model's weights | A process that reads a directory never has a whole layer. Not built |
| Compare with random weights | Chosen |

## Design

Before any change, `parallelize` requires that an experts module has exactly the known projections, and that none is tied. It then calls the module's `forward` with four tokens, whose scales range from 0.25 to 16 to reach clamps:
once with random weights and the class's own code, and once without parameters and with the connector's function. Both run in evaluation and in training mode, and must agree within 2^-6.

The second call goes through Transformers' dispatch, so it also shows that the replacement takes effect. Code that wraps the dispatch runs in both calls, and stays in effect afterwards.
The random experts are overlapping views of one buffer, so the test takes the memory of about one expert in float32. Layers with equal classes, attributes and shapes are tested once.

Of the 74 experts classes in Transformers 5.27, all pass except Ergo's and Muse Spark's. All 55 of 5.17 pass.

## Limits

It is a test, and no proof: it uses the first and the last expert, and misses a difference below the tolerance. It does not see a change to the module after `parallelize`.
