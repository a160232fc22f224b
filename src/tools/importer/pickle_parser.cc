#include "tools/importer/pickle_parser.h"

#include <fmt/format.h>

#include <bit>
#include <cstring>
#include <unordered_map>

#include "base/check.h"

namespace hulmesh {
namespace {

using Kind = PickleValue::Kind;

constexpr std::size_t kMaxPickleBytes = std::size_t{16} << 20U;  // Excludes the tensors' elements.

// The names and values are those of Python's pickletools.
enum class Opcode : std::uint8_t {
  kMark = '(',
  kEmptyTuple = ')',
  kStop = '.',
  kBinFloat = 'G',
  kBinInt = 'J',
  kBinInt1 = 'K',
  kBinInt2 = 'M',
  kNone = 'N',
  kBinPersId = 'Q',
  kReduce = 'R',
  kBinUnicode = 'X',
  kEmptyList = ']',
  kAppend = 'a',
  kBuild = 'b',
  kGlobal = 'c',
  kAppends = 'e',
  kBinGet = 'h',
  kLongBinGet = 'j',
  kBinPut = 'q',
  kLongBinPut = 'r',
  kSetItem = 's',
  kTuple = 't',
  kSetItems = 'u',
  kEmptyDict = '}',
  kProto = 0x80,
  kTuple1 = 0x85,
  kTuple2 = 0x86,
  kTuple3 = 0x87,
  kNewTrue = 0x88,
  kNewFalse = 0x89,
  kLong1 = 0x8a,
};

class PickleParser {
 public:
  PickleParser(std::string_view content, const std::string& name)
      : content_(content), name_(name) {}

  Pickle Parse() {
    for (Opcode opcode = ReadOpcode(); opcode != Opcode::kStop; opcode = ReadOpcode()) {
      ApplyOpcode(opcode);
    }
    const std::size_t root_index = GetTopIndex();
    return {std::move(values_), root_index};
  }

 private:
  void RequireValid(bool condition) const {
    Require(condition, "{} has a truncated or invalid data.pkl", name_);
  }

  std::string_view ReadBytes(std::size_t count) {
    RequireValid(count <= content_.size());
    const std::string_view bytes = content_.substr(0, count);
    content_.remove_prefix(count);
    return bytes;
  }

  std::uint64_t ReadUnsigned(std::size_t byte_count) {
    std::uint64_t value = 0;
    Require(byte_count <= sizeof(value), "{} has an integer of more than 64 bits", name_);
    std::memcpy(&value, ReadBytes(byte_count).data(), byte_count);
    return value;
  }

  std::int64_t ReadSigned(std::size_t byte_count) {
    if (byte_count == 0) return 0;
    const std::uint64_t bits = ReadUnsigned(byte_count);
    const std::size_t unused_bits = 64 - 8 * byte_count;
    return static_cast<std::int64_t>(bits << unused_bits) >> unused_bits;
  }

  Opcode ReadOpcode() { return static_cast<Opcode>(ReadUnsigned(1)); }

  std::string_view ReadGlobal() {
    const std::string_view text =
        ReadBytes(content_.find('\n', content_.find('\n') + 1));  // Two lines.
    ReadBytes(1);
    return text;
  }

  [[nodiscard]] std::size_t GetTopIndex() const {
    RequireValid(!stack_.empty());
    return stack_.back();
  }

  void PushValue(PickleValue value) {
    stack_.push_back(values_.size());
    values_.push_back(std::move(value));
  }

  void PushInteger(std::int64_t integer) {
    PushValue({.kind = Kind::kInteger, .integer = integer});
  }

  void PushSequence(std::vector<std::size_t> items) {
    PushValue({.kind = Kind::kSequence, .items = std::move(items)});
  }

  void PushMemo(std::uint64_t key) {
    RequireValid(memo_.contains(key));
    stack_.push_back(memo_[key]);
  }

  std::vector<std::size_t> PopItems(std::size_t count) {
    RequireValid(count <= stack_.size());
    std::vector<std::size_t> items(stack_.end() - static_cast<std::ptrdiff_t>(count), stack_.end());
    stack_.resize(stack_.size() - count);
    return items;
  }

  std::vector<std::size_t> PopMarkedItems() {
    RequireValid(!marks_.empty() && marks_.back() <= stack_.size());
    const std::size_t count = stack_.size() - marks_.back();
    marks_.pop_back();
    return PopItems(count);
  }

  // Pops the tuple of a call or a persistent id. Its length is limited because it is copied.
  std::vector<std::size_t> PopArguments() {
    constexpr std::size_t kMaxArgumentCount = 16;
    const PickleValue& tuple = values_[PopItems(1).front()];
    RequireValid(tuple.kind == Kind::kSequence && tuple.items.size() <= kMaxArgumentCount);
    return tuple.items;
  }

