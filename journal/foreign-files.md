# Reading dumps and placements of other frameworks

**Problem.** SGLang writes its loads with `torch.save`, so users had to convert them with PyTorch. Its dumps
have all-zero rows for dense layers, which `place` rejected with `--layers` and treated as equal loads without
it. A dump of an idle server gave a placement and no message.

| Option for `.pt` files | Result |
|---|---|
| Call Python and `torch.load` | Not built: the program would need PyTorch, and loading can run the file's code |
| Evaluate the pickle into JSON values | Not built: the memo shares objects, so copies can grow exponentially |
| Parse it into a table of values that refer to each other by index, and record calls without making them | Chosen. Only the requested key is converted, so a dump's other objects need no support |

**Dense rows.** `import placement --layers` keeps the last rows, because a dense layer's placement looks like any
other. The same rule would misread two kinds of files: counts with alternating dense layers, and a TensorRT-LLM
file with a multi-token prediction layer at its end. So counts lose only rows without load, and a YAML file must
have exactly the given number of layers.

**Ambiguous numbers.** A table with an index column, `1,234` as one number, and a placement given as counts
all parsed and gave a placement for the wrong loads. Each is now rejected by its pattern. A true table can match a
pattern by chance, so each message names a form of the same counts that loads.

The tests write their `.pt` files with PyTorch.

**Published files**, compared outside the repository with what PyTorch, PyYAML and NumPy read:

| Files | Result |
|---|---|
| Six SGLang dumps of `[61, 256]` in NVIDIA/srt-slurm (`4cac7e06`) | Three give the same placement with `--layers 58` as their numbers in a `.npy` file. The three FP8 dumps are all zeros, and get the message for that. |
| Four TensorRT-LLM placements of 62 layers and 384 slots in the same repository (`24dd3b1d`) | Each layer keeps its experts |
| The 189 different `.npy` files in omni-infer's history | Each expert keeps its number of slots in each layer |

None needed a change.
