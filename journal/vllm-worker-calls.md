# Calls of a vLLM worker

## Problem

An engine's parameters lack the experts, and its kernels must not run beside the expert function. The plug-in listed three methods that take the kernel lock, and rejected a change of weights at the first expert tensor.
vLLM 0.36 has about 70 worker methods, and its endpoints and `collective_rpc` reach all of them. One unlisted method crashed engines (CN410), one mixed two checkpoints (CN404), and two reported weights without experts (CN405).

## Options

| Option | Verdict |
|---|---|
| Add the missing names, and vLLM's `WeightReloadValidator` | Not built. `reset_weights`, `update_config`, `apply_model` and each later method would remain. |
| Take the lock around the model's forward | Not built. Sampling also runs kernels, and it rejects nothing. |
| A subclass through `--worker-cls` | Not built. Users would need a second flag, and a subclass for each platform. |
| **Wrap all methods of the one worker: known ones take the lock, and others raise** | Chosen. A method that the list lacks fails with its name, and has no effect. |

The rule applies to a thread's outermost call, since known methods call others, and a pass must hold the lock only once to release it while it waits. It begins after the warm-up, before which only vLLM's start calls the worker.
vLLM does not pass the worker to a model loader, so the plug-in takes it from the call stack; patching the class affected later engines of the process (CN417).

A function passed to `collective_rpc` can still reach the model. Its `load_weights` and `state_dict` raise, but a direct write to a dense parameter is the caller's.

## Are the experts the model's own?

The plug-in makes no numerical comparison. It has no expert code to compare: it builds vLLM's `RoutedExperts` from the model's arguments, replays the model's `weight_loader` calls, and runs vLLM's kernel.
That is equivalent if the model uses exactly that class and vLLM's own runner, which the start checked, and changes nothing afterwards, which it did not (CN741). It now checks both.
A comparison with the model's forward would need all of a layer's experts in each engine's memory.
