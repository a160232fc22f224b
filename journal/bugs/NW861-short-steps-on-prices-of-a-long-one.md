# NW861: short steps follow the prices of a long step with another hot expert

## Found by

An independent test of link loads on real processes.

## Symptom

Steps of 12 tokens had 1.2 to 1.43 after one of 64 tokens with another hot expert, and 0.8 otherwise.

## Cause

The long step's prices became the layer's, and 12 tokens are too few to show a source the difference.

## Fix

A long batch brings the sample of the short one before it, which stands for its source in the layer's demand. The case has 0.74 to 0.90. A second long step in a row still replaces the prices.

## Cost

One more sample from each source, when its steps become long.

## Test

`AdaptivePolicyTest.LongStepWithAnotherHotHostKeepsThePricesOfShortSteps`.
