#include "tools/importer/torch_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "tools/importer/input_formats.h"
#include "tools/importer/pickle_parser.h"

namespace hulmesh {
namespace {

using Kind = PickleValue::Kind;
using nlohmann::json;

constexpr std::size_t kMaxAxisCount = 3;
constexpr std::size_t kMaxValueCount = std::size_t{1} << 27U;

struct StorageType {
  std::string_view global;
  std::size_t element_bytes;
  json (*load_element)(const char*);
};

template <typename Element>
constexpr StorageType MakeStorageType(std::string_view global) {
  return {global, sizeof(Element), [](const char* bytes) {
            Element element{};
            std::memcpy(&element, bytes, sizeof(element));
            return json(element);
          }};
}

constexpr std::array kStorageTypes{MakeStorageType<std::uint8_t>("torch\nByteStorage"),
                                   MakeStorageType<std::int8_t>("torch\nCharStorage"),
                                   MakeStorageType<std::int16_t>("torch\nShortStorage"),
                                   MakeStorageType<std::int32_t>("torch\nIntStorage"),
                                   MakeStorageType<std::int64_t>("torch\nLongStorage"),
                                   MakeStorageType<float>("torch\nFloatStorage"),
                                   MakeStorageType<double>("torch\nDoubleStorage")};

std::string FormatGlobal(std::string_view global) {
  std::string text(global.substr(0, 100));
  std::ranges::replace(text, '\n', '.');
  return text;
}

struct Tensor {
  const StorageType* type;
  std::string_view storage;
  std::vector<std::size_t> shape;
  std::vector<std::size_t> strides;  // In elements.
};

class TorchFile {
 public:
  TorchFile(std::string_view content, const std::string& name) : name_(name) {
    // All entries are in one directory, which is named after the file.
    VisitZipEntries(content, name, [&](std::string_view entry_name, std::string bytes) {
      entries_[std::string(entry_name.substr(entry_name.find('/') + 1))] = std::move(bytes);
    });
    Require(entries_.contains("data.pkl"),
            "{} is a ZIP archive without the data.pkl of torch.save; save the array of a .npz file "
            "with numpy.save",
            name);
    Require(!entries_.contains("byteorder") || entries_["byteorder"] == "little",
            "{} was saved on a big-endian host; save its array with numpy.save", name);
    pickle_ = ParsePickle(entries_["data.pkl"], name);
  }

  json ConvertRoot(std::initializer_list<std::string_view> keys) {
    const PickleValue& root = pickle_.values[pickle_.root_index];
    if (root.kind != Kind::kDictionary) return ConvertValue(root, 0);
    json object = json::object();
    for (std::size_t index = 0; index < root.items.size(); index += 2) {
      const PickleValue& key = pickle_.values[root.items[index]];
      if (key.kind != Kind::kString) continue;
      object[std::string(key.text.substr(0, 100))] =
          std::ranges::count(keys, key.text) > 0
              ? ConvertValue(pickle_.values[root.items[index + 1]], 0)
              : json();
    }
    return object;
  }

 private:
  void RequireValid(bool condition) const {
    Require(condition, "{} has a truncated or invalid tensor", name_);
  }

  void CountValue(std::size_t depth) {
    Require(depth <= kMaxAxisCount, "{} has an array of more than {} axes", name_, kMaxAxisCount);
    Require(++value_count_ <= kMaxValueCount, "{} exceeds the limit of {} numbers", name_,
            kMaxValueCount);
  }

  [[nodiscard]] const PickleValue& GetItem(const PickleValue& parent, std::size_t index,
                                           Kind kind) const {
    RequireValid(index < parent.items.size() && pickle_.values[parent.items[index]].kind == kind);
    return pickle_.values[parent.items[index]];
  }

  [[nodiscard]] std::size_t GetSize(const PickleValue& parent, std::size_t index) const {
    const std::int64_t size = GetItem(parent, index, Kind::kInteger).integer;
    RequireValid(size >= 0 && size <= UINT32_MAX);
    return size;
  }

  json ConvertValue(const PickleValue& value, std::size_t depth) {
    CountValue(depth);
    if (value.kind == Kind::kInteger) return value.integer;
    if (value.kind == Kind::kFloat) return value.floating_point;
    if (value.kind == Kind::kCall) return ConvertTensor(value, depth);
    if (value.kind != Kind::kSequence) return {};
    json list = json::array();
    for (const std::size_t item : value.items) {
      list.push_back(ConvertValue(pickle_.values[item], depth + 1));
    }
    return list;
  }

  // The arguments start with the storage, the offset, the shape and the strides. The id of a
  // storage is ("storage", type, key, device, element count).
  json ConvertTensor(const PickleValue& call, std::size_t depth) {
    Require(call.text == "torch._utils\n_rebuild_tensor_v2",
            "{} has an object of {}; expected a dense tensor or a list", name_,
            FormatGlobal(call.text));
    const PickleValue& storage_id = GetItem(call, 0, Kind::kPersistentId);
    const std::string_view global = GetItem(storage_id, 1, Kind::kGlobal).text;
    const auto* const type = std::ranges::find(kStorageTypes, global, &StorageType::global);
    Require(type != kStorageTypes.end(),
            "{} has a tensor of {}; expected an integer type, float32 or float64", name_,
            FormatGlobal(global));
    const auto entry =
        entries_.find(fmt::format("data/{:.100}", GetItem(storage_id, 2, Kind::kString).text));
    RequireValid(entry != entries_.end());
    Tensor tensor{.type = type, .storage = entry->second};
    const PickleValue& shape = GetItem(call, 2, Kind::kSequence);
    CountValue(depth + shape.items.size());
    for (std::size_t axis = 0; axis < shape.items.size(); ++axis) {
      tensor.shape.push_back(GetSize(shape, axis));
      tensor.strides.push_back(GetSize(GetItem(call, 3, Kind::kSequence), axis));
    }
    return ConvertAxis(tensor, 0, GetSize(call, 1));
  }

  json ConvertAxis(const Tensor& tensor, std::size_t axis, std::size_t offset) {
    CountValue(axis);
    if (axis == tensor.shape.size()) {
      RequireValid(offset < tensor.storage.size() / tensor.type->element_bytes);
      return tensor.type->load_element(&tensor.storage[offset * tensor.type->element_bytes]);
    }
    json list = json::array();
    for (std::size_t index = 0; index < tensor.shape[axis]; ++index) {
      list.push_back(ConvertAxis(tensor, axis + 1, offset + index * tensor.strides[axis]));
    }
    return list;
  }

  const std::string& name_;
  std::map<std::string, std::string> entries_;
  Pickle pickle_;  // Refers to `entries_`.
  std::size_t value_count_ = 0;
};

}  // namespace

json ConvertTorchFileToJson(std::string_view content, const std::string& name,
                            std::initializer_list<std::string_view> keys) {
  return TorchFile(content, name).ConvertRoot(keys);
}

}  // namespace hulmesh
