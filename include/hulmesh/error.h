#pragma once

#include <stdexcept>

namespace hulmesh {

// Base class of all exceptions that Hulmesh throws.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// An argument, option or input file is invalid. The message names the parameter and its value.
class InvalidArgument : public Error {
 public:
  using Error::Error;
};

// Bytes from a socket or a file are truncated, malformed or fail their checksum.
class CorruptData : public Error {
 public:
  using Error::Error;
};

// A system call failed.
class IoError : public Error {
 public:
  using Error::Error;
};

}  // namespace hulmesh
