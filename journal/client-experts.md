# Experts hosted by a client

## Problem

With the experts in one C++ client, `layer_cycle` had a time ratio of 1.87, against 1.02 with built-in
experts. It had been put down to CPU time, but the client used only 5 of the step's 141 CPU seconds.
