#pragma once

// The version of these headers, which is that of the CMake project.
// NOLINTBEGIN(modernize-macro-to-enum,cppcoreguidelines-macro-usage): they are for #if.
#define HULMESH_VERSION_MAJOR 0
#define HULMESH_VERSION_MINOR 2
#define HULMESH_VERSION_PATCH 0
// NOLINTEND(modernize-macro-to-enum,cppcoreguidelines-macro-usage)
