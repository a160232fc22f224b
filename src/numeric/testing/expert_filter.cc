// Usage: expert_filter DTYPE HIDDEN_SIZE LAYER EXPERT
//
// Reads rows of float32 values. For each, writes the dispatched row and the output of the built-in
// expert, which tests/client/test_reference.py compares with NumPy.

#include <cstdio>
#include <string>

#include "numeric/builtin_expert.h"
#include "numeric/float_formats.h"
#include "topology/cluster_config.h"

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const auto dtype = hulmesh::ParseDispatchDtype(arguments.at(0));
  const int hidden_size = std::stoi(arguments.at(1));
  const std::size_t row_bytes = hulmesh::GetDispatchRowBytes(dtype, hidden_size);
  std::vector<float> values(hidden_size);
  hulmesh::Bytes output(row_bytes + 2 * values.size());
  while (std::fread(values.data(), sizeof(float), values.size(), stdin) == values.size()) {
    hulmesh::EncodeDispatchRow(dtype, values, output.data());
    hulmesh::RunBuiltinExpert(std::stoi(arguments.at(2)), std::stoi(arguments.at(3)), dtype,
                              output.data(), hidden_size, output.data() + row_bytes);
    if (std::fwrite(output.data(), output.size(), 1, stdout) != 1) return 1;
  }
  return 0;
}