  void ExtendContainer(Kind kind, const std::vector<std::size_t>& items) {
    PickleValue& container = values_[GetTopIndex()];
    RequireValid(container.kind == kind && (kind != Kind::kDictionary || items.size() % 2 == 0));
    container.items.insert(container.items.end(), items.begin(), items.end());
  }

  void RecordCall() {
    std::vector<std::size_t> arguments = PopArguments();
    const std::string_view global = values_[PopItems(1).front()].text;
    if (global == "collections\nOrderedDict" || global == "collections\ndefaultdict") {
      return PushValue({.kind = Kind::kDictionary});
    }
    PushValue({.kind = Kind::kCall, .text = global, .items = std::move(arguments)});
  }

  void ApplyOpcode(Opcode opcode) {
    switch (opcode) {
      case Opcode::kProto:
        ReadBytes(1);
        return;
      case Opcode::kMark:
        return marks_.push_back(stack_.size());
      case Opcode::kNone:
        return PushValue({});
      case Opcode::kNewTrue:
      case Opcode::kNewFalse:
        return PushInteger(opcode == Opcode::kNewTrue ? 1 : 0);
      case Opcode::kBinInt:
        return PushInteger(ReadSigned(4));
      case Opcode::kBinInt1:
      case Opcode::kBinInt2:
        return PushInteger(
            static_cast<std::int64_t>(ReadUnsigned(opcode == Opcode::kBinInt1 ? 1 : 2)));
      case Opcode::kLong1:
        return PushInteger(ReadSigned(ReadUnsigned(1)));
      case Opcode::kBinFloat:
        return PushValue(
            {.kind = Kind::kFloat,
             .floating_point = std::bit_cast<double>(__builtin_bswap64(ReadUnsigned(8)))});
      case Opcode::kBinUnicode:
        return PushValue({.kind = Kind::kString, .text = ReadBytes(ReadUnsigned(4))});
      case Opcode::kGlobal:
        return PushValue({.kind = Kind::kGlobal, .text = ReadGlobal()});
      case Opcode::kEmptyDict:
        return PushValue({.kind = Kind::kDictionary});
      case Opcode::kEmptyList:
      case Opcode::kEmptyTuple:
        return PushSequence({});
      case Opcode::kTuple:
        return PushSequence(PopMarkedItems());
      case Opcode::kTuple1:
        return PushSequence(PopItems(1));
      case Opcode::kTuple2:
        return PushSequence(PopItems(2));
      case Opcode::kTuple3:
        return PushSequence(PopItems(3));
      case Opcode::kAppend:
        return ExtendContainer(Kind::kSequence, PopItems(1));
      case Opcode::kAppends:
        return ExtendContainer(Kind::kSequence, PopMarkedItems());
      case Opcode::kSetItem:
        return ExtendContainer(Kind::kDictionary, PopItems(2));
      case Opcode::kSetItems:
        return ExtendContainer(Kind::kDictionary, PopMarkedItems());
      case Opcode::kBinPut:
      case Opcode::kLongBinPut:
        memo_[ReadUnsigned(opcode == Opcode::kBinPut ? 1 : 4)] = GetTopIndex();
        return;
      case Opcode::kBinGet:
      case Opcode::kLongBinGet:
        return PushMemo(ReadUnsigned(opcode == Opcode::kBinGet ? 1 : 4));
      case Opcode::kBinPersId:
        return PushValue({.kind = Kind::kPersistentId, .items = PopArguments()});
      case Opcode::kReduce:
        return RecordCall();
      case Opcode::kBuild:  // Sets attributes, which no reader needs.
        PopItems(1);
        return;
      default:
        throw InvalidArgument(fmt::format(
            "{} has the unsupported pickle opcode 0x{:02x}; save only tensors, numbers, "
            "lists and dictionaries, with the default pickle_protocol of torch.save",
            name_, static_cast<int>(opcode)));
    }
  }

  std::string_view content_;
  const std::string& name_;
  std::vector<PickleValue> values_;
  std::vector<std::size_t> stack_;  // Indexes into `values_`.
  std::vector<std::size_t> marks_;  // Sizes of `stack_`.
  std::unordered_map<std::uint64_t, std::size_t> memo_;
};

}  // namespace

Pickle ParsePickle(std::string_view content, const std::string& name) {
  Require(content.size() <= kMaxPickleBytes,
          "{} has {} bytes apart from its tensors; the limit is {}", name, content.size(),
          kMaxPickleBytes);
  return PickleParser(content, name).Parse();
}

}  // namespace hulmesh
