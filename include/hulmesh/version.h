#pragma once

// The version of these headers, which is that of the CMake project.
#define HULMESH_VERSION_MAJOR 0
#define HULMESH_VERSION_MINOR 5
#define HULMESH_VERSION_PATCH 0
